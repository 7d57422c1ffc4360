package io.isochron.executor.rows;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Some rows, as one vector of exactly {@code count} values for each column. Never changed. */
public record Rows(int count, Vector... columns) {
  /** One row of no columns: the input of expressions that read none. */
  public static final Rows ONE = new Rows(1);

  public static Rows empty(List<DataType> types) {
    return new Rows(0, types.stream().map(type -> type.newVector(0)).toArray(Vector[]::new));
  }

  /** One row in which every column is NULL. */
  public static Rows ofNulls(List<DataType> types) {
    Vector[] columns = empty(types).columns;
    Stream.of(columns).forEach(Vector::appendNull);
    return new Rows(1, columns);
  }

  /** How many rows of this many bytes make a batch. */
  public static int perBatch(long rowBytes) {
    return Math.clamp(Batch.BYTES / (rowBytes + 1), 1, Batch.ROWS);
  }

  /** Roughly the memory that one value takes. */
  public static int byteSize(Vector values, int row) {
    return values instanceof BytesVector strings ? Integer.BYTES + strings.length(row) : Long.BYTES;
  }

  /** Visits the rows that are NULL, which is quick where those are few. */
  public static void forEachNull(Vector values, IntConsumer action) {
    for (int first = 0; values.mayHaveNulls() && first < values.size(); first += Long.SIZE) {
      long nulls = ~values.presentBits(first) & -1L >>> -Math.min(Long.SIZE, values.size() - first);
      for (; nulls != 0; nulls &= nulls - 1) {
        action.accept(first + Long.numberOfTrailingZeros(nulls));
      }
    }
  }

  public int width() {
    return columns.length;
  }

  public Vector column(int index) {
    return columns[index];
  }

  /** The columns {@code from} up to {@code to}. */
  public Rows columnRange(int from, int to) {
    return new Rows(count, Arrays.copyOfRange(columns, from, to));
  }

  /** The columns at these positions. */
  public Rows pick(int... positions) {
    Vector[] picked = new Vector[positions.length];
    Arrays.setAll(picked, i -> columns[positions[i]]);
    return new Rows(count, picked);
  }

  /** These columns, then those of as many other rows. */
  public Rows beside(Rows other) {
    Vector[] both = Arrays.copyOf(columns, width() + other.width());
    System.arraycopy(other.columns, 0, both, width(), other.width());
    return new Rows(count, both);
  }

  /** A copy of the first {@code length} of these rows. */
  public Rows select(int[] rows, int length) {
    Vector[] selected = new Vector[columns.length];
    Arrays.setAll(selected, i -> columns[i].select(rows, length));
    return new Rows(length, selected);
  }

  /** The rows {@code from} up to {@code to}. */
  public Rows slice(int from, int to) {
    if (from == 0 && to == count) {
      return this;
    }
    Vector[] sliced = new Vector[columns.length];
    for (int i = 0; i < sliced.length; i++) {
      sliced[i] = columns[i].emptyLike(to - from);
      sliced[i].appendRange(columns[i], from, to);
    }
    return new Rows(to - from, sliced);
  }

  /** No row takes more bytes than this. */
  public long widestRow() {
    long bytes = 0;
    for (Vector column : columns) {
      int widest = Long.BYTES;
      for (int row = 0; column instanceof BytesVector && row < count; row++) {
        widest = Math.max(widest, byteSize(column, row));
      }
      bytes += widest;
    }
    return bytes;
  }

  /** Roughly the memory that the values take. */
  public long byteSize() {
    long bytes = 0;
    for (Vector column : columns) {
      bytes += column.byteSize();
    }
    return bytes;
  }
}
