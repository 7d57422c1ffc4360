package io.isochron.core.packed;

import io.isochron.core.batch.BytesVector;
import java.util.Arrays;

/**
 * Ascending keys that are numbers close together, as a bit for each number from the first to the
 * last. It does the job of {@link HashedKeys} with no hashing and no branch. One thread.
 */
public final class KeyBitmap {
  /** Past this many bits for each key, the bitmap would not stay in the processor's cache. */
  private static final int MOST_BITS_A_KEY = 512;

  private long[] bits = new long[0];

  /** For each word that has a bit set, the number of its first key. */
  private int[] firstKeys = new int[0];

  private long[] numbers = new long[0];
  private long least;
  private long greatest;

  /** Of every key; or 0 if the keys do not suit a bitmap. */
  private int length;

  /** Forgets the keys so far, and takes these, which are distinct. */
  public void reset(BytesVector ascending) {
    int count = ascending.size();
    length = 0;
    if (count == 0 || ascending.length(0) > Long.BYTES || !PlainStrings.areOfOneLength(ascending)) {
      return;
    }
    int shift = Long.SIZE - Byte.SIZE * ascending.length(0);
    least = ascending.prefix(0) ^ Long.MIN_VALUE;
    greatest = ascending.prefix(count - 1) ^ Long.MIN_VALUE;
    long span = greatest - least >>> shift;
    if (Long.compareUnsigned(span, (long) MOST_BITS_A_KEY * count) >= 0) {
      return;
    }
    length = ascending.length(0);
    int words = (int) (span / Long.SIZE) + 1;
    if (bits.length < words) {
      bits = new long[words + words / 4];
      firstKeys = new int[bits.length];
    }
    Arrays.fill(bits, 0, words, 0);
    NumberStrings.toNumbers(ascending, roomFor(count));
    for (int key = count - 1; key >= 0; key--) {
      long bit = numbers[key] - least >>> shift;
      bits[(int) (bit >>> 6)] |= 1L << bit;
      firstKeys[(int) (bit >>> 6)] = key;
    }
  }

  /** Whether {@link #findAll} can search a column. */
  public boolean suits(PackedVector column) {
    return length > 0 && column.numberLength() == length;
  }

  /** As {@link HashedKeys#findAll}, in a column whose rows ascend. */
  public int findAll(PackedVector column, int from, int to, int[] foundKeys, int[] foundRows) {
    long[] theirs = roomFor(to - from);
    column.numbers(from, to, theirs);
    int first = 0;
    int end = to - from;
    while (first < end && theirs[first] < least) {
      first++;
    }
    while (first < end && theirs[end - 1] > greatest) {
      end--;
    }
    int shift = Long.SIZE - Byte.SIZE * length;
    int found = 0;
    // No row follows that of the last key, so there is always room for one more.
    for (int i = first; i < end; i++) {
      long bit = theirs[i] - least >>> shift;
      foundRows[found] = i;
      found += (int) (bits[(int) (bit >>> 6)] >>> bit) & 1;
    }
    for (int i = 0; i < found; i++) {
      long bit = theirs[foundRows[i]] - least >>> shift;
      int word = (int) (bit >>> 6);
      foundKeys[i] = firstKeys[word] + Long.bitCount(bits[word] & (1L << bit) - 1);
      foundRows[i] += from;
    }
    return found;
  }

  private long[] roomFor(int count) {
    if (numbers.length < count) {
      numbers = new long[count + count / 8];
    }
    return numbers;
  }
}
