package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ByShard;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Sharding;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Locks;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.StagedChunk;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Stages whole rows of which a statement gave only some columns. The others are those of the
 * committed row, or defaults, until {@link FinalRows#fold} looks at the write's earlier changes.
 * Thread-safe.
 */
public final class PatchStream {
  // Before these, the stream's numbers are free for what its statement had staged already.
  private static final int FIRST_OF_DELETES = 1 << 29;
  private static final int FIRST_OF_CHANGES = 1 << 30;

  private final int table;
  private final Sharding sharding;
  private final Scheduler scheduler;
  private final Stager changes;

  /**
   * Every delete once more, ahead of all the changes. A chunk keeps only a key's last change, and
   * an upsert after a delete must still be seen to start from the defaults. A conditional stream
   * keeps such deletes in their place, and has its {@link Superseded} changes here instead.
   */
  private final Stager others;

  private final boolean isConditional;

  /** The first sequence of the present round's changes. */
  private int round = FIRST_OF_CHANGES;

  private int supersededInRound;

  private final ReentrantLock lock = new ReentrantLock();
  private volatile boolean closed;

  PatchStream(
      Writes writes, long write, long stream, int table, boolean isConditional, Duration maxWait) {
    this.isConditional = isConditional;
    this.table = table;
    scheduler = writes.peers().scheduler();
    sharding = requireNonNull(writes.stateOf(write).tables().get(table)).sharding();
    changes = writes.stager(write, stream, FIRST_OF_CHANGES, true, maxWait);
    others =
        isConditional
            ? writes.stager(write, stream, StagedChunk.Place.FIRST_SUPERSEDED, true, maxWait)
            : writes.stager(write, stream, FIRST_OF_DELETES, false, maxWait);
  }

  /** As {@link ChangeStream#add(Table, Batch)}. Calls for one key must not overlap. */
  public void add(Batch rows) {
    ShardedBatch.inPieces(rows, this::addPiece);
  }

  private void addPiece(Batch rows) {
    LongVector ops = rows.longs(ColumnIds.OP);
    ShardedBatch all = scheduler.call(Scheduler.Pool.WRITE, () -> ShardedBatch.of(rows, sharding));
    ShardedBatch deleted =
        ShardedBatch.of(
            rows.project(ColumnIds.KEY, ColumnIds.OP)
                .filter(row -> !isConditional && ops.get(row) == ColumnIds.DELETE),
            sharding);
    Locks.holding(
        lock,
        () -> {
          if (closed) {
            throw SqlState.CANCELLED.error("the statement has failed");
          }
          changes.add(table, all);
          if (deleted.rows() > 0) {
            others.add(table, deleted);
          }
        });
  }

  /** No chunk will have changes from both before and after this. */
  public void cut() {
    Locks.holding(lock, changes::flush);
  }

  /** As {@link ChangeStream#endRound}. No call of {@link #add} may be running. */
  void endRound(Batch superseded) {
    cut();
    supersededInRound = 0;
    if (superseded.rows() > 0) {
      ShardedBatch.inPieces(superseded, this::addSuperseded);
      others.flush();
    }
    round = changes.nextPlace().sequence();
  }

  private void addSuperseded(Batch rows) {
    Batch staged = new Superseded(round, rows).staged(supersededInRound);
    supersededInRound += rows.rows();
    others.add(
        table,
        scheduler.call(
            Scheduler.Pool.WRITE,
            () -> ShardedBatch.of(staged, ByShard.of(rows.keys(), sharding))));
  }

  /** As {@link Stager#drain}. No call of {@link #add} may be running. */
  List<Staged> drain() {
    return Write.sum(changes.drain(), others.drain());
  }

  /** Ends it, and returns the shards for which nodes may have its chunks. */
  Set<CopyId> discard() {
    close();
    Set<CopyId> touched = changes.discardFrom(Long.MIN_VALUE);
    touched.addAll(others.discardFrom(Long.MIN_VALUE));
    return touched;
  }

  void close() {
    closed = true;
    Locks.holding(
        lock,
        () -> {
          changes.close();
          others.close();
        });
  }
}
