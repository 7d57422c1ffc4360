package io.isochron.coordinator.read;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.wire.UpgradeMethods;
import io.isochron.catalog.wire.UpgradeOutlook;
import io.isochron.coordinator.capacity.Resilience;
import io.isochron.coordinator.capacity.SizeSurvey;
import io.isochron.coordinator.capacity.Sizes;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** How far the copies have got, asked of the engine nodes themselves. Its calls block. */
public final class Progress {
  static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration AWAIT_TIMEOUT = Duration.ofSeconds(3);

  /** Consoles ask twice a second. An outlook is kept this long, and so many times what it took. */
  private static final Duration OUTLOOK_KEPT = Duration.ofSeconds(3);

  private static final int OUTLOOK_DUTY = 20;

  /** The {@code state} of {@code sys.shards}. */
  public enum CopyState {
    CURRENT,
    LAGGING,
    REBUILDING,
    FENCED,
    DOWN
  }

  /** The {@code state} of {@code sys.nodes}. */
  public enum NodeState {
    UP,
    CATCHING_UP,
    DOWN
  }

  /**
   * A row of {@code sys.shards}.
   *
   * @param appliedDelta the newest delta at which its engine can answer; null if that is not known
   */
  public record CopyStatus(
      Table table, int shard, Node node, @Nullable Long appliedDelta, CopyState state) {}

  /**
   * A row of {@code sys.nodes}.
   *
   * @param troubles why it lags, is down or is leaving, in words that name no table and no place
   * @param cause what the node itself, or the network, adds to that
   */
  public record NodeStatus(
      Node node, NodeState state, boolean votes, List<String> troubles, @Nullable String cause) {}

  private record Outlook(
      Map<String, Node> nodes, List<Resilience.Verdict> verdicts, Deadline stale) {}

  private final Peers peers;
  private final RowCounts rowCounts = new RowCounts();
  private volatile @Nullable Outlook outlook;

  public Progress(Catalog catalog, Network network, Scheduler scheduler) {
    peers = new Peers(catalog, network, scheduler);
  }

  public RowCounts rowCounts() {
    return rowCounts;
  }

  /** What the copies take now. */
  public SizeSurvey sizes(CatalogState state) {
    return new Sizes(peers, Duration.ZERO).refresh(state.nodes());
  }

  /** How the disk of each engine node stands, if the node answers and has looked. */
  public Map<Node, HealthCalls.DiskOutlook> disks(CatalogState state) {
    Map<Node, HealthCalls.DiskOutlook> disks = new LinkedHashMap<>();
    engineReports(state, REPORT_TIMEOUT)
        .forEach(
            (node, report) ->
                Optional.ofNullable(report.disk()).ifPresent(disk -> disks.put(node, disk)));
    return disks;
  }

  private Map<Node, HealthCalls.Report> engineReports(CatalogState state, Duration timeout) {
    Map<Node, CompletableFuture<HealthCalls.Report>> asked = new LinkedHashMap<>();
    state.nodes().values().stream()
        .filter(node -> node.isEngine() && node.up())
        .forEach(it -> asked.put(it, peers.call(it, HealthCalls.REPORT, Done.DONE, timeout)));
    Map<Node, HealthCalls.Report> reports = new LinkedHashMap<>();
    asked.forEach(
        (node, reply) ->
            reply
                .handle((report, _) -> Optional.ofNullable(report))
                .join()
                .ifPresent(report -> reports.put(node, report)));
    return reports;
  }

  /** What losing each zone and each machine would do, as of a moment ago. */
  public List<Resilience.Verdict> resilience(CatalogState state) {
    Outlook known = outlook;
    if (known == null || known.stale.hasPassed() || !known.nodes.equals(state.nodes())) {
      // The survey must be younger than the state, or copies that have been built seem missing.
      SizeSurvey sizes = sizes(state);
      Map<Node, HealthCalls.Report> reports = engineReports(state, AWAIT_TIMEOUT);
      long began = peers.scheduler().nanoTime();
      List<Resilience.Verdict> verdicts = new Resilience(state, sizes, reports).verdicts();
      Duration kept = OUTLOOK_KEPT.plusNanos(OUTLOOK_DUTY * (peers.scheduler().nanoTime() - began));
      known = new Outlook(state.nodes(), verdicts, peers.scheduler().deadline(kept));
      outlook = known;
    }
    return known.verdicts;
  }

  /** Waits until the {@link AwaitedCopies} have applied a delta that {@code state} has. */
  public void awaitApplied(
      CatalogState state, long delta, Duration maxWait, Runnable checkCancelled) {
    new AppliedWait(peers, delta).run(state, maxWait, checkCancelled);
  }

