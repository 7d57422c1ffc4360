package io.isochron.engine.analytic;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.Hash;
import io.isochron.engine.columns.Layout;
import io.isochron.engine.columns.Picked;
import io.isochron.engine.columns.Piece;
import io.isochron.engine.columns.Run;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * For each key that some neighbouring deltas changed, the last of those changes. Nothing in a part
 * says when a row ends: that is the {@link #SINCE} of the same key in the next part that has it. A
 * delete is a row whose SYS_FROM is NULL.
 */
record Part(Run run) implements Piece {
  /**
   * The first of the part's deltas that changed the key. The oldest part may leave it out, having
   * nothing before it to end.
   */
  static final int SINCE = Layout.OWN_DELTA;

  /** The rows that a part stores for some changes. Overwrites the {@code sysFrom} of deletes. */
  static Picked rowsOf(Batch changes, LongVector since, LongVector sysFrom) {
    LongVector ops = changes.longs(ColumnIds.OP);
    for (int row = 0; row < changes.rows(); row++) {
      if (ops.get(row) == ColumnIds.DELETE) {
        sysFrom.values()[row] = 0;
        sysFrom.markNull(row);
      }
    }
    return Picked.all(changes.with(SINCE, since).with(ColumnIds.SYS_FROM, sysFrom));
  }

  @Override
  public long weight() {
    return run.rows();
  }

  @Override
  public long memoryBytes() {
    return Overridden.memoryBytes(run);
  }

  /**
   * From two thirds to four thirds, by its last key. So it differs between the shards of a table
   * wherever they are, and stays the same after a restart.
   */
  double lateness() {
    return (1 + (Hash.of(run.chunks().getLast().lastKey()) & 0xFFFF) / 65_536.0) * 2 / 3;
  }

  /** A guess, by its last key. */
  boolean hasShortKeys() {
    return run.chunks().getLast().lastKey().length <= Long.BYTES;
  }

  /** Some columns of the rows in a range, as they are stored. */
  BatchCursor read(KeyRange range, int[] ids, LongConsumer memory) {
    return run.read(
        range,
        memory,
        (_, chunk) -> {
          byte[] end = range.to();
          int from = chunk.lowerBound(range.from());
          int to = end == null ? chunk.rows() : chunk.lowerBound(end);
          if (to - from == chunk.rows()) {
            return chunk.read(ids);
          }
          return to > from
              ? chunk.select(ids, IntStream.range(from, to).toArray(), to - from)
              : null;
        });
  }
}
