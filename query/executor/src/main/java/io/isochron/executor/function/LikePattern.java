package io.isochron.executor.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.SqlState;
import java.util.stream.IntStream;

/** A LIKE pattern, matched against UTF-8 bytes. It backtracks only to the last {@code %}. */
final class LikePattern {
  private static final int ANY_ONE = 0x100;
  private static final int ANY_RUN = 0x101;

  /** Bytes to match, and wildcards. */
  private final int[] steps;

  /** The escape is one character, or empty for none. */
  LikePattern(String pattern, String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw SqlState.INVALID_ESCAPE.error(
          "invalid escape string; it must be empty or one character");
    }
    IntStream.Builder parsed = IntStream.builder();
    boolean escaped = false;
    for (int character : pattern.codePoints().toArray()) {
      if (!escaped && escape.indexOf(character) == 0) {
        escaped = true;
      } else if (!escaped && (character == '_' || character == '%')) {
        parsed.add(character == '_' ? ANY_ONE : ANY_RUN);
      } else {
        for (byte next : Character.toString(character).getBytes(UTF_8)) {
          parsed.add(next);
        }
        escaped = false;
      }
    }
    if (escaped) {
      throw SqlState.INVALID_ESCAPE.error("LIKE pattern must not end with escape character");
    }
    steps = parsed.build().toArray();
  }

  private LikePattern(int[] steps) {
    this.steps = steps;
  }

  LikePattern toLowerCase() {
    return new LikePattern(
        IntStream.of(steps).map(step -> step >= 'A' && step <= 'Z' ? step | 0x20 : step).toArray());
  }

  boolean matches(byte[] data, int from, int to, Allowance allowance) {
    int step = 0;
    int afterRun = -1;
    int runEnd = from;
    for (int at = from; at < to; ) {
      int wanted = step < steps.length ? steps[step] : Integer.MIN_VALUE;
      if (wanted == data[at]) {
        at++;
        step++;
      } else if (wanted == ANY_ONE) {
        at = Characters.skip(data, at, to, 1);
        step++;
      } else if (wanted == ANY_RUN) {
        afterRun = ++step;
        runEnd = at;
        if (step == steps.length) {
          return true;
        }
      } else if (afterRun >= 0) {
        allowance.spend(step - afterRun + 1L);
        runEnd = nextTry(steps[afterRun], data, runEnd, to);
        at = runEnd;
        step = afterRun;
      } else {
        return false;
      }
    }
    while (step < steps.length && steps[step] == ANY_RUN) {
      step++;
    }
    return step == steps.length;
  }

  /**
   * Where a run may end next, given the step after it. A character's first byte is no other's later
   * one.
   */
  private static int nextTry(int wanted, byte[] data, int runEnd, int to) {
    if (wanted == ANY_ONE) {
      return Characters.skip(data, runEnd, to, 1);
    }
    int at = runEnd + 1;
    while (at < to && data[at] != wanted) {
      at++;
    }
    return at;
  }
}
