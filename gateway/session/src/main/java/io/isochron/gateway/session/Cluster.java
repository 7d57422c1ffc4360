package io.isochron.gateway.session;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.coordinator.history.Archiver;
import io.isochron.coordinator.read.Progress;
import io.isochron.coordinator.read.Reads;
import io.isochron.coordinator.read.ScanTurns;
import io.isochron.coordinator.write.Writes;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import io.isochron.executor.exchange.ReportPool;
import io.isochron.gateway.activity.Connections;
import io.isochron.gateway.settings.Settings;
import io.isochron.gateway.slice.OtherGateways;
import io.isochron.gateway.traffic.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * What all of a gateway's sessions share.
 *
 * @param queryMemoryBytes the most that one statement may hold of what cannot spill
 */
public record Cluster(
    Catalog catalog,
    Scheduler scheduler,
    Reads reads,
    Writes writes,
    Progress progress,
    Archiver archiver,
    Traffic traffic,
    Connections connections,
    ScanTurns scanTurns,
    ReportPool reports,
    OtherGateways otherGateways,
    long queryMemoryBytes) {
  /** The engines that a table is in unless it names others, as far as the cluster has them. */
  private static final List<String> STANDARD_ENGINES =
      List.of("row", "column", "memory", "analytic");

  /** A session's wait may be zero, but even a healthy catalog takes a moment. */
  private static final Duration MOMENT = Duration.ofSeconds(2);

  /** A state with every delta that anyone had seen when the call began. */
  public CompletableFuture<CatalogState> fresh(Settings settings) {
    return catalog.fresh(catalogWait(settings));
  }

  /** As {@link #fresh}, for a read that no open write concerns. */
  public CompletableFuture<CatalogState> freshForReads(Settings settings) {
    return catalog.freshForReads(catalogWait(settings));
  }

  /** The same for a read of one table, outside a transaction block. */
  public CompletableFuture<Catalog.Latest> freshForTable(int table, Settings settings) {
    return catalog.freshForTable(table, catalogWait(settings));
  }

  /** As {@link #fresh}, or as {@link #freshForReads} while the catalog has no leader. */
  public CompletableFuture<Catalog.Proven> provenForTables(Settings settings) {
    return catalog.provenForTables(catalogWait(settings));
  }

  /** For a read of a delta that is named. */
  public CompletableFuture<Catalog.Proven> provenForPast(Settings settings) {
    return catalog.provenForPast(catalogWait(settings));
  }

  /** As {@link #freshForReads}, or else nothing as soon as {@link #provenForPast} may do better. */
  public CompletableFuture<Optional<CatalogState>> freshIfQuick(Settings settings) {
    return catalog
        .freshIfQuick(catalogWait(settings))
        .handle((state, _) -> Optional.ofNullable(state));
  }

  /** When to give up on a question to the catalog. */
  public Deadline deadline(Settings settings) {
    return scheduler.deadline(catalogWait(settings));
  }

  private static Duration catalogWait(Settings settings) {
    return settings.maxWait().compareTo(MOMENT) < 0 ? MOMENT : settings.maxWait();
  }

  public List<String> defaultEngines() {
    return STANDARD_ENGINES.stream().filter(engines()::contains).toList();
  }

  public void requireEngine(String name) {
    if (!engines().contains(name)) {
      throw SqlState.INVALID_PARAMETER.error(
          "there is no engine \"%s\"; this cluster has %s"
              .formatted(name, String.join(", ", engines())));
    }
  }

  private Set<String> engines() {
    return catalog.state().nodes().values().stream()
        .filter(Node::isEngine)
        .map(Node::role)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
