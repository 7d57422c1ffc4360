package io.isochron.core.bytes;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** XXH3, 64 bits, seed 0. Shards and stored digests depend on it, so it can never change. */
public final class Hash {
  private static final Hasher64 XXH3 = Hashing.xxh3_64();

  private static final int BULK_BYTES = 4096;

  private Hash() {}

  public static long of(byte[] bytes) {
    return XXH3.hashBytesToLong(bytes);
  }

  /**
   * As {@link #of(byte[])}, by code of its own. The compiler throws that of the other away when
   * keys of a new length first come, and a write's megabytes would then be hashed many times
   * slower.
   */
  public static long ofBulk(byte[] bytes) {
    return bytes.length < BULK_BYTES ? of(bytes) : XXH3.hashStream().putBytes(bytes).getAsLong();
  }

  public static long of(byte[] bytes, int from, int length) {
    // The commonest key gets the same hash by a shorter way.
    return length == Long.BYTES
        ? XXH3.hashLongToLong(Bytes.getLong(bytes, from))
        : XXH3.hashBytesToLong(bytes, from, length);
  }

  /** The hash of a word's eight bytes, little-endian. */
  public static long ofWord(long word) {
    return XXH3.hashLongToLong(word);
  }

  public static long of(long first, long second, long third) {
    return XXH3.hashLongLongLongToLong(first, second, third);
  }
}