  /** Scrubs some shards out of their turn, so that a copy that is wrong is rebuilt at once. */
  public void scrub(int table, List<Integer> shards) {
    for (int shard : shards) {
      CatalogState state = peers.catalog().state();
      Table living = state.tables().get(table);
      if (living != null) {
        new Scrub(peers).compare(state, living, shard);
      }
    }
  }

  /** Every copy, by table and shard. */
  public List<CopyStatus> copies(CatalogState state) {
    Map<String, HealthCalls.Report> reports = reports(state);
    List<CopyStatus> copies = new ArrayList<>();
    for (Table table : state.tables().values()) {
      for (int shard = 0; shard < table.shardCount(); shard++) {
        for (Node node : Peers.holders(state, new CopyId(table.id(), shard))) {
          copies.add(status(state, table, shard, node, reports.get(node.name())));
        }
      }
    }
    return copies;
  }

  /** The copies of the one node that made a report. */
  public static List<CopyStatus> copiesIn(HealthCalls.Report report, CatalogState state) {
    List<CopyStatus> copies = new ArrayList<>();
    Node node = state.nodes().get(report.boot().node());
    for (Table table : state.tables().values()) {
      for (int shard = 0; shard < table.shardCount(); shard++) {
        if (node != null && table.shards().get(shard).holders().contains(node.name())) {
          copies.add(status(state, table, shard, node, report));
        }
      }
    }
    return copies;
  }

  /** Every node. An engine node is catching up while any of its copies is not current. */
  public List<NodeStatus> nodes(CatalogState state) {
    return new NodeSurvey(peers, state).statuses();
  }

  static CopyStatus status(
      CatalogState state, Table table, int shard, Node node, HealthCalls.@Nullable Report report) {
    if (report == null) {
      return new CopyStatus(table, shard, node, null, CopyState.DOWN);
    }
    HealthCalls.CopyReport copy = report.copies().get(new CopyId(table.id(), shard));
    Shard changes = table.shards().get(shard);
    if (copy == null || copy.condition() == HealthCalls.Condition.OPENING) {
      // A copy of a shard that has never changed has nothing to catch up on.
      return changes.lastChange() == 0
          ? new CopyStatus(table, shard, node, state.lastDelta(), CopyState.CURRENT)
          : new CopyStatus(table, shard, node, null, CopyState.LAGGING);
    }
    if (copy.condition() == HealthCalls.Condition.FENCED) {
      return new CopyStatus(table, shard, node, null, CopyState.FENCED);
    }
    if (copy.condition() == HealthCalls.Condition.LATEST_ONLY) {
      return new CopyStatus(table, shard, node, null, CopyState.REBUILDING);
    }
    if (copy.applied() < changes.released()) {
      // One that has never checkpointed opens empty, and may get everything from the redo log.
      return copy.condition() == HealthCalls.Condition.REBUILDING
          ? new CopyStatus(table, shard, node, null, CopyState.REBUILDING)
          : new CopyStatus(
              table, shard, node, copy.applied() == 0 ? null : copy.applied(), CopyState.LAGGING);
    }
    List<Change> missing = changes.between(copy.applied(), state.lastDelta());
    return missing.isEmpty()
        ? new CopyStatus(table, shard, node, state.lastDelta(), CopyState.CURRENT)
        : new CopyStatus(table, shard, node, missing.getFirst().delta() - 1, CopyState.LAGGING);
  }

  /** The reports of the engine nodes that answer. */
  private Map<String, HealthCalls.Report> reports(CatalogState state) {
    Map<String, HealthCalls.Report> reports = new ConcurrentHashMap<>();
    holders(state).stream()
        .map(
            node ->
                report(peers, node, state)
                    .handle(
                        (report, failure) ->
                            failure == null && reports.put(node.name(), report) == null))
        .toList()
        .forEach(CompletableFuture::join);
    return reports;
  }

  static CompletableFuture<HealthCalls.Report> report(Peers peers, Node node, CatalogState state) {
    HealthCalls.AwaitApplied known = new HealthCalls.AwaitApplied(state.index(), state.lastDelta());
    return peers.call(node, HealthCalls.STATUS, known, REPORT_TIMEOUT);
  }

  private static List<Node> holders(CatalogState state) {
    Set<String> names =
        state.tables().values().stream()
            .flatMap(table -> table.shards().stream())
            .flatMap(shard -> shard.holders().stream())
            .collect(Collectors.toSet());
    return state.nodes().values().stream().filter(node -> names.contains(node.name())).toList();
  }

  public UpgradeOutlook upgrade(CatalogState state) {
    return UpgradeOutlook.of(
        state, it -> peers.call(it, UpgradeMethods.STANCE, Done.DONE, UpgradeMethods.TIMEOUT));
  }
}
