package io.isochron.host.copy;

import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a copy up to a later change of its shard when the stages in between are gone. A peer sends
 * the versions that began or ended since, and the copy applies the changes that made them. So the
 * cost follows what was missed, and not the size of the shard.
 */
final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

  /** Deltas are applied together up to these limits. A larger one is streamed. */
  private static final int GROUP_DELTAS = 1024;

  private static final int GROUP_BYTES = 256 << 10;

  /** How many applies of a large catch-up may go by without a checkpoint, and so without merges. */
  private static final int APPLIES_A_CHECKPOINT = 32;

  /** A rebuild needs neither truncated nor cold history. */
  private static final Set<SqlState> HISTORY_UNREADABLE =
      Set.of(SqlState.HISTORY_GONE, SqlState.IO_ERROR, SqlState.DAMAGED);

  private final HostServices context;
  private final CopyId id;
  private final CopySlot slot;
  private final Upkeep upkeep;
  private boolean isFetched;
  private long rows;

  CatchUp(HostServices context, CopyId id, CopySlot slot, Upkeep upkeep) {
    this.context = context;
    this.id = id;
    this.slot = slot;
    this.upkeep = upkeep;
  }

  /** Runs once. Returns false if only a rebuild will do, or is cheaper. */
  boolean from(long applied) {
    return applied > 0 && context.sources().inTurn(() -> run(applied));
  }

  /** Runs once, for a change whose stage is not to be had. Throws unless a peer has applied it. */
  void over(Table table, Change change) {
    if (!context
        .sources()
        .inTurn(() -> run(table, change.previous(), change.delta(), Duration.ZERO))) {
      throw SqlState.UNAVAILABLE.error("no peer has the history of delta " + change.delta());
    }
  }

  private boolean run(long applied) {
    Table table = context.tableToApply(id);
    // Truncated history no longer shows which rows were deleted.
    if (table == null || applied < table.history().kept()) {
      return table == null;
    }
    return run(table, applied, table.shards().get(id.shard()).released(), PeerVersions.SOURCE_WAIT);
  }

  private boolean run(Table table, long applied, long through, Duration wait) {
    Scan changed =
        Scan.history(applied, through, table.everyValueId()).over(applied, through, true);
    try (MissedChanges missed = context.sources().newChanges(id, applied)) {
      context
          .sources()
          .scan(
              id,
              changed,
              Sources.USUAL,
              wait,
              (versions, lane) -> {
                context.scheduler().run(lane.pool(), () -> missed.read(versions, lane.sortBytes()));
                isFetched = true;
                applyAll(table, missed, through, lane.pool());
                return Done.DONE;
              });
    } catch (IsochronException e) {
      if (isFetched || !HISTORY_UNREADABLE.contains(e.state()) || mustAwaitStore(table, e)) {
        throw e;
      }
      LOG.info("copy {} cannot catch up from delta {}: {}", id, applied, e.getMessage());
      return false;
    }
    upkeep.soon();
    LOG.info("copy {} has caught up from delta {} to {} by a peer's changes", id, applied, through);
    return true;
  }

  /** A rebuild would replace versions that this copy has yet to compare the cold files with. */
  private boolean mustAwaitStore(Table table, IsochronException trouble) {
    try (CopyHandle handle = slot.tryAcquire()) {
      return trouble.state() == SqlState.IO_ERROR
          && handle != null
          && LateWitness.hasUnwitnessed(
              table, handle.copy().historyFloor(), handle.copy().applied());
    }
  }

  private void applyAll(Table table, MissedChanges missed, long through, Scheduler.Pool pool) {
    Scheduler scheduler = context.scheduler();
    long last = 0;
    for (int applies = 1; missed.nextDelta() != MissedChanges.NONE; applies++) {
      last = scheduler.call(pool, () -> applyNext(table, missed));
      context.throttle().pass(rows);
      rows = 0;
      if (pool == Scheduler.Pool.WRITE && applies % APPLIES_A_CHECKPOINT == 0) {
        upkeep.tidy();
      }
    }
    // The last change may have left no trace, as a delete of an absent key does.
    if (last < through) {
      scheduler.run(pool, () -> apply(table, through, BatchCursor.of(List.of())));
    }
  }

  /** Applies the next small deltas, and a large one if that ends them. Returns the last. */
  private long applyNext(Table table, MissedChanges missed) {
    List<Copy.Delta> group = new ArrayList<>();
    long bytes = 0;
    long delta;
    do {
      delta = missed.nextDelta();
      BatchCursor changes = missed.take(table.schemaAt(delta)).map(this::counted);
      List<Batch> ahead = new ArrayList<>();
      for (Batch batch; bytes <= GROUP_BYTES && (batch = changes.next()) != null; ) {
        ahead.add(batch);
        bytes += batch.byteSize();
      }
      if (bytes > GROUP_BYTES) {
        applyGroup(table, group);
        apply(table, delta, BatchCursor.chain(List.of(() -> BatchCursor.of(ahead), () -> changes)));
        return delta;
      }
      group.add(new Copy.Delta(delta, Batch.concat(ahead)));
    } while (group.size() < GROUP_DELTAS && missed.nextDelta() != MissedChanges.NONE);
    applyGroup(table, group);
    return delta;
  }

  private Batch counted(Batch changes) {
    rows += changes.rows();
    return changes;
  }

  private void applyGroup(Table table, List<Copy.Delta> group) {
    if (!group.isEmpty()) {
      slot.change(copy -> copy.applyAcross(table::schemaAt, group));
    }
  }

  private void apply(Table table, long delta, BatchCursor changes) {
    slot.change(copy -> copy.apply(delta, table.schemaAt(delta), changes));
  }
}
