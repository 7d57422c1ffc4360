package io.isochron.core.bytes;

/** A Bloom filter of the hashes of one shard's keys, with all of a key's bits in one word. */
public final class BloomFilter {
  private BloomFilter() {}

  public static void add(byte[] filter, long hash) {
    int at = wordAt(filter.length, hash);
    Bytes.setLong(filter, at, Bytes.getLong(filter, at) | bits(hash));
  }

  public static boolean mayHold(byte[] filter, long hash) {
    return mayHold(Bytes.getLong(filter, wordAt(filter.length, hash)), hash);
  }

  /** The same, given the little-endian word at {@link #wordAt}. */
  public static boolean mayHold(long word, long hash) {
    return (~word & bits(hash)) == 0;
  }

  /** The byte at which a hash's word begins. */
  public static int wordAt(int filterBytes, long hash) {
    return Long.BYTES * (int) ((hash & 0xFFF_FFFF) * (filterBytes / Long.BYTES) >>> 28);
  }

  /** Leaves out the top six bits of the hash, which all keys of a shard share. */
  private static long bits(long hash) {
    return 1L << (hash >>> 28)
        | 1L << (hash >>> 34)
        | 1L << (hash >>> 40)
        | 1L << (hash >>> 46)
        | 1L << (hash >>> 52);
  }
}
