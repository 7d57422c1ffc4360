package io.isochron.gateway.read;

import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Table;
import io.isochron.gateway.activity.StoppedFeed;
import io.isochron.gateway.session.Cluster;
import io.isochron.gateway.session.SessionState;
import io.isochron.nodeapi.HealthCalls;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of {@code sys.troubles}: what needs a person, though every engine may be keeping up. */
final class TroubleRows {
  private final SessionState session;
  private final Cluster cluster;
  private final CatalogState state;
  private final Rights rights;

  TroubleRows(SessionState session, CatalogState state, Rights rights) {
    this.session = session;
    cluster = session.cluster();
    this.state = state;
    this.rights = rights;
  }

  /** What has stopped comes before what may. Blocks. */
  Stream<List<@Nullable Object>> all() {
    return Stream.of(nodes(), stoppedFeeds(), overdueTables(), disks(), consumers())
        .flatMap(it -> it);
  }

  private Stream<List<@Nullable Object>> nodes() {
    return state.nodes().values().stream()
        .filter(it -> !it.up())
        .map(it -> Cells.row("node", it.name(), it.name() + " is down", null));
  }

  private Stream<List<@Nullable Object>> disks() {
    Map<Node, HealthCalls.DiskOutlook> disks =
        rights.isSuperuser() ? cluster.progress().disks(state) : Map.of();
    return disks.entrySet().stream()
        .filter(it -> it.getValue().isAboutToFill())
        .sorted(Comparator.comparingLong(it -> it.getValue().freeBytes()))
        .map(it -> row(it.getKey().name(), it.getValue()));
  }

  private static List<@Nullable Object> row(String node, HealthCalls.DiskOutlook disk) {
    String when =
        disk.freeBytes() == 0 ? "is full" : "will be full in %s days".formatted(disk.daysLeft());
    return Cells.row(
        "disk",
        node,
        "The disk of %s %s%s"
            .formatted(node, when, disk.advice() == null ? "" : ": " + disk.advice()),
        null);
  }

  private Stream<List<@Nullable Object>> stoppedFeeds() {
    return cluster.connections().workOfAllGateways(state).feeds().stream()
        .sorted(Comparator.comparing(StoppedFeed::since))
        .flatMap(
            feed ->
                LogicalTable.ofGeneration(state, feed.table()).stream()
                    .filter(it -> rights.sees(it.latest()))
                    .map(
                        it ->
                            Cells.row(
                                "feed",
                                it.name(),
                                "The feed of %s has stopped: %s"
                                    .formatted(it.name(), feed.trouble()),
                                feed.since())));
  }

  private Stream<List<@Nullable Object>> overdueTables() {
    return state.tables().values().stream()
        .filter(it -> it.droppedAt() == 0 && rights.sees(it))
        .flatMap(this::ifOverdue);
  }

  private Stream<List<@Nullable Object>> ifOverdue(Table table) {
    Duration expected = table.options().expectEvery();
    if (expected == null) {
      return Stream.empty();
    }
    return cluster
        .catalog()
        .deltas(table.lastDelta() - 1, 1, cluster.deadline(session.settings()))
        .stream()
        .map(it -> it.committedAt().plus(expected))
        .filter(cluster.scheduler().now()::isAfter)
        .map(
            due ->
                Cells.row(
                    "feed",
                    table.name(),
                    "The feed of %s is overdue: nothing has changed it since delta %d, and expect_every is %s"
                        .formatted(table.name(), table.lastDelta(), words(expected)),
                    due));
  }

  private Stream<List<@Nullable Object>> consumers() {
    return ConsumerRows.seenBy(state, rights)
        .filter(it -> it.passedBy(state).isPresent())
        .map(
            it ->
                Cells.row(
                    "consumer",
                    it.name(),
                    "The consumer %s has fallen so far behind that its changes are gone"
                        .formatted(it.name()),
                    null));
  }

  /** A time in its largest whole unit. */
  static String words(Duration span) {
    return Stream.of(ChronoUnit.DAYS, ChronoUnit.HOURS, ChronoUnit.MINUTES, ChronoUnit.SECONDS)
        .filter(unit -> span.toMillis() % unit.getDuration().toMillis() == 0)
        .findFirst()
        .map(
            unit ->
                new Age((int) Math.min(Integer.MAX_VALUE, span.dividedBy(unit.getDuration())), unit)
                    .toString())
        .orElse(span.toMillis() + "ms");
  }
}
