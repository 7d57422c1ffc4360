package io.isochron.core.batch;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Hash;
import java.util.Arrays;

/** Byte strings, laid end to end. They compare as unsigned bytes. */
public final class BytesVector extends Vector {
  /** Values up to this long are copied as three words, which beats a call to arraycopy. */
  private static final int SHORT = 3 * Long.BYTES;

  private static final int[] NO_CODES = {};

  private byte[] data;
  private int[] offsets;

  private int[] codes = NO_CODES;
  private int codeCount;

  public BytesVector(int capacity) {
    this(capacity, Long.BYTES * capacity);
  }

  public BytesVector(int capacity, int byteCapacity) {
    data = new byte[byteCapacity + SHORT];
    offsets = new int[capacity + 1];
  }

  /** Takes over arrays in which row i runs from {@code offsets[i]} to {@code offsets[i + 1]}. */
  public BytesVector(byte[] data, int[] offsets, int size) {
    this.data = data;
    this.offsets = offsets;
    this.size = size;
  }

  public static BytesVector of(byte[] value) {
    return new BytesVector(value, new int[] {0, value.length}, 1);
  }

  /** The backing array. Valid until the next append. */
  public byte[] data() {
    return data;
  }

  /** Where each row starts in {@link #data}, then where the last one ends. */
  public int[] offsets() {
    return offsets;
  }

  /** Notes the dictionary codes, each below {@code count}, from which the rows were decoded. */
  public BytesVector withCodes(int[] rowCodes, int count) {
    codes = rowCodes;
    codeCount = count;
    return this;
  }

  /** How many {@link #codes} there may be, or 0 if the rows have none. */
  public int codeCount() {
    return codeCount;
  }

  /** A number for each row. Rows with equal codes have equal values. */
  public int[] codes() {
    return codes;
  }

  public int start(int row) {
    return offsets[row];
  }

  public int end(int row) {
    return offsets[row + 1];
  }

  public int length(int row) {
    return offsets[row + 1] - offsets[row];
  }

  /** A copy of one value. */
  public byte[] get(int row) {
    return Arrays.copyOfRange(data, start(row), end(row));
  }

  public long hash(int row) {
    return Hash.of(data, start(row), length(row));
  }

  /** See {@link Bytes#prefix}. */
  public long prefix(int row) {
    return Bytes.prefix(data, start(row), end(row));
  }

  public int compare(int row, BytesVector other, int otherRow) {
    return Arrays.compareUnsigned(
        data, start(row), end(row), other.data, other.start(otherRow), other.end(otherRow));
  }

  public int compare(int row, byte[] value) {
    return Arrays.compareUnsigned(data, start(row), end(row), value, 0, value.length);
  }

  /** In a sorted vector, the first row that is not below {@code value}, or the size. */
  public int lowerBound(byte[] value) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compare(middle, value) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public void append(byte[] value) {
    append(value, 0, value.length);
  }

  public void append(byte[] source, int from, int length) {
    int at = appendRoom(length);
    copy(source, from, data, at, length);
  }

  /** Appends a value for the caller to fill in {@link #data}; returns where it begins. */
  public int appendRoom(int length) {
    reserve(1, length);
    int at = offsets[size];
    offsets[++size] = at + length;
    return at;
  }

  /**
   * Appends rows of at most {@code bytes} in all, and returns the first. The caller fills in their
   * {@link #data}, of which three words more may be overwritten, and their ends in {@link
   * #offsets}.
   */
  public int extend(int rows, int bytes) {
    reserve(rows, bytes);
    size += rows;
    return size - rows;
  }

  /**
   * Appends the first {@code count} of some rows, of which none is NULL or longer than {@code
   * longest}. Knowing that saves a pass over them.
   */
  public void gather(BytesVector source, int[] rows, int count, int longest) {
    byte[] in = source.data;
    int[] starts = source.offsets;
    if (longest > SHORT || in.length - starts[source.size] < SHORT) {
      copyRows(source, rows, 0, count);
      return;
    }
    int first = extend(count, longest * count);
    byte[] out = data;
    int[] ends = offsets;
    int at = ends[first];
    if (longest <= Long.BYTES) {
      for (int i = 0; i < count; i++) {
        int from = starts[rows[i]];
        Bytes.setLong(out, at, Bytes.getLong(in, from));
        at += starts[rows[i] + 1] - from;
        ends[first + i + 1] = at;
      }
    } else {
      for (int i = 0; i < count; i++) {
        int from = starts[rows[i]];
        copyShort(in, from, out, at);
        at += starts[rows[i] + 1] - from;
        ends[first + i + 1] = at;
      }
    }
  }

  /** The backing array, grown if need be to hold so many bytes in all. */
  public byte[] dataOf(long bytes) {
    if (bytes + SHORT > data.length) {
      data = Arrays.copyOf(data, Bytes.grown(data.length, bytes + SHORT));
    }
    return data;
  }

  @Override
  public void append(Vector source, int row) {
    BytesVector in = (BytesVector) source;
    append(in.data, in.start(row), in.length(row));
    if (source.isNull(row)) {
      markNull(size - 1);
    }
  }

  @Override
  public BytesVector emptyLike(int capacity) {
    long meanLength = size == 0 ? Long.BYTES : Math.ceilDiv(offsets[size] - offsets[0], size);
    return new BytesVector(capacity, (int) Math.min(meanLength * capacity, 1 << 24));
  }

