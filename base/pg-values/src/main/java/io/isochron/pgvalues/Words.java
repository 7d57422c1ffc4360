package io.isochron.pgvalues;

/**
 * Tests on the eight bytes of a little-endian word at once. A test's result has the high bit set in
 * each byte that passes, and no other bit.
 */
final class Words {
  static final long HIGH_BITS = 0x8080808080808080L;
  private static final long LOW_BITS = ~HIGH_BITS;

  private Words() {}

  static long repeat(int value) {
    return (value & 0xFF) * 0x0101010101010101L;
  }

  /** The bytes that equal those of {@code pattern}. */
  static long equal(long word, long pattern) {
    long difference = word ^ pattern;
    return ~((difference & LOW_BITS) + LOW_BITS | difference) & HIGH_BITS;
  }

  /** The bytes from 0 up to, and not including, {@code limit}, which is at most 128. */
  static long below(long word, int limit) {
    return ~((word & LOW_BITS) + repeat(0x80 - limit) | word) & HIGH_BITS;
  }

  /** The bytes that are zero or above 127. */
  static long notAscii(long word) {
    return (~((word & LOW_BITS) + LOW_BITS) | word) & HIGH_BITS;
  }

  /** A test's result as eight adjacent bits, the first byte's lowest. */
  static long pack(long result) {
    return result * 0x0002040810204081L >>> 56;
  }

  /** The bytes that are 10 or more. */
  static long notDigits(long digits) {
    return ((digits & LOW_BITS) + repeat(0x80 - 10) | digits) & HIGH_BITS;
  }

  /**
   * The value of eight hexadecimal characters, the first in the lowest byte; negative if they are
   * not.
   */
  static long eightHexDigits(long word) {
    long letters = below((word | repeat(0x20)) ^ repeat(0x60), 7) & ~below(word & repeat(7), 1);
    long digits = (word & repeat(0x0F)) + (letters >>> 7) * 9;
    long value = Long.compress(Long.reverseBytes(digits), repeat(0x0F));
    return (notDigits(word ^ repeat('0')) & ~letters) == 0 ? value : -1;
  }

  /** The value of eight bytes of 0 to 9, the first in the lowest, or -1 if any is larger. */
  static long eightDigits(long digits) {
    if (notDigits(digits) != 0) {
      return -1;
    }
    long pairs = digits * (10 << 8 | 1) >>> 8 & 0x00FF00FF00FF00FFL;
    long fours = pairs * (100 << 16 | 1) >>> 16 & 0x0000FFFF0000FFFFL;
    return fours * (10_000L << 32 | 1) >>> 32;
  }
}
