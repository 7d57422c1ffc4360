package io.isochron.core.packed;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Strings end to end, less the prefix that all share, with their lengths packed. */
final class PlainStrings implements PackedStrings {
  /** Where lengths differ, the start of every so many strings is stored too. */
  static final int STRIDE = 32;

  /** Reading a string by itself costs about as much as unpacking this many. */
  private static final int COST_OF_ONE = 16;

  private final int count;
  private final byte[] prefix;
  private final PackedLongs lengths;
  private final @Nullable PackedLongs marks;
  private final NarrowBytes text;

  PlainStrings(ByteSource in, int count) {
    this.count = count;
    prefix = in.readSized();
    lengths = new PackedLongs(in, count);
    marks = lengths.isConstant() ? null : new PackedLongs(in, Math.ceilDiv(count, STRIDE));
    text = new NarrowBytes(in);
  }

  /** Overwrites {@code numbers}, which has a place for each string, and {@code tails}. */
  static void pack(BytesVector strings, long[] numbers, BytesVector tails, ByteSink out) {
    int count = strings.size();
    int shared = sharedLength(strings);
    out.writeUnsigned(shared);
    out.write(strings.data(), strings.start(0), shared);
    BytesVector rest = shared == 0 ? strings : withoutPrefix(strings, shared, tails);
    int[] offsets = rest.offsets();
    if (areOfOneLength(rest)) {
      numbers[0] = rest.length(0);
      PackedLongs.pack(numbers, 1, out); // A constant is the same for any count.
    } else {
      for (int i = 0; i < count; i++) {
        numbers[i] = (long) offsets[i + 1] - offsets[i];
      }
      PackedLongs.pack(numbers, count, out);
      int markCount = Math.ceilDiv(count, STRIDE);
      for (int i = 0; i < markCount; i++) {
        numbers[i] = (long) offsets[i * STRIDE] - offsets[0];
      }
      PackedLongs.pack(numbers, markCount, out);
    }
    NarrowBytes.pack(rest.data(), offsets[0], offsets[count], out);
  }

  static boolean areOfOneLength(BytesVector strings) {
    int[] offsets = strings.offsets();
    int length = strings.length(0);
    if (offsets[strings.size()] - offsets[0] != (long) length * strings.size()) {
      return false;
    }
    int differing = 0;
    for (int i = 0, count = strings.size(); i < count; i++) {
      differing |= offsets[i + 1] - offsets[i] ^ length;
    }
    return differing == 0;
  }

  private static int sharedLength(BytesVector strings) {
    byte[] data = strings.data();
    int first = strings.start(0);
    int shared = strings.size() == 1 ? 0 : strings.length(0);
    // From the end, since in sorted strings the last differs most from the first.
    for (int i = strings.size() - 1; i > 0 && shared > 1; i--) {
      int from = strings.start(i);
      int to = Math.min(strings.end(i), from + shared);
      int mismatch = Arrays.mismatch(data, first, first + shared, data, from, to);
      shared = mismatch < 0 ? shared : mismatch;
    }
    return shared > 1 ? shared : 0; // One byte is not worth a copy of every string.
  }

  private static BytesVector withoutPrefix(BytesVector strings, int shared, BytesVector rest) {
    int count = strings.size();
    rest.truncate(0);
    for (int i = 0; i < count; i++) {
      rest.append(strings.data(), strings.start(i) + shared, strings.length(i) - shared);
    }
    return rest;
  }

  @Override
  public int longest() {
    return prefix.length + (int) lengths.max();
  }

  @Override
  public void unpack(int from, int to, BytesVector out) {
    int first = out.size();
    int room = prefix.length * (to - from);
    unpackRest(from, to, room, out);
    if (room > 0) {
      addPrefixes(out, first);
    }
  }

