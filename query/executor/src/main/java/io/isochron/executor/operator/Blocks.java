package io.isochron.executor.operator;

import io.isochron.core.batch.Vector;
import io.isochron.executor.exchange.Sizes;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Cuts a stream into blocks of about one weight, at rows that do not depend on its batches. */
final class Blocks {
  private final RowCursor input;
  private final long weight;
  private @Nullable Rows rest;

  Blocks(RowCursor input, long weight) {
    this.input = input;
    this.weight = weight;
  }

  /** The next block, or null if there are no more rows. */
  @Nullable RowCursor next() {
    Deque<Rows> block = new ArrayDeque<>();
    for (long room = weight; room > 0; ) {
      Rows rows = rest == null ? input.next() : rest;
      if (rows == null) {
        break;
      }
      int count = 0;
      for (; count < rows.count() && room > 0; count++) {
        room -= Sizes.weight(1, 0);
        for (Vector column : rows.columns()) {
          room -= Rows.byteSize(column, count);
        }
      }
      block.add(rows.slice(0, count));
      rest = count == rows.count() ? null : rows.slice(count, rows.count());
    }
    return block.isEmpty() ? null : block::poll;
  }
}
