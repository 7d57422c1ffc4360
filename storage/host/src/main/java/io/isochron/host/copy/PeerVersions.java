package io.isochron.host.copy;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.disk.Disk;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.host.HostSettings;
import io.isochron.host.follow.Deletions;
import io.isochron.nodeapi.Families;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.HistoryHolds;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.Program;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.ShardScan;
import io.isochron.nodeapi.VersionScan;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a node's rebuilds and catch-ups get their versions from, a few copies at a time.
 *
 * <p>Many versions keep a core busy, so that work gives way to reads. A few cost little but a chain
 * of syncs, and on a busy machine a thread that gives way waits long for a core after each. So
 * those go side by side, on the threads that wait for disks.
 */
public final class PeerVersions {
  static final Duration SOURCE_WAIT = Duration.ofSeconds(5);
  private static final Duration QUESTION = Duration.ofSeconds(1);
  private static final String FOLDER = "missed";

  /** Versions are few if their pages take no more than this. */
  private static final long FEW_BYTES = 512 << 10;

  /** Where work on some versions runs, and how much it may sort at once. */
  record Lane(Scheduler.Pool pool, Semaphore turns, long sortBytes) {}

  /** The history that a new copy is to have, and the nodes that can supply it. */
  record Reach(long floor, Predicate<Node> suppliers) {}

  private final Peers peers;
  private final HistoryHolds holds;
  private final Deletions deletions;
  private final Disk scratch;
  private final Semaphore turns;
  private final Lane forFew;
  private final Lane forMany;

  /** Takes a folder of the disk for scratch files. */
  public PeerVersions(
      Peers peers, HistoryHolds holds, Deletions deletions, Disk disk, HostSettings settings) {
    this.peers = peers;
    this.holds = holds;
    this.deletions = deletions;
    disk.delete(FOLDER);
    scratch = disk.folder(FOLDER);
    int large = settings.rebuildsAtOnce();
    int small = settings.smallRebuildsAtOnce();
    // A run is held twice over while it is sorted.
    long sortBytes = settings.stage().mergeBytes() / 2;
    forMany = new Lane(Scheduler.Pool.WRITE, new Semaphore(large), sortBytes);
    forFew = new Lane(Scheduler.Pool.SYNC, new Semaphore(small), sortBytes / small);
    turns = new Semaphore(large + small);
  }

  /** Waits until few enough other copies are being rebuilt or caught up. */
  <T> T inTurn(Supplier<T> work) {
    return holding(turns, work);
  }

  /** Whether any copy waits for its turn. */
  boolean hasQueue() {
    return turns.hasQueuedThreads();
  }

  /** Runs work on versions that do not come from a peer, once their lane is free. */
  <T> T inLane(boolean areFew, Function<Lane, T> work) {
    Lane lane = areFew ? forFew : forMany;
    return holding(lane.turns, () -> work.apply(lane));
  }

  private static <T> T holding(Semaphore turns, Supplier<T> work) {
    turns.acquireUninterruptibly();
    try {
      return work.get();
    } finally {
      turns.release();
    }
  }

  /** Keeps a copy's history from a delta on stored in its peers, whatever a policy says. */
  HistoryHolds.Held hold(CopyId id, long delta) {
    return holds.hold(Map.of(id.table(), delta));
  }

  /**
   * A new copy takes the history that its peers still keep for a catalog member that is away. Else
   * a recovery from that member might find those versions in no copy that is left. It also takes
   * what a peer keeps as a {@link LateWitness}, since the cold files may have that wrong.
   */
  Reach reachOfNewCopy(CopyId id, Table table) {
    long droppable = table.droppable(id.shard());
    CatalogState state = peers.catalog().state();
    Table settled = deletions.settled().tables().get(id.table());
    boolean isSettled = droppable <= (settled == null ? 0 : settled.history().keptHot());
    Reach usual = new Reach(droppable, _ -> true);
    if (isSettled && !LateWitness.hasUnwitnessed(table, 0, droppable)) {
      return usual;
    }
    deletions.want(state.index());
    Map<String, CompletableFuture<Long>> asked = new TreeMap<>();
    for (String name : table.shards().get(id.shard()).holders()) {
      Node holder = state.nodes().get(name);
      if (holder != null && holder.up()) {
        asked.put(
            name,
            peers
                .call(holder, HealthCalls.HISTORY_FLOOR, id, QUESTION)
                .exceptionally(_ -> droppable));
      }
    }
    long floor = asked.values().stream().mapToLong(Futures::join).reduce(droppable, Math::min);
    if (isSettled && !LateWitness.hasUnwitnessed(table, floor, droppable)) {
      return usual;
    }
    asked.values().removeIf(answer -> Futures.join(answer) > floor);
    return new Reach(floor, node -> floor == droppable || asked.containsKey(node.name()));
  }

  /** Hands work the versions of a scan, once it is clear which lane they need and that is free. */
  <T> T scan(
      CopyId id,
      Scan scan,
      boolean disputed,
      Duration wait,
      BiFunction<BatchCursor, Lane, T> work) {
    return scan(id, scan, disputed, _ -> true, wait, work);
  }

  /** The same, from only some nodes. */
  <T> T scan(
      CopyId id,
      Scan scan,
      boolean disputed,
      Predicate<Node> suppliers,
      Duration wait,
      BiFunction<BatchCursor, Lane, T> work) {
    Program program = new Program.Versions(List.of());
    try (var _ = hold(id, scan.first());
        ReadAhead pages =
            new ReadAhead(
                new ShardScan(peers, route(id, scan, disputed, suppliers, wait), scan, program))) {
      return inLane(pages.endsWithin(FEW_BYTES), lane -> work.apply(new VersionScan(pages), lane));
    }
  }

  /**
   * Leads to another copy that has applied the scan's last delta. It is of this node's own family
   * if it can be, since a copy built from another would repeat that family's mistakes and then
   * vouch for them. If this copy is disputed, its kin are suspect too.
   */
  private Route route(
      CopyId id, Scan scan, boolean disputed, Predicate<Node> suppliers, Duration wait) {
    String self = peers.catalog().boot().node();
    Node node = peers.catalog().state().nodes().get(self);
    List<String> sources =
        Route.FOR_RANGES.stream()
            .sorted(
                Comparator.comparing(
                    other -> node != null && Families.areKin(node.role(), other) == disputed))
            .toList();
    return new Route(id, scan.last(), suppliers.and(it -> !it.name().equals(self)), sources, wait);
  }

  /** Room for a copy's changes after a delta. The caller closes it. */
  MissedChanges newChanges(CopyId id, long after) {
    return new MissedChanges(after, scratch, id.toString());
  }

  /** Pages, of which the first can be fetched ahead of their use. */
  private static final class ReadAhead implements PageCursor {
    private final PageCursor source;
    private final Deque<Page> fetched = new ArrayDeque<>();

    ReadAhead(PageCursor source) {
      this.source = source;
    }

    boolean endsWithin(long bytes) {
      for (long left = bytes; left >= 0; left -= fetched.getLast().bytes().length) {
        Page page = source.next();
        if (page == null) {
          return true;
        }
        fetched.add(page);
      }
      return false;
    }

    @Override
    public @Nullable Page next() {
      return fetched.isEmpty() ? source.next() : fetched.remove();
    }

    @Override
    public void close() {
      source.close();
    }
  }
}
