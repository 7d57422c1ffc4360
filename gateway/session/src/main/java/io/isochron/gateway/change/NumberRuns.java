package io.isochron.gateway.change;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of numbers that takes little room while they come a sequence's step apart. */
final class NumberRuns {
  private static final int RUN_BYTES = 88;

  private final long step;

  /** For each remainder by the step, the first and the last quotient of each run. */
  private final Map<Long, NavigableMap<Long, Long>> runs = new HashMap<>();

  NumberRuns(long increment) {
    step = Math.max(1, Math.abs(increment));
  }

  long byteSize() {
    return RUN_BYTES * runs.values().stream().mapToLong(Map::size).sum();
  }

  /** Returns whether the number is new. */
  boolean add(long number) {
    NavigableMap<Long, Long> own =
        runs.computeIfAbsent(Math.floorMod(number, step), _ -> new TreeMap<>());
    long place = Math.floorDiv(number, step);
    Map.Entry<Long, Long> below = own.floorEntry(place);
    if (below != null && below.getValue() >= place) {
      return false;
    }
    Long lastAbove = place == Long.MAX_VALUE ? null : own.remove(place + 1);
    own.put(
        below != null && below.getValue() == place - 1 ? below.getKey() : place,
        lastAbove == null ? place : lastAbove);
    return true;
  }
}
