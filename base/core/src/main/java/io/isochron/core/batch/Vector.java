package io.isochron.core.batch;

import io.isochron.core.bytes.Bytes;
import java.util.Arrays;

/**
 * One column's values, in one of two physical forms. {@code DataType} says which form a type takes.
 *
 * <p>One thread fills a vector by appending. Once handed on, it is never changed again, and any
 * number of threads may read it. A NULL reads as 0 or as no bytes.
 */
public abstract sealed class Vector permits LongVector, BytesVector {
  /** Multiplying by this gathers the low bits of eight bytes in the top one. */
  private static final long GATHER = 0x0102040810204080L;

  int size;

  /** One for each NULL row, or else zero. Rows past the end of this array are not NULL. */
  private byte[] nulls = Bytes.EMPTY;

  private boolean mayHaveNulls;

  public final int size() {
    return size;
  }

  public final boolean isNull(int row) {
    return row < nulls.length && nulls[row] != 0;
  }

  /** A bit for each of up to 64 rows from {@code first} on, lowest first, set unless it is NULL. */
  public final long presentBits(int first) {
    int count = Math.min(Long.SIZE, size - first);
    int marked = Math.min(count, nulls.length - first);
    long absent = 0;
    int i = 0;
    for (; i + Long.BYTES <= marked; i += Long.BYTES) {
      absent |= Bytes.getLong(nulls, first + i) * GATHER >>> 56 << i;
    }
    for (; i < marked; i++) {
      absent |= (long) nulls[first + i] << i;
    }
    return ~absent & -1L >>> -count;
  }

  /** False only if no row is NULL. */
  public final boolean mayHaveNulls() {
    return mayHaveNulls;
  }

  public final boolean isAllNull() {
    for (int first = 0; first < size; first += Long.SIZE) {
      if (presentBits(first) != 0) {
        return false;
      }
    }
    return true;
  }

  /** Marks a row, which must hold 0 or no bytes, as NULL. */
  public final void markNull(int row) {
    nullsUpTo(row + 1)[row] = 1;
  }

  /** Says of every row whether it is NULL, by a one or a zero. A NULL must hold 0 or no bytes. */
  public final void markNulls(byte[] flags) {
    System.arraycopy(flags, 0, nullsUpTo(size), 0, size);
  }

  private byte[] nullsUpTo(int end) {
    mayHaveNulls = true;
    if (end > nulls.length) {
      nulls = Arrays.copyOf(nulls, Math.max(end, capacity()));
    }
    return nulls;
  }

  public final void appendNull() {
    appendNulls(1);
  }

  public final void appendNulls(int count) {
    appendBlanks(count);
    if (count > 0) {
      Arrays.fill(nullsUpTo(size), size - count, size, (byte) 1);
    }
  }

  /** Appends one row of a vector of the same form. */
  public abstract void append(Vector source, int row);

  /** Appends rows {@code from} up to {@code to} of a vector of the same form. */
  public final void appendRange(Vector source, int from, int to) {
    int first = size;
    copyRange(source, from, to);
    int marked = Math.min(to, source.nulls.length) - from;
    if (source.mayHaveNulls && marked > 0) {
      System.arraycopy(source.nulls, from, nullsUpTo(size), first, marked);
    }
  }

  /** Appends the rows {@code rows[from]} up to {@code rows[to]} of a vector of the same form. */
  public final void appendRows(Vector source, int[] rows, int from, int to) {
    int first = size;
    copyRows(source, rows, from, to);
    if (!source.mayHaveNulls) {
      return;
    }
    byte[] in = source.nulls;
    byte[] out = nullsUpTo(size);
    int shift = first - from;
    if (in.length >= source.size) {
      for (int i = from; i < to; i++) {
        out[shift + i] = in[rows[i]];
      }
    } else {
      for (int i = from; i < to; i++) {
        out[shift + i] = rows[i] < in.length ? in[rows[i]] : 0;
      }
    }
  }

  /** Appends row {@code rows[i]} of {@code sources[which[i]]} for each i below {@code count}. */
  public final void appendMixed(Vector[] sources, int[] which, int[] rows, int count) {
    for (int i = 0; i < count; i++) {
      append(sources[which[i]], rows[i]);
    }
  }

  /**
   * Makes {@code count} rows of those from {@code first} on, by moving them to the places whose
   * bits are set, of which there must be none past those. The rest are NULL.
   */
  public final void spread(int first, long[] present, int count) {
    int values = size - first;
    if (values == count) {
      return;
    }
    appendBlanks(count - values);
    spreadValues(first, present, values);
    byte[] marks = nullsUpTo(size);
    int row = 0;
    for (; row + Long.BYTES <= count; row += Long.BYTES) {
      Bytes.setLong(
          marks, first + row, Long.expand(~present[row >>> 6] >>> row, 0x0101010101010101L));
    }
    for (; row < count; row++) {
      marks[first + row] = (byte) (~present[row >>> 6] >>> row & 1);
    }
  }

  /** A new vector of the first {@code count} of these rows. */
  public final Vector select(int[] rows, int count) {
    Vector selected = emptyLike(count);
    selected.appendRows(this, rows, 0, count);
    return selected;
  }

  /** Drops the rows from {@code newSize} on, and keeps their room. */
  public final void truncate(int newSize) {
    if (mayHaveNulls && newSize < nulls.length) {
      Arrays.fill(nulls, newSize, Math.min(size, nulls.length), (byte) 0);
    }
    mayHaveNulls &= newSize > 0;
    size = newSize;
  }

  /** An empty vector of the same form, with room for about that many rows like these. */
  public abstract Vector emptyLike(int capacity);

  /** Roughly the memory that the values take. */
  public abstract long byteSize();

  /** The rows that there is room for. */
  abstract int capacity();

  abstract void appendBlanks(int count);

  abstract void copyRange(Vector source, int from, int to);

  abstract void copyRows(Vector source, int[] rows, int from, int to);

  abstract void spreadValues(int first, long[] present, int values);
}
