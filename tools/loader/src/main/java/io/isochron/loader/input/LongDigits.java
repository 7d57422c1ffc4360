package io.isochron.loader.input;

import static io.isochron.loader.input.RoundedNumbers.KEPT_DIGITS;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/**
 * Searches bytes for what may be one of the {@link RoundedNumbers}, eight at a time and with no
 * regard for cells. It misses none, and a false find costs only a closer look.
 */
final class LongDigits {
  private static final long HIGH_HALVES = 0xF0F0F0F0F0F0F0F0L;
  private static final long DIGITS = 0x3030303030303030L;

  private final long[] words = new long[512];

  /** How many digits the bytes so far end in. */
  private int trailing;

  /** Takes the next bytes, without moving their position. */
  boolean areIn(ByteBuffer given) {
    ByteBuffer bytes = given.slice().order(ByteOrder.LITTLE_ENDIAN);
    int leading = end(bytes, 0);
    if (trailing + leading > KEPT_DIGITS) {
      return true;
    }
    trailing =
        leading == bytes.limit() ? trailing + leading : bytes.limit() - start(bytes, bytes.limit());
    LongBuffer all = bytes.asLongBuffer();
    while (all.hasRemaining()) {
      int first = all.position();
      int count = Math.min(words.length, all.remaining());
      all.get(words, 0, count);
      for (int i = next(0, count); i < count; i = next(i + 1, count)) {
        if (looksRounded(bytes, (first + i) * Long.BYTES)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Sixteen digits fill a word, and half of one beside it. */
  private int next(int from, int count) {
    long[] all = words;
    for (int i = from; i < count; i++) {
      if ((all[i] & HIGH_HALVES) == DIGITS
          && (i == 0
              || i == count - 1
              || ((all[i - 1] & HIGH_HALVES) ^ DIGITS) >>> Integer.SIZE == 0
              || (int) ((all[i + 1] & HIGH_HALVES) ^ DIGITS) == 0)) {
        return i;
      }
    }
    return count;
  }

  private static boolean looksRounded(ByteBuffer bytes, int at) {
    int start = start(bytes, at);
    int end = end(bytes, at);
    if (end - start <= KEPT_DIGITS || bytes.get(end - 1) != '0') {
      return false;
    }
    int before = start > 0 && bytes.get(start - 1) == '-' ? start - 2 : start - 1;
    return (before < 0 || !Character.isLetterOrDigit(bytes.get(before)))
        && (end == bytes.limit() || !Character.isLetter(bytes.get(end)));
  }

  private static int start(ByteBuffer bytes, int from) {
    int at = from;
    while (at > 0 && isDigit(bytes.get(at - 1))) {
      at--;
    }
    return at;
  }

  private static int end(ByteBuffer bytes, int from) {
    int at = from;
    while (at < bytes.limit() && isDigit(bytes.get(at))) {
      at++;
    }
    return at;
  }

  private static boolean isDigit(byte next) {
    return next >= '0' && next <= '9';
  }
}
