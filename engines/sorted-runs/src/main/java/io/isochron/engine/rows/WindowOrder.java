package io.isochron.engine.rows;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeySort;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;
import java.util.List;

/**
 * Puts the entries of a window in order of key and then delta. The keys of a window lie close
 * together, so two or three passes of a radix sort over the first bits in which they differ tell
 * nearly all apart, with no branch to mispredict.
 */
final class WindowOrder {
  private static final int MOST_DIGIT_BITS = 11;

  /** The entries' numbers, in order. */
  int[] entries = {};

  /** The places in that order, ascending, whose entry has the same key as the next. */
  int[] ties = {};

  int tieCount;

  private long[] ranks = {};
  private long[] spare = {};
  private int[] counts = {};

  /** Whether keys of equal rank are equal. */
  private boolean exact;

  /** Takes entries to be in order already, with no key twice. */
  void keep(int size) {
    reserve(size);
    for (int i = 0; i < size; i++) {
      entries[i] = i;
    }
    tieCount = 0;
  }

  void sort(BytesVector keys, long[] deltas, List<RunMerge.Part> parts) {
    int size = keys.size();
    reserve(size);
    int digitBits = Math.min(MOST_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(size));
    int bits = rank(keys, sharedBytes(keys, parts), digitBits);
    for (int shift = 0; shift < bits && parts.size() > 1; shift += digitBits) {
      long[] sorted = spare;
      radixPass(ranks, sorted, size, Integer.SIZE + shift, digitBits);
      spare = ranks;
      ranks = sorted;
    }
    int count = 0;
    for (int i = 0; i < size - 1; i++) {
      entries[i] = (int) ranks[i];
      ties[count] = i;
      count += (int) (((ranks[i] ^ ranks[i + 1]) >>> Integer.SIZE) - 1 >>> 63);
    }
    entries[size - 1] = (int) ranks[size - 1];
    tieCount = count;
    if (!exact) {
      sortTiesByKey(keys);
    }
    sortTiesByDelta(deltas);
  }

  private void reserve(int size) {
    if (entries.length < size) {
      int capacity = Bytes.grown(entries.length, size);
      entries = new int[capacity];
      ties = new int[capacity];
      ranks = new long[capacity];
      spare = new long[capacity];
    }
  }

  /** Each part is in order, so what the ends of all parts share is shared by all keys. */
  private static int sharedBytes(BytesVector keys, List<RunMerge.Part> parts) {
    int shared = keys.length(0);
    for (RunMerge.Part part : parts) {
      shared = sharedBytes(keys, part.first(), sharedBytes(keys, part.end() - 1, shared));
    }
    return shared;
  }

  private static int sharedBytes(BytesVector keys, int row, int most) {
    byte[] data = keys.data();
    int found = Arrays.mismatch(data, 0, most, data, keys.start(row), keys.end(row));
    return found < 0 ? most : found;
  }

  /**
   * Gives each entry a rank above its number, and returns the ranks' width. A rank is the bits in
   * which the keys differ, word after word: three digits of them if those are all, or else two.
   */
  private int rank(BytesVector keys, int shared, int digitBits) {
    int size = keys.size();
    int[] offsets = keys.offsets();
    int longest = 0;
    for (int i = 0; i < size; i++) {
      longest = Math.max(longest, offsets[i + 1] - offsets[i]);
    }
    int most = Math.min(Integer.SIZE, 3 * digitBits);
    long[] sums = ranks;
    long[] words = spare;
    Arrays.fill(sums, 0, size, 0);
    int bits = 0;
    int dropped = 0;
    exact = offsets[size] - offsets[0] == (long) longest * size;
    for (int depth = shared; depth < longest && dropped == 0; depth += Long.BYTES) {
      readWords(keys, depth, words);
      int width = KeySort.narrow(words, 0, size, bits == 0 ? 2 * digitBits : 0);
      dropped = bits + width <= most ? 0 : Math.min(width, bits + width - 2 * digitBits);
      int kept = width - dropped;
      for (int i = 0; kept > 0 && i < size; i++) {
        sums[i] = sums[i] << kept | words[i] >>> dropped;
      }
      bits += kept;
      exact &= dropped == 0;
    }
    for (int i = 0; i < size; i++) {
      sums[i] = sums[i] << Integer.SIZE | i;
    }
    return bits;
  }

  private static void readWords(BytesVector keys, int depth, long[] words) {
    byte[] data = keys.data();
    int[] offsets = keys.offsets();
    for (int i = 0, size = keys.size(); i < size; i++) {
      words[i] = Bytes.prefix(data, offsets[i] + depth, offsets[i + 1]) ^ Long.MIN_VALUE;
    }
  }

  private void radixPass(long[] in, long[] out, int size, int shift, int bits) {
    int mask = (1 << bits) - 1;
    if (counts.length <= mask) {
      counts = new int[mask + 1];
    }
    int[] places = counts;
    Arrays.fill(places, 0, mask + 1, 0);
    for (int i = 0; i < size; i++) {
      places[(int) (in[i] >>> shift) & mask]++;
    }
    for (int digit = 0, sum = 0; digit <= mask; digit++) {
      int count = places[digit];
      places[digit] = sum;
      sum += count;
    }
    for (int i = 0; i < size; i++) {
      out[places[(int) (in[i] >>> shift) & mask]++] = in[i];
    }
  }

  /** Orders the entries whose ranks tie, and keeps only the ties between equal keys. */
  private void sortTiesByKey(BytesVector keys) {
    int kept = 0;
    for (int from = 0, to; from < tieCount; from = to) {
      to = endOfTies(from);
      int first = ties[from];
      int last = ties[to - 1] + 1;
      int keptBefore = kept;
      for (int place = first; place < last; place++) {
        int order = keys.compare(entries[place], keys, entries[place + 1]);
        if (order > 0) {
          KeySort.sort(keys, entries, first, last + 1);
          kept = keptBefore;
          place = first - 1;
        } else if (order == 0) {
          ties[kept++] = place;
        }
      }
    }
    tieCount = kept;
  }

  /** Current runs are given in order of delta, so only history comes here out of order. */
  private void sortTiesByDelta(long[] deltas) {
    long disorder = 0;
    for (int i = 0; i < tieCount; i++) {
      disorder |= deltas[entries[ties[i] + 1]] - deltas[entries[ties[i]]];
    }
    for (int from = 0, to; disorder < 0 && from < tieCount; from = to) {
      to = endOfTies(from);
      sortByDelta(deltas, ties[from], ties[to - 1] + 2);
    }
  }

  /** Shell's sort, which needs no room and copes with a key of thousands of versions. */
  private void sortByDelta(long[] deltas, int from, int to) {
    for (int gap = (to - from) / 3 + 1, before = 0; before != 1; before = gap, gap = gap / 3 + 1) {
      for (int i = from + gap; i < to; i++) {
        int entry = entries[i];
        int place = i;
        for (; place - gap >= from && deltas[entries[place - gap]] > deltas[entry]; place -= gap) {
          entries[place] = entries[place - gap];
        }
        entries[place] = entry;
      }
    }
  }

  /** The first tie that does not follow on from this one. */
  private int endOfTies(int from) {
    int to = from + 1;
    while (to < tieCount && ties[to] == ties[to - 1] + 1) {
      to++;
    }
    return to;
  }
}
