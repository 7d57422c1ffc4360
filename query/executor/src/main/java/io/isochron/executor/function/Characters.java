package io.isochron.executor.function;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;

/** Counts and finds characters in valid UTF-8, without decoding it. */
final class Characters {
  private Characters() {}

  static int count(byte[] data, int from, int to) {
    int count = 0;
    for (int at = from; at < to; at++) {
      count += continues(data[at]) ? 0 : 1;
    }
    return count;
  }

  /** The position {@code count} characters after {@code from}, or {@code to} if that is sooner. */
  static int skip(byte[] data, int from, int to, long count) {
    int at = from;
    for (long left = count; left > 0 && at < to; left--) {
      do {
        at++;
      } while (at < to && continues(data[at]));
    }
    return at;
  }

  /**
   * Appends a value's characters {@code from} up to {@code to}, counted from 0, as far as it has
   * them.
   */
  static void appendRange(BytesVector strings, int row, long from, long to, Vector out) {
    byte[] data = strings.data();
    int start = skip(data, strings.start(row), strings.end(row), from);
    int end = skip(data, start, strings.end(row), to - Math.max(from, 0));
    ((BytesVector) out).append(data, start, end - start);
  }

  private static boolean continues(byte next) {
    return (next & 0xC0) == 0x80;
  }
}
