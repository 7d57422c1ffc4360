package io.isochron.host.copy;

import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.StepsAhead;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import io.isochron.nodeapi.HealthCalls;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces copies with snapshots of their peers, in whatever engine, history included.
 *
 * <p>The snapshot is taken at the shard's last released change: every healthy copy has applied
 * that, and the stage of every later change is still to be had.
 */
public final class Rebuilds {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuilds.class);
  private static final FileKind FENCE = new FileKind("FENC");

  private static final String DISPUTED = ".disputed";
  private static final String DAMAGED = ".damaged";
  private static final String PROVISIONAL = ".provisional";
  private static final int MOST_DISPUTES = 3;

  private final Scheduler scheduler;
  private final Engine engine;
  private final RestoreFiles seeds;
  private final PeerVersions sources;

  /**
   * A mark for each fenced copy. One that disagrees with its peers would open without complaint.
   */
  private final Disk fences;

  /** The copies that await their {@link Completion}. The mark is on disk before their rows are. */
  private final Set<String> provisional = ConcurrentHashMap.newKeySet();

  public Rebuilds(
      Scheduler scheduler, Engine engine, Disk fences, RestoreFiles seeds, PeerVersions sources) {
    this.scheduler = scheduler;
    this.engine = engine;
    this.fences = fences;
    this.seeds = seeds;
    this.sources = sources;
    fences.list().stream().filter(name -> name.endsWith(PROVISIONAL)).forEach(provisional::add);
  }

  boolean isProvisional(CopyId id) {
    return !provisional.isEmpty() && provisional.contains(id + PROVISIONAL);
  }

  boolean wasFenced(CopyId id) {
    return !marks(id).isEmpty();
  }

  boolean isDisputed(CopyId id) {
    return marks(id).contains(id + DISPUTED);
  }

  private List<String> marks(CopyId id) {
    Set<String> names = Set.of(id.toString(), id + DISPUTED, id + DAMAGED);
    return fences.list().stream().filter(names::contains).toList();
  }

  /** Keeps a copy from being opened again until it has been rebuilt. */
  void fence(CopyId id) {
    scheduler.run(Scheduler.Pool.SYNC, () -> mark(id, id.toString()));
  }

  /** The same for a copy that others contradict, whose files the rebuild is to keep. */
  void dispute(CopyId id) {
    scheduler.run(Scheduler.Pool.SYNC, () -> mark(id, id + DISPUTED));
  }

  /** Only the mark's name counts, so one that a crash or a full disk cut short is as good. */
  private void mark(CopyId id, String name) {
    if (!fences.list().contains(name)) {
      try (BlockWriter mark = new BlockWriter(fences, name, FENCE)) {
        mark.finish(Codec.of(CopyId.class), id);
      }
    }
    fences.sync();
  }

  /**
   * A copy that keeps going wrong stays fenced, so that what is kept of it cannot fill the disk.
   */
  private void keepDisputed(CopyId id) {
    List<String> kept = scheduler.call(Scheduler.Pool.SYNC, () -> engine.keepAsDisputed(id));
    if (kept.size() > MOST_DISPUTES) {
      throw SqlState.UNAVAILABLE.error(
          "the other copies have contradicted it %d times; to have it rebuilt again, delete one of %s"
              .formatted(kept.size(), kept));
    }
    LOG.warn("what copy {} held is kept until you delete {}", id, kept);
  }

  /**
   * Waits for its turn, and only then looks at the table, which may have moved on meanwhile.
   *
   * @param isEmpty only such a copy is hurried. Any other would stay behind as provisional if the
   *     rebuild failed, and be given versions that its files still hold.
   */
  Copy rebuild(
      CopyId id, HealthCalls.Condition reason, boolean isEmpty, Supplier<@Nullable Table> placed) {
    if (reason == HealthCalls.Condition.FENCED) {
      String name = marks(id).stream().findFirst().orElse(id + DAMAGED);
      scheduler.run(Scheduler.Pool.SYNC, () -> mark(id, name));
    }
    boolean disputed = isDisputed(id);
    if (disputed) {
      keepDisputed(id);
    }
    return sources.inTurn(() -> rebuild(id, placed.get(), disputed, isEmpty));
  }

  private Copy rebuild(CopyId id, @Nullable Table table, boolean disputed, boolean isEmpty) {
    if (table == null) {
      throw SqlState.UNAVAILABLE.error("it has been moved elsewhere");
    }
    long delta = table.shards().get(id.shard()).released();
    // A backup's files hold only the hot versions, whatever older ones a peer claims.
    PeerVersions.Reach reach =
        seeds.exists(id)
            ? new PeerVersions.Reach(table.droppable(id.shard()), _ -> true)
            : sources.reachOfNewCopy(id, table);
    if (isEmpty && !disputed && isWorthHurrying(id, table)) {
      return rebuildLatest(id, table);
    }
    return rebuild(id, table, delta, disputed, reach);
  }

  private boolean isWorthHurrying(CopyId id, Table table) {
    return engine.addsHistory()
        && table.shards().get(id.shard()).released() > 0
        && !seeds.exists(id)
        && !wasFenced(id)
        && sources.isAwaitedForLostCopy(id, table)
        && sources.isLarge(id);
  }

  private Copy rebuildLatest(CopyId id, Table table) {
    long delta = table.shards().get(id.shard()).released();
    provisional.add(id + PROVISIONAL);
    scheduler.run(Scheduler.Pool.SYNC, () -> mark(id, id + PROVISIONAL));
    Snapshot snapshot = new Snapshot(delta, delta, table.schemaAt(delta));
    Copy copy = restore(id, table, snapshot, new Sources(Sources.Kinship.ANY, _ -> true));
    LOG.info("copy {} has its rows as of delta {}, and will fetch their history", id, delta);
    return copy;
  }

  private Copy rebuild(
      CopyId id, Table table, long delta, boolean disputed, PeerVersions.Reach reach) {
    Snapshot snapshot = new Snapshot(delta, Math.min(delta, reach.floor()), table.schemaAt(delta));
    try {
      Sources.Kinship kinship =
          disputed ? Sources.Kinship.OTHER_FAMILIES : Sources.Kinship.OWN_FAMILY;
      Copy copy = restore(id, table, snapshot, new Sources(kinship, reach.suppliers()));
      scheduler.run(Scheduler.Pool.SYNC, () -> unmarkWhole(id));
      LOG.info("copy {} is rebuilt as of delta {}", id, delta);
      return copy;
    } catch (IsochronException e) {
      boolean unreadable = e.state() == SqlState.DAMAGED || e.state() == SqlState.BAD_CONFIGURATION;
      if (unreadable && seeds.discard(id)) {
        LOG.error("copy {} will be built from its peers: {}", id, e.getMessage());
      }
      throw e;
    }
  }

  /**
   * Lets a copy be opened again if it was fenced only for damage, and now reads back whole. The
   * read error may have passed, or somebody may have put a file back.
   */
  boolean unfenceIfWhole(CopyId id) {
    if (!marks(id).equals(List.of(id + DAMAGED))) {
      return false;
    }
    try (Copy copy = scheduler.call(Scheduler.Pool.BACKGROUND, () -> engine.open(id))) {
      if (copy.applied() == 0) {
        return false;
      }
      scheduler.run(Scheduler.Pool.BACKGROUND, copy::verify);
    } catch (IsochronException e) {
      LOG.warn("copy {} has no peer to be rebuilt from, and stays fenced: {}", id, e.getMessage());
      return false;
    }
    scheduler.run(Scheduler.Pool.SYNC, () -> unmark(id));
    LOG.warn("copy {} has no peer to be rebuilt from, but reads back whole, and serves again", id);
    return true;
  }

  /** Removes all trace of a copy. */
  void drop(CopyId id) {
    engine.drop(id);
    unmarkWhole(id);
  }

  private void unmarkWhole(CopyId id) {
    unmark(id);
    markComplete(id);
  }

  void markComplete(CopyId id) {
    if (isProvisional(id)) {
      fences.delete(id + PROVISIONAL);
      fences.sync();
      provisional.remove(id + PROVISIONAL);
    }
  }

  private void unmark(CopyId id) {
    seeds.discard(id);
    if (wasFenced(id)) {
      marks(id).forEach(fences::delete);
      fences.sync();
    }
  }

  private Copy restore(CopyId id, Table table, Snapshot snapshot, Sources from) {
    BiFunction<BatchCursor, PeerVersions.Lane, Copy> restore =
        (versions, lane) -> {
          Supplier<Copy> build = () -> engine.restore(id, snapshot, versions);
          return scheduler.call(
              lane.pool(),
              lane.pool() == Scheduler.Pool.WRITE
                  ? () -> StepsAhead.offering(scheduler, build)
                  : build);
        };
    // An engine would take a column that is newer than the snapshot's schema for a dropped one.
    int[] known = table.withColumnsUpTo(snapshot.delta()).everyValueId();
    boolean isEmpty = snapshot.delta() == 0;
    try (BatchCursor own = isEmpty ? BatchCursor.of(List.of()) : seeds.versions(id, snapshot)) {
      if (own != null) {
        return sources.inLane(
            isEmpty, lane -> restore.apply(own.map(it -> withOnly(known, it)), lane));
      }
    }
    Scan scan = Scan.history(snapshot.historyFloor(), snapshot.delta(), known);
    return sources.scan(id, scan, from, PeerVersions.SOURCE_WAIT, restore);
  }

  private static Batch withOnly(int[] values, Batch versions) {
    Batch kept = versions;
    for (int id : versions.ids()) {
      if (id >= ColumnIds.FIRST_VALUE && Arrays.binarySearch(values, id) < 0) {
        kept = kept.without(id);
      }
    }
    return kept;
  }
}
