package io.isochron.host.copy;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.disk.Disk;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.host.HostSettings;
import io.isochron.host.follow.Deletions;
import io.isochron.nodeapi.FamilyVotes;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.HistoryHolds;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.ReadCalls.Outline;
import io.isochron.nodeapi.VersionScan;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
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

  /** In this time after a rebuild, more copies may come, and the last ones apply their stages. */
  private static final Duration LULL = Duration.ofSeconds(3);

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
  private final Semaphore spareTurns;
  private final AtomicInteger rebuilding = new AtomicInteger();
  private volatile Deadline lull;

  /** A copy of more versions is worth building in two steps: 32,768 on all but small heaps. */
  private final long manyVersions;

  /** What each range of a large scan should take. */
  private final long rangeBytes;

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
    manyVersions = sortBytes >> 10;
    rangeBytes = sortBytes / 2;
    turns = new Semaphore(large + small);
    spareTurns = new Semaphore(Math.ceilDiv(large, 2));
    lull = peers.scheduler().deadline(Duration.ZERO);
  }

  /** Waits until few enough other copies are being rebuilt or caught up. */
  <T> T inTurn(Supplier<T> work) {
    rebuilding.incrementAndGet();
    try {
      return holding(turns, work);
    } finally {
      lull = peers.scheduler().deadline(LULL);
      rebuilding.decrementAndGet();
    }
  }

  /**
   * Runs work that may wait, if no copy has needed a rebuild for a moment and little other such
   * work is running. Returns whether it did.
   */
  boolean inSpareTurn(boolean mustNotWait, Runnable work) {
    if (!mustNotWait && (rebuilding.get() > 0 || !lull.hasPassed()) || !spareTurns.tryAcquire()) {
      return false;
    }
    try {
      work.run();
      return true;
    } finally {
      spareTurns.release();
    }
  }

  /** Whether this node takes the place of one that is down, in a shard that is being written. */
  boolean isAwaitedForLostCopy(CopyId id, Table table) {
    CatalogState state = peers.catalog().state();
    Node self = state.nodes().get(peers.catalog().boot().node());
    return self != null
        && !table.shards().get(id.shard()).pending().isEmpty()
        && Peers.holders(state, id).stream()
            .anyMatch(it -> !it.up() && it.role().equals(self.role()));
  }

  /** Whether a peer says that the shard has more than a few versions. */
  boolean isLarge(CopyId id) {
    return new PeerScans(peers, id, Sources.USUAL, SOURCE_WAIT)
        .outline(Long.MAX_VALUE)
        .filter(it -> it.versions() > manyVersions)
        .isPresent();
  }

  /** Starts a scrub's digest on a copy of this node's own family, if any is up. */
  Optional<PageCursor> digestOfKin(CopyId id, Scan scan, long salt) {
    return new PeerScans(peers, id, Sources.USUAL, SOURCE_WAIT).digest(scan, salt);
  }

  /** Whether a copy of this node's family may yet be compared with its own. */
  FamilyVotes.Kin kinOf(CopyId id, Table table) {
    Node self = peers.catalog().state().nodes().get(peers.catalog().boot().node());
    return self == null ? FamilyVotes.Kin.NONE : new FamilyVotes(peers).kinOf(self, table, id);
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
      CopyId id, Scan scan, Sources sources, Duration wait, BiFunction<BatchCursor, Lane, T> work) {
    PeerScans scans = new PeerScans(peers, id, sources, wait);
    Function<VersionScan, BatchCursor> wanted =
        versions ->
            versions.map(
                batch -> {
                  scans.requireStillPlaced();
                  return batch;
                });
    try (var _ = hold(id, scan.first())) {
      List<byte[]> cuts;
      try (ReadAhead pages = new ReadAhead(scans.fromOne(scan))) {
        cuts =
            pages.endsWithin(Math.min(FEW_BYTES, rangeBytes))
                ? List.of()
                : scans.outline(pages.rowsIn(rangeBytes)).map(Outline::cuts).orElse(List.of());
        if (cuts.isEmpty()) {
          return inLane(
              pages.endsWithin(FEW_BYTES),
              lane -> work.apply(wanted.apply(new VersionScan(pages)), lane));
        }
      }
      try (PageCursor pages = scans.fromAll(scan, cuts, rangeBytes * 3 / 2)) {
        VersionScan versions = new VersionScan(new UnpackAhead(peers.scheduler(), pages));
        return inLane(false, lane -> work.apply(wanted.apply(versions), lane));
      }
    }
  }

  /** Room for a copy's changes after a delta. The caller closes it. */
  MissedChanges newChanges(CopyId id, long after) {
    return new MissedChanges(after, scratch, id.toString());
  }

  /** Pages, of which the first can be fetched ahead of their use. */
  private static final class ReadAhead implements PageCursor {
    private final PageCursor source;
    private final Deque<Page> fetched = new ArrayDeque<>();
    private long bytes;
    private long rows;

    ReadAhead(PageCursor source) {
      this.source = source;
    }

    boolean endsWithin(long most) {
      while (bytes <= most) {
        Page page = source.next();
        if (page == null) {
          return true;
        }
        fetched.add(page);
        bytes += page.bytes().length;
        rows += PackedBatch.wrap(new ByteSource(page.bytes())).rows();
      }
      return false;
    }

    /** How many rows like those fetched so far would take some bytes. */
    long rowsIn(long room) {
      return Math.max(1, room * rows / bytes);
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
