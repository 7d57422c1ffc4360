package io.isochron.executor.operator;

import io.isochron.core.batch.Batch;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Columns;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.rows.Collation;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowBuffer;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts rows in memory, keeping only as many as a LIMIT can use. Equal rows keep their order. The
 * value of each key is a column of the rows.
 */
public final class Sorter {
  private final Collation collation;
  private final int[] keyColumns;
  private final List<DataType> types;
  private final long wanted;
  private final Memory memory;
  private final Memory.Share share;

  /** The rows that may yet be wanted. */
  private RowBuffer buffer;

  /** The keys of the last wanted row so far, once there are enough. */
  private @Nullable Rows threshold;

  private Sorter(List<DataType> types, List<SortKey> keys, long wanted, Memory memory) {
    this.collation = new Collation(keys);
    this.keyColumns = Columns.places(keys);
    this.types = types;
    this.wanted = wanted;
    this.memory = memory;
    this.share = memory.share("a sort");
    this.buffer = new RowBuffer(types, share, Integer.BYTES);
  }

  /** The first {@code wanted} rows, at least one, of an input with these types. */
  public static RowCursor sort(
      RowCursor input, List<DataType> types, List<SortKey> keys, long wanted, Memory memory) {
    return sortInStretches(input, types, keys, wanted, Long.MAX_VALUE, memory);
  }

  /**
   * As {@link #sort}, but whenever it holds more than so many bytes, it gives those rows and begins
   * again. Sorting the result then gives the same first rows as sorting the input.
   */
  static RowCursor sortInStretches(
      RowCursor input,
      List<DataType> types,
      List<SortKey> keys,
      long wanted,
      long mostBytes,
      Memory memory) {
    Sorter sorter = new Sorter(types, keys, wanted, memory);
    return Cursors.inTurn(() -> sorter.nextStretch(input, mostBytes))
        .onClose(input::close)
        .onClose(sorter::clear);
  }

  private @Nullable RowCursor nextStretch(RowCursor input, long mostBytes) {
    clear();
    for (Rows rows = input.next(); rows != null; ) {
      add(rows);
      rows = share.bytes() > mostBytes ? null : input.next();
    }
    Rows rows = buffer.rows();
    return rows.count() == 0
        ? null
        : Cursors.inOrder(rows, order(), (int) Math.min(wanted, rows.count()));
  }

  private void clear() {
    if (buffer.count() > 0) {
      buffer = new RowBuffer(types, share, Integer.BYTES);
    }
    share.close();
  }

  private void add(Rows rows) {
    Rows last = threshold;
    Rows keys = rows.pick(keyColumns);
    buffer.add(last == null ? rows : collation.before(keys, last).of(rows));
    if (buffer.count() / 2 > Math.max(wanted, Batch.ROWS / 8)) {
      Rows kept = buffer.rows().select(order(), (int) wanted);
      threshold = kept.pick(keyColumns).slice(kept.count() - 1, kept.count());
      clear();
      buffer.add(kept);
    }
  }

  private int[] order() {
    return collation.sort(buffer.rows().pick(keyColumns), memory);
  }
}
