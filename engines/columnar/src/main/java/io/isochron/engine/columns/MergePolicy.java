package io.isochron.engine.columns;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Chooses neighbours to merge, so that a row is rewritten once for each step up in size.
 *
 * @param patience from 1 to {@link #MOST_PATIENCE}, by which a copy's thresholds are multiplied. A
 *     large write adds a run to every copy, and they would otherwise all merge after the same one.
 */
public record MergePolicy(double patience) {
  private static final double MOST_PATIENCE = 1.75;
  private static final int TURNS = 7;

  /** With more than this many, some are merged even though they are few or differ in size. */
  static final int CROWD = 20;

  /** The fewest inputs that are worth a merge. */
  private static final int FAN_IN = 8;

  /** Bounds a merge's memory. */
  private static final int MOST_INPUTS = 16;

  /** What any input costs a merge, counted in rows. */
  private static final int OVERHEAD = 16;

  /** Merges of fewer rows than this cost too little to be worth spreading out. */
  private static final int SMALL_ROWS = 1 << 16;

  /** The policy of the nth copy that an engine opens. */
  static MergePolicy inTurn(int nth) {
    return new MergePolicy(1 + (MOST_PATIENCE - 1) * Math.floorMod(nth, TURNS) / (TURNS - 1));
  }

  /**
   * The neighbours whose merge removes the most inputs for its cost, among those that are free and
   * of like size; or none.
   */
  <T> List<T> choose(List<T> all, ToLongFunction<T> weight, Predicate<T> free) {
    List<T> chosen = cheapest(all, weight, free, FAN_IN, 1.5 / FAN_IN);
    if (chosen.stream().mapToLong(weight).sum() >= SMALL_ROWS) {
      chosen = cheapest(all, weight, free, (int) (patience * FAN_IN), 1.5 / FAN_IN);
    }
    if (chosen.isEmpty() && all.size() > CROWD) {
      // Each row still lands in a run twice the size, so none is rewritten again and again.
      chosen = cheapest(all, weight, free, 3, 0.5);
    }
    return chosen.isEmpty() && all.size() > CROWD ? cheapest(all, weight, free, 2, 1) : chosen;
  }

  private static <T> List<T> cheapest(
      List<T> all, ToLongFunction<T> weight, Predicate<T> free, int fewest, double largestShare) {
    List<T> best = List.of();
    double bestCost = Double.MAX_VALUE;
    for (int from = 0; from + fewest <= all.size(); from++) {
      long total = 0;
      long largest = 0;
      int end = Math.min(all.size(), from + MOST_INPUTS);
      for (int last = from; last < end && free.test(all.get(last)); last++) {
        long rows = weight.applyAsLong(all.get(last)) + OVERHEAD;
        total += rows;
        largest = Math.max(largest, rows);
        double cost = (double) total / (last - from);
        if (last - from + 1 >= fewest && largest <= largestShare * total && cost < bestCost) {
          best = all.subList(from, last + 1);
          bestCost = cost;
        }
      }
    }
    return best;
  }
}