  @Override
  public long byteSize() {
    return offsets[size] - offsets[0] + (long) Integer.BYTES * size;
  }

  @Override
  int capacity() {
    return offsets.length - 1;
  }

  @Override
  void appendBlanks(int count) {
    reserve(count, 0);
    Arrays.fill(offsets, size + 1, size + count + 1, offsets[size]);
    size += count;
  }

  @Override
  void copyRange(Vector source, int from, int to) {
    BytesVector in = (BytesVector) source;
    int length = in.offsets[to] - in.offsets[from];
    reserve(to - from, length);
    System.arraycopy(in.data, in.offsets[from], data, offsets[size], length);
    int shift = offsets[size] - in.offsets[from];
    int[] ends = offsets;
    System.arraycopy(in.offsets, from + 1, ends, size + 1, to - from);
    for (int i = size + 1, end = i + to - from; i < end; i++) {
      ends[i] += shift;
    }
    size += to - from;
  }

  @Override
  void copyRows(Vector source, int[] rows, int from, int to) {
    BytesVector in = (BytesVector) source;
    reserve(to - from, 0);
    int next = from;
    if (in.data.length - in.offsets[in.size] >= SHORT) {
      next = copyWhileShort(in, rows, copyWhileWords(in, rows, from, to), to);
    }
    if (next < to) {
      copyAny(in, rows, next, to);
    }
  }

  /** Copies rows while each is at most a word and there is room. Returns the next to copy. */
  private int copyWhileWords(BytesVector in, int[] rows, int from, int to) {
    byte[] bytes = in.data;
    byte[] out = data;
    int[] starts = in.offsets;
    int[] ends = offsets;
    int shift = size - from + 1;
    int room = out.length - SHORT - Long.BYTES;
    int i = from;
    for (int at = ends[size]; i < to; i++) {
      int start = starts[rows[i]];
      int length = starts[rows[i] + 1] - start;
      if ((Long.BYTES - length | room - at) < 0) {
        break;
      }
      Bytes.setLong(out, at, Bytes.getLong(bytes, start));
      at += length;
      ends[shift + i] = at;
    }
    size += i - from;
    return i;
  }

  /** The same while each is {@link #SHORT}. */
  private int copyWhileShort(BytesVector in, int[] rows, int from, int to) {
    byte[] bytes = in.data;
    byte[] out = data;
    int[] starts = in.offsets;
    int[] ends = offsets;
    int shift = size - from + 1;
    int room = out.length - 2 * SHORT;
    int i = from;
    for (int at = ends[size]; i < to; i++) {
      int start = starts[rows[i]];
      int length = starts[rows[i] + 1] - start;
      if ((SHORT - length | room - at) < 0) {
        break;
      }
      copyShort(bytes, start, out, at);
      at += length;
      ends[shift + i] = at;
    }
    size += i - from;
    return i;
  }

  /** Lays out the offsets first, which shows how few words suffice to copy any of the values. */
  private void copyAny(BytesVector in, int[] rows, int from, int to) {
    int[] starts = in.offsets;
    int[] places = offsets;
    int shift = size - from;
    long end = places[size];
    int longest = 0;
    for (int i = from; i < to; i++) {
      int length = starts[rows[i] + 1] - starts[rows[i]];
      longest = Math.max(longest, length);
      end += length;
      places[shift + i + 1] = (int) end;
    }
    reserve(0, Math.toIntExact(end - places[size]));
    size += to - from;

    byte[] bytes = in.data;
    byte[] out = data;
    int slack = bytes.length - starts[in.size];
    if (longest <= Long.BYTES && slack >= Long.BYTES) {
      for (int i = from; i < to; i++) {
        Bytes.setLong(out, places[shift + i], Bytes.getLong(bytes, starts[rows[i]]));
      }
    } else {
      for (int i = from; i < to; i++) {
        int at = places[shift + i];
        copy(bytes, starts[rows[i]], out, at, places[shift + i + 1] - at);
      }
    }
  }

  @Override
  void spreadValues(int first, long[] present, int values) {
    int[] ends = offsets;
    for (int row = size - first - 1, last = first + values; row >= 0; row--) {
      ends[first + row + 1] = ends[last];
      last -= (int) (present[row >>> 6] >>> row) & 1;
    }
  }

  /** Copies a value into a vector's {@link #data}, and may overwrite three words after it. */
  public static void copy(byte[] source, int from, byte[] target, int at, int length) {
    if (length <= SHORT && from + SHORT <= source.length) {
      copyShort(source, from, target, at);
    } else {
      System.arraycopy(source, from, target, at, length);
    }
  }

  private static void copyShort(byte[] source, int from, byte[] target, int at) {
    Bytes.setLong(target, at, Bytes.getLong(source, from));
    Bytes.setLong(target, at + 8, Bytes.getLong(source, from + 8));
    Bytes.setLong(target, at + 16, Bytes.getLong(source, from + 16));
  }

  private void reserve(int rows, int bytes) {
    codeCount = 0;
    if (rows >= offsets.length - size) {
      offsets = Arrays.copyOf(offsets, Bytes.grown(offsets.length, size + 1L + rows));
    }
    dataOf((long) offsets[size] + bytes);
  }
}
