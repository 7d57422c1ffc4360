package io.isochron.core.packed;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Strings that repeat: a code for each row, and each distinct string once. */
final class DictionaryStrings implements PackedStrings {
  /** Entries up to this long are copied as two words. */
  private static final int SHORT = 2 * Long.BYTES;

  private record Entries(BytesVector strings, int longest) {
    static Entries of(BytesVector strings) {
      return new Entries(
          strings, IntStream.range(0, strings.size()).map(strings::length).max().orElse(0));
    }
  }

  private final PackedLongs codes;
  private final int entryCount;
  private final PlainStrings entries;

  /** Made on first use. Threads may race to do so, since its fields are final. */
  private @Nullable Entries unpacked;

  DictionaryStrings(ByteSource in, int count) {
    codes = new PackedLongs(in, count);
    entryCount = (int) codes.max() + 1;
    entries = new PlainStrings(in, entryCount);
  }

  @Override
  public void unpack(int from, int to, BytesVector out) {
    int[] picked = new int[to - from];
    Arrays.setAll(picked, i -> (int) codes.get(from + i));
    decode(picked, picked.length, out);
  }

  @Override
  public BytesVector unpack() {
    return decode(codes.unpackInts(), codes.count());
  }

  @Override
  public BytesVector select(int[] indexes, int selected) {
    int[] picked = codes.selectInts(indexes, selected);
    return selected < entryCount ? entries.select(picked, selected) : decode(picked, selected);
  }

  @Override
  public BytesVector extremes() {
    return entries.unpack();
  }

  private BytesVector decode(int[] picked, int count) {
    BytesVector strings = new BytesVector(count, 0);
    decode(picked, count, strings);
    return strings.withCodes(picked, entryCount);
  }

  private void decode(int[] picked, int count, BytesVector out) {
    Entries distinct = unpacked;
    if (distinct == null) {
      distinct = Entries.of(entries.unpack());
      unpacked = distinct;
    }
    if (distinct.longest > SHORT) {
      out.appendRows(distinct.strings, picked, 0, count);
      return;
    }
    byte[] source = distinct.strings.data();
    int[] starts = distinct.strings.offsets();
    int row = out.extend(count, distinct.longest * count);
    byte[] data = out.data();
    int[] offsets = out.offsets();
    for (int i = 0, at = offsets[row]; i < count; i++) {
      int code = picked[i];
      int from = starts[code];
      Bytes.setLong(data, at, Bytes.getLong(source, from));
      Bytes.setLong(data, at + Long.BYTES, Bytes.getLong(source, from + Long.BYTES));
      at += starts[code + 1] - from;
      offsets[++row] = at;
    }
  }
}