  /** Moves all the strings up, and then each back down to follow its prefix. */
  private void addPrefixes(BytesVector out, int first) {
    byte[] data = out.data();
    int[] offsets = out.offsets();
    int end = out.size();
    int shared = prefix.length;
    int room = (end - first) * shared;
    int start = offsets[first];
    System.arraycopy(data, start, data, start + room, offsets[end] - start);
    // Short strings go by words, while those cannot reach what is still to be read.
    boolean areShort = shared <= Long.BYTES && lengths.max() <= 2 * Long.BYTES;
    int endOfWords = areShort ? end - 3 * Long.BYTES : first;
    long prefixWord = Bytes.getLong(Arrays.copyOf(prefix, Long.BYTES), 0);
    for (int row = first, to = start; row < end; row++) {
      int length = offsets[row + 1] - start;
      int from = start + room;
      if (row < endOfWords && from <= data.length - 2 * Long.BYTES) {
        Bytes.setLong(data, to, prefixWord);
        Bytes.setLong(data, to + shared, Bytes.getLong(data, from));
        Bytes.setLong(data, to + shared + Long.BYTES, Bytes.getLong(data, from + Long.BYTES));
      } else {
        System.arraycopy(prefix, 0, data, to, shared);
        System.arraycopy(data, from, data, to + shared, length);
      }
      start += length;
      to += shared + length;
      offsets[row + 1] = to;
    }
  }

  @Override
  public BytesVector unpack() {
    BytesVector all = new BytesVector(count, text.length() + prefix.length * count);
    unpack(0, count, all);
    return all;
  }

  /** The strings without their prefix, and so much room after them. */
  private void unpackRest(int from, int to, int room, BytesVector out) {
    int first = start(from);
    // Where the strings are short, a bound on their bytes is cheaper than a second start.
    long bound = lengths.max() <= STRIDE ? (to - from) * lengths.max() : text.length();
    long bytes = lengths.max() <= STRIDE || to == count ? bound : start(to) - first;
    int row = out.extend(to - from, (int) Math.min(bytes, text.length() - first) + room);
    int[] offsets = out.offsets();
    lengths.accumulate(from, to, offsets, row);
    text.unpack(first, first + offsets[row + to - from] - offsets[row], out.data(), offsets[row]);
  }

  @Override
  public void findSorted(BytesVector values, int[] rows, int from, int to, int[] found) {
    BytesVector rest = new BytesVector(count, text.length());
    unpackRest(0, count, 0, rest);
    new SortedSearch(rest, prefix).findAll(values, rows, from, to, found);
  }

  @Override
  public BytesVector select(int[] indexes, int selected) {
    if (marks == null && prefix.length == 0 && lengths.max() <= Long.BYTES && text.isNarrow()) {
      return selectShort(indexes, selected);
    }
    if (selected > count / COST_OF_ONE + 1) {
      return (BytesVector) unpack().select(indexes, selected);
    }
    BytesVector strings = new BytesVector(selected);
    for (int i = 0; i < selected; i++) {
      int from = start(indexes[i]);
      int length = (int) lengths.get(indexes[i]);
      appendWhole(strings, text.unpack(from, from + length), 0, length);
    }
    return strings;
  }

  /** Strings of one length, each copied as one word. */
  private BytesVector selectShort(int[] indexes, int selected) {
    int length = (int) lengths.max();
    byte[] data = new byte[selected * length + NarrowBytes.SLACK];
    int[] offsets = new int[selected + 1];
    for (int i = 0; i < selected; i++) {
      offsets[i + 1] = (i + 1) * length;
    }
    text.select(indexes, selected, length, data);
    return new BytesVector(data, offsets, selected);
  }

  @Override
  public int compare(int index, byte[] value) {
    int shared = Math.min(prefix.length, value.length);
    int order = Arrays.compareUnsigned(prefix, 0, prefix.length, value, 0, shared);
    if (order != 0) {
      return order;
    }
    int from = start(index);
    int length = (int) lengths.get(index);
    return Arrays.compareUnsigned(
        text.unpack(from, from + length), 0, length, value, shared, value.length);
  }

  @Override
  public KeysInFile inFile(long position) {
    return new KeysInFile.Plain(
        count,
        prefix,
        lengths.inFile(position),
        marks == null ? null : marks.inFile(position),
        text.inFile(position));
  }

  private int start(int index) {
    if (marks == null) {
      return index * (int) lengths.get(0);
    }
    long start = marks.get(index / STRIDE);
    for (int i = index - index % STRIDE; i < index; i++) {
      start += lengths.get(i);
    }
    return (int) start;
  }

  private void appendWhole(BytesVector strings, byte[] rest, int from, int length) {
    int at = strings.appendRoom(prefix.length + length);
    System.arraycopy(prefix, 0, strings.data(), at, prefix.length);
    System.arraycopy(rest, from, strings.data(), at + prefix.length, length);
  }
}
