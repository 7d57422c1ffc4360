package io.isochron.executor.value;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Reads a string of up to fifteen bytes as two longs, with no branch on its length. */
public final class ShortStrings {
  public static final int MAX_LENGTH = 15;

  /** Where the second word holds the length. */
  public static final int LENGTH_SHIFT = 56;

  /** For each length, the bits that a string fills. */
  private static final long[] LOW_MASKS = masks(0);

  private static final long[] HIGH_MASKS = masks(Long.BYTES);

  private ShortStrings() {}

  private static long[] masks(int skipped) {
    return IntStream.rangeClosed(0, MAX_LENGTH)
        .map(length -> Math.clamp((long) length - skipped, 0, Long.BYTES))
        .mapToLong(bytes -> bytes == Long.BYTES ? -1 : (1L << Byte.SIZE * bytes) - 1)
        .toArray();
  }

  /** The vector's data, with room to read two words from the start of any value. */
  public static byte[] readable(BytesVector strings) {
    int needed = strings.offsets()[Math.max(strings.size() - 1, 0)] + 2 * Long.BYTES;
    return needed <= strings.data().length ? strings.data() : Arrays.copyOf(strings.data(), needed);
  }

  public static long low(byte[] data, int start, int length) {
    return Bytes.getLong(data, start) & LOW_MASKS[length & MAX_LENGTH];
  }

  /** For a longer string, a word that no short one has. */
  public static long high(byte[] data, int start, int length) {
    return Bytes.getLong(data, start + Long.BYTES) & HIGH_MASKS[length & MAX_LENGTH]
        | (long) Math.min(length, MAX_LENGTH + 1) << LENGTH_SHIFT;
  }
}
