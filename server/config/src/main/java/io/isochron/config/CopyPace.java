package io.isochron.config;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * When and how fast copies are made on other nodes. Each number is 0 for its default.
 *
 * @param moveMbPerSecond how fast one node is given copies that only move
 * @param healMbPerSecond the same for copies that are missing
 * @param healAfterMinSeconds the least time for which a silent node is waited for
 * @param healAfterMaxSeconds the most
 */
public record CopyPace(
    long moveMbPerSecond,
    long healMbPerSecond,
    long healAfterMinSeconds,
    long healAfterMaxSeconds) {
  public static final CopyPace DEFAULT = new CopyPace(0, 0, 0, 0);

  private static final String MOVE_RATE = "move_mb_per_second";
  private static final String HEAL_RATE = "heal_mb_per_second";
  private static final String EARLIEST = "heal_after_min_seconds";
  private static final String LATEST = "heal_after_max_seconds";
  private static final long A_YEAR = 365 * 86_400;

  static CopyPace read(Section keys) {
    CopyPace pace =
        new CopyPace(
            keys.number(MOVE_RATE, 1, 1_000_000),
            keys.number(HEAL_RATE, 1, 1_000_000),
            keys.number(EARLIEST, 1, A_YEAR),
            keys.number(LATEST, 1, A_YEAR));
    if (pace.healAfterMaxSeconds != 0 && pace.healAfterMaxSeconds < pace.healAfterMinSeconds) {
      throw keys.error(LATEST, "must not be less than " + EARLIEST);
    }
    return pace;
  }

  Map<String, Long> keys() {
    Map<String, Long> keys = new LinkedHashMap<>();
    keys.put(MOVE_RATE, moveMbPerSecond);
    keys.put(HEAL_RATE, healMbPerSecond);
    keys.put(EARLIEST, healAfterMinSeconds);
    keys.put(LATEST, healAfterMaxSeconds);
    keys.values().removeIf(value -> value == 0);
    return keys;
  }
}
