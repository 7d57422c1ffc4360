package io.isochron.core.packed;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.bytes.ByteSource;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Strings that repeat: a code for each row, and each distinct string once. */
final class DictionaryStrings implements PackedStrings {
  private final PackedLongs codes;
  private final int entryCount;
  private final PlainStrings entries;

  /** Made on first use. Threads may race to do so. */
  private volatile @Nullable BytesVector unpacked;

  DictionaryStrings(ByteSource in, int count) {
    codes = new PackedLongs(in, count);
    entryCount = (int) codes.max() + 1;
    entries = new PlainStrings(in, entryCount);
  }

  PackedLongs codes() {
    return codes;
  }

  void unpackEntries(BytesVector out) {
    entries.unpack(0, entryCount, out);
  }

  @Override
  public int longest() {
    return entries.longest();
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
    BytesVector strings =
        new BytesVector(count, Math.min(entries.longest(), NarrowBytes.SLACK) * count);
    decode(picked, count, strings);
    return strings.withCodes(picked, entryCount);
  }

  private void decode(int[] picked, int count, BytesVector out) {
    BytesVector distinct = unpacked;
    if (distinct == null) {
      distinct = entries.unpack();
      unpacked = distinct;
    }
    out.gather(distinct, picked, count, entries.longest());
  }
}
