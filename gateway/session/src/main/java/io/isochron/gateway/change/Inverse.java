package io.isochron.gateway.change;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Works out the changes that undo some deltas of one shard. It holds one batch at a time, however
 * many keys there are, and however many versions each has.
 */
final class Inverse implements AutoCloseable {
  /**
   * What some keys need.
   *
   * @param changes KEY, OP and values that give each key the row it had before the deltas
   * @param skipped the keys that are left alone, since a later delta changed them too
   * @param skippedFor for each of those, the last such delta
   */
  record Step(Batch changes, BytesVector skipped, LongVector skippedFor) {}

  /** One version, where it lies, and whether each of its batch is settled. */
  private record Version(Batch batch, int row, LongVector settled) {
    byte[] values() {
      return StoredRow.of(0, batch, row).values();
    }
  }

  private final BatchCursor versions;
  private final long after;
  private final long through;
  private final int[] ids;
  private final int[] valueIds;
  private final NewerColumns newer;
  private boolean ended;

  // What is known so far of the key in hand.
  private byte @Nullable [] key;
  private @Nullable Version old;
  private @Nullable Version current;
  private long firstChange;
  private long lastChange;

  /**
   * Undoes the deltas after {@code after} and up to {@code through}.
   *
   * @param versions in order, all those that began or ended after {@code after}
   * @param valueIds of the columns that the table both had then and has today
   */
  Inverse(BatchCursor versions, long after, long through, int[] valueIds, NewerColumns newer) {
    this.valueIds = valueIds;
    this.newer = newer;
    this.versions = versions;
    this.after = after;
    this.through = through;
    ids = ColumnIds.union(valueIds, ColumnIds.KEY, ColumnIds.OP);
  }

  /** The next step, which may be empty, or null from the end on. */
  @Nullable Step next() {
    if (ended) {
      return null;
    }
    Step step =
        new Step(
            new Batch(0, ids, Batch.newVectors(ids, 0)), new BytesVector(0), new LongVector(0));
    Batch batch = versions.next();
    if (batch == null) {
      ended = true;
      settle(step);
    } else {
      BytesVector keys = batch.keys();
      LongVector starts = batch.longs(ColumnIds.SYS_FROM);
      LongVector ends = batch.longs(ColumnIds.SYS_TO);
      Batch values = batch.project(valueIds);
      LongVector settled = newer.areSettled(batch);
      for (int row = 0; row < batch.rows(); row++) {
        if (key == null || keys.compare(row, key) != 0) {
          settle(step);
          key = keys.get(row);
          old = starts.get(row) <= after ? new Version(values, row, settled) : null;
          firstChange = old == null ? starts.get(row) : ends.get(row);
        }
        current = ends.get(row) == ColumnIds.CURRENT ? new Version(values, row, settled) : null;
        lastChange = current == null ? ends.get(row) : starts.get(row);
      }
    }
    Batch changes = new Batch(step.changes.keys().size(), ids, step.changes.vectors());
    return new Step(changes, step.skipped, step.skippedFor);
  }

  /** Adds to a step whatever the key in hand needs, now that all its versions have been seen. */
  private void settle(Step step) {
    if (key == null || firstChange > through) {
      return;
    }
    if (lastChange > through) {
      step.skipped.append(key);
      step.skippedFor.append(lastChange);
      return;
    }
    byte[] wanted = old == null ? null : old.values();
    if (!Arrays.equals(wanted, current == null ? null : current.values())
        || current != null && !isSettled(current)) {
      step.changes.keys().append(key);
      step.changes.longs(ColumnIds.OP).append(wanted == null ? ColumnIds.DELETE : ColumnIds.UPSERT);
      RowCodec.decode(
          new ByteSource(wanted == null ? Bytes.EMPTY : wanted), ids, step.changes.vectors());
    }
  }

  private boolean isSettled(Version version) {
    if (version.settled.isNull(version.row)) {
      throw newer.inDoubt();
    }
    return version.settled.get(version.row) != 0;
  }

  @Override
  public void close() {
    versions.close();
  }
}
