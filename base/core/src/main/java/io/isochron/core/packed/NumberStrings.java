package io.isochron.core.packed;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;

/** Strings of one length of at most eight bytes, such as integer keys, packed as numbers. */
final class NumberStrings implements PackedStrings {
  private final int length;
  private final PackedLongs numbers;

  NumberStrings(ByteSource in, int count) {
    length = in.readByte();
    numbers = new PackedLongs(in, count);
  }

  static boolean suits(BytesVector strings) {
    int length = strings.length(0);
    int last = strings.size() - 1;
    return length <= Long.BYTES
        && PlainStrings.areOfOneLength(strings)
        && !NarrowBytes.pays(strings.data(), strings.start(0), strings.end(last));
  }

  static void pack(BytesVector strings, long[] numbers, ByteSink out) {
    toNumbers(strings, numbers);
    out.writeByte(strings.length(0));
    PackedLongs.pack(numbers, strings.size(), out);
  }

  /** Writes the number of each of some strings, which have one length of at most a word. */
  static void toNumbers(BytesVector strings, long[] numbers) {
    byte[] data = strings.data();
    int first = strings.start(0);
    int length = strings.length(0);
    int count = strings.size();
    // The last few may lie too near the array's end to be read as words.
    int whole = length == 0 ? 0 : Math.max(0, count - Long.BYTES);
    long mask = -1L << Long.SIZE - Byte.SIZE * length;
    for (int i = 0, at = first; i < whole; i++, at += length) {
      numbers[i] = Bytes.getBigEndian(data, at) & mask ^ Long.MIN_VALUE;
    }
    for (int i = whole; i < count; i++) {
      numbers[i] = strings.prefix(i) ^ Long.MIN_VALUE;
    }
  }

  /** Appends the strings of a length that the first {@code count} of the picked numbers are. */
  static void gather(long[] numbers, int[] picks, int count, int length, BytesVector out) {
    int row = out.extend(count, count * length);
    byte[] data = out.data();
    int[] offsets = out.offsets();
    for (int i = 0, at = offsets[row]; i < count; i++) {
      Bytes.setBigEndian(data, at, numbers[picks[i]] ^ Long.MIN_VALUE);
      at += length;
      offsets[row + 1 + i] = at;
    }
  }

  int length() {
    return length;
  }

  @Override
  public int longest() {
    return length;
  }

  PackedLongs numbers() {
    return numbers;
  }

  @Override
  public BytesVector extremes() {
    return strings(numbers.extremes());
  }

  @Override
  public void unpack(int from, int to, BytesVector out) {
    int row = out.extend(to - from, (to - from) * length);
    byte[] data = out.data();
    int[] offsets = out.offsets();
    for (int i = from, at = offsets[row]; i < to; i++) {
      Bytes.setBigEndian(data, at, numbers.get(i) ^ Long.MIN_VALUE);
      at += length;
      offsets[++row] = at;
    }
  }

  @Override
  public BytesVector unpack() {
    BytesVector all = new BytesVector(numbers.count(), numbers.count() * length);
    unpack(0, numbers.count(), all);
    return all;
  }

  @Override
  public BytesVector select(int[] indexes, int selected) {
    byte[] data = new byte[selected * length + NarrowBytes.SLACK];
    int[] offsets = new int[selected + 1];
    for (int i = 0, at = 0; i < selected; i++) {
      Bytes.setBigEndian(data, at, numbers.get(indexes[i]) ^ Long.MIN_VALUE);
      at += length;
      offsets[i + 1] = at;
    }
    return new BytesVector(data, offsets, selected);
  }

  @Override
  public int compare(int index, byte[] value) {
    long other = Bytes.prefix(value, 0, value.length) ^ Long.MIN_VALUE;
    int order = Long.compare(numbers.get(index), other);
    return order != 0 ? order : length - value.length;
  }

  @Override
  public void findSorted(BytesVector values, int[] rows, int from, int to, int[] found) {
    long[] wanted = new long[to - from];
    for (int i = from; i < to; i++) {
      wanted[i - from] = values.prefix(rows[i]) ^ Long.MIN_VALUE;
    }
    int[] nearest = numbers.nearest(wanted);
    for (int i = from; i < to; i++) {
      long differing =
          numbers.get(nearest[i - from]) ^ wanted[i - from] | values.length(rows[i]) ^ length;
      found[i] = nearest[i - from] | (int) ((differing | -differing) >> 63);
    }
  }

  @Override
  public KeysInFile inFile(long position) {
    return new KeysInFile.Numbers(numbers.count(), length, numbers.inFile(position));
  }

  private BytesVector strings(long[] values) {
    byte[] data = new byte[values.length * length + NarrowBytes.SLACK];
    int[] offsets = new int[values.length + 1];
    for (int i = 0; i < values.length; i++) {
      Bytes.setBigEndian(data, i * length, values[i] ^ Long.MIN_VALUE);
      offsets[i + 1] = (i + 1) * length;
    }
    return new BytesVector(data, offsets, values.length);
  }
}
