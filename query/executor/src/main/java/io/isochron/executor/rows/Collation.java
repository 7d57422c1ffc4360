package io.isochron.executor.rows;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.value.Doubles;
import io.isochron.executor.value.SortBytes;
import io.isochron.executor.value.ValueOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An order on rows of key columns. It compares rows, or encodes them as bytes that sort as they do
 * and are equal only if they are.
 */
public final class Collation {
  private static final int NULL_FIRST = 0;
  private static final int PRESENT = 1;
  private static final int NULL_LAST = 2;

  private final List<SortKey> keys;
  private final ValueOrder[] orders;
  private final SortBytes[] writers;

  /** Column i of the rows holds the value of key i. */
  public Collation(List<SortKey> keys) {
    this.keys = keys;
    orders = keys.stream().map(key -> ValueOrder.of(key.value().type())).toArray(ValueOrder[]::new);
    writers = new SortBytes[orders.length];
    Arrays.setAll(writers, i -> SortBytes.of(keys.get(i).value().type()));
  }

  public static Collation ascending(List<DataType> types) {
    return new Collation(ExprTrees.columns(types).stream().map(SortKey::ascending).toList());
  }

  public int compare(Rows one, int row, Rows other, int otherRow) {
    for (int i = 0; i < orders.length; i++) {
      SortKey key = keys.get(i);
      int rank = rank(key, one.column(i), row);
      int order = rank - rank(key, other.column(i), otherRow);
      if (order == 0 && rank == PRESENT) {
        order = orders[i].compare(one.column(i), row, other.column(i), otherRow);
        order = key.descending() ? -order : order;
      }
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  /** Selects the rows that come before the only one of {@code bound}. */
  public Selection before(Rows rows, Rows bound) {
    Selection some = new Selection(rows.count());
    if (orders.length > 0
        && rows.column(0) instanceof LongVector first
        && !isDouble(0)
        && !bound.column(0).isNull(0)) {
      long flip = keys.getFirst().descending() ? -1 : 0;
      long limit = ((LongVector) bound.column(0)).get(0) ^ flip;
      long[] mayPass = new long[rows.count()];
      for (int row = 0; row < mayPass.length; row++) {
        mayPass[row] = (first.get(row) ^ flip) <= limit ? 1 : 0;
      }
      Rows.forEachNull(first, row -> mayPass[row] = 1);
      some.keepTrue(new LongVector(mayPass, mayPass.length));
    }
    return some.keep(position -> compare(rows, some.get(position), bound, 0) < 0);
  }

  /**
   * Marks each row whose value of one key differs from that of the row before it.
   *
   * @param before the batch before these rows, if there is one
   */
  public void markChanges(int key, @Nullable Rows before, Rows rows, long mark, long[] marks) {
    Vector values = rows.column(key);
    if (before != null && differ(key, before.column(key), before.count() - 1, values, 0)) {
      marks[0] = mark;
    }
    if (values instanceof LongVector longs && !values.mayHaveNulls() && !isDouble(key)) {
      long[] all = longs.values();
      for (int row = 1; row < rows.count(); row++) {
        marks[row] = all[row] == all[row - 1] ? marks[row] : mark;
      }
      return;
    }
    for (int row = 1; row < rows.count(); row++) {
      marks[row] = differ(key, values, row - 1, values, row) ? mark : marks[row];
    }
  }

  private boolean isDouble(int key) {
    return keys.get(key).value().type().kind() == Kind.DOUBLE;
  }

  private boolean differ(int key, Vector one, int row, Vector other, int otherRow) {
    return one.isNull(row) != other.isNull(otherRow)
        || !one.isNull(row) && orders[key].compare(one, row, other, otherRow) != 0;
  }

  private static int rank(SortKey key, Vector values, int row) {
    return !values.isNull(row) ? PRESENT : key.nullsFirst() ? NULL_FIRST : NULL_LAST;
  }

  /** The row numbers in order. Equal rows keep their order. Pays for its work while it runs. */
  public int[] sort(Rows rows, Memory memory) {
    try (Memory.Share share = memory.share("a sort")) {
      share.set(2 * rows.byteSize() + 24L * rows.count());
      return sort(rows);
    }
  }

  /** The same, for a caller that has paid already. */
  public int[] sort(Rows rows) {
    return KeySort.order(encode(rows));
  }

  /** The bytes of each row. */
  public BytesVector encode(Rows rows) {
    if (IntStream.range(0, orders.length)
        .allMatch(i -> rows.column(i) instanceof LongVector && !rows.column(i).mayHaveNulls())) {
      return encodeLongs(rows);
    }
    ByteSink out = new ByteSink();
    int[] offsets = new int[rows.count() + 1];
    for (int row = 0; row < rows.count(); row++) {
      for (int i = 0; i < orders.length; i++) {
        SortKey key = keys.get(i);
        int rank = rank(key, rows.column(i), row);
        out.writeByte(rank);
        if (rank == PRESENT) {
          int start = out.size();
          writers[i].write(rows.column(i), row, out);
          if (key.descending()) {
            SortBytes.invert(out, start);
          }
        }
      }
      offsets[row + 1] = out.size();
    }
    return new BytesVector(out.array(), offsets, rows.count());
  }

  /** The same bytes, a column at a time, where every row is as long as the others. */
  private BytesVector encodeLongs(Rows rows) {
    int width = orders.length * (1 + Long.BYTES);
    byte[] bytes = new byte[Math.addExact(Math.multiplyExact(width, rows.count()), Long.BYTES)];
    for (int i = 0; i < orders.length; i++) {
      long[] values = ((LongVector) rows.column(i)).values();
      long flipped = keys.get(i).descending() ? Long.MAX_VALUE : Long.MIN_VALUE;
      boolean doubles = isDouble(i);
      for (int row = 0, at = i * (1 + Long.BYTES); row < rows.count(); row++, at += width) {
        bytes[at] = PRESENT;
        Bytes.setBigEndian(
            bytes, at + 1, (doubles ? Doubles.sortable(values[row]) : values[row]) ^ flipped);
      }
    }
    int[] offsets = new int[rows.count() + 1];
    for (int row = 0; row < offsets.length; row++) {
      offsets[row] = row * width;
    }
    return new BytesVector(bytes, offsets, rows.count());
  }
}
