package io.isochron.engine.memory;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Since;
import io.isochron.engine.rows.BlockIndex;
import java.util.Arrays;
import java.util.List;

/**
 * Which of a run's hash indexes has a key.
 *
 * @param minFrom the first delta of any of its entries
 * @param ranges the first key of each index
 * @param prefixes the {@link #prefix} of each of those keys
 * @param hasFirstColumns whether the indexes also find each value of the key's first column
 */
record RunIndex(
    long minFrom,
    BlockIndex ranges,
    long[] prefixes,
    List<HashIndex> indexes,
    @Since(4) boolean hasFirstColumns) {
  static RunIndex of(
      long minFrom, BlockIndex ranges, List<HashIndex> indexes, boolean hasFirstColumns) {
    long[] prefixes = new long[indexes.size()];
    Arrays.setAll(prefixes, i -> prefix(ranges.key(i)));
    return new RunIndex(minFrom, ranges, prefixes, List.copyOf(indexes), hasFirstColumns);
  }

  /** A key's first 63 bits, so that the sign of a difference compares two. */
  static long prefix(byte[] key) {
    return Bytes.prefix(key, 0, key.length) >>> 1;
  }

  /** The index that has a key's last entry at or before a delta, if any has. */
  HashIndex indexOf(byte[] key, long prefix, long delta) {
    return indexes.get(numberOf(key, prefix, delta));
  }

  int numberOf(byte[] key, long prefix, long delta) {
    int found = 0;
    for (int left = prefixes.length; left > 1; left -= left / 2) {
      found += left / 2 & ~(int) (prefix - prefixes[found + left / 2] >> 63);
    }
    boolean sure = found == 0 || prefixes[found] != prefix;
    return sure ? found : Math.max(0, ranges.floor(key, delta));
  }

  RunIndex withoutFrames() {
    return of(
        minFrom, ranges, indexes.stream().map(HashIndex::withoutFrames).toList(), hasFirstColumns);
  }
}
