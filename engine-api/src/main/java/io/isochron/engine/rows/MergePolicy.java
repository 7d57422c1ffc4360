package io.isochron.engine.rows;

import java.util.List;

/**
 * Which runs to merge next. Sizes are counted in entries, which is what they cost a reader.
 *
 * @param width how many current runs of like size are merged at once
 * @param slack how many entries newer runs may hold for each one in the oldest, before all merge
 */
public record MergePolicy(int width, int slack) {
  private static final int HISTORY_WIDTH = 8;

  /** Files under this size are merged at once, so that a small table keeps few files open. */
  private static final int SMALL_BYTES = 64 << 10;

  /** Some neighbours among these current runs, or none. */
  List<Run> ofCurrent(List<Run> runs, long floor) {
    if (runs.size() < 2) {
      return List.of();
    }
    long oldest = runs.getFirst().footer().entries();
    List<Run> newer = runs.subList(1, runs.size());
    // Each entry at or below the floor may hide a version whose space is due back.
    long belowFloor = entries(newer.stream().filter(it -> it.footer().maxFrom() <= floor).toList());
    return entries(newer) >= slack * oldest || 4 * belowFloor >= oldest ? runs : tier(runs, width);
  }

  /** Some neighbours among these runs of history, or none. */
  static List<Run> alikeHistory(List<Run> runs) {
    return tier(runs, HISTORY_WIDTH);
  }

  /** A run of history that is largely below the floor, or none. */
  static List<Run> expiredHistory(List<Run> runs, long floor) {
    return runs.stream()
        .filter(run -> run.footer().meanTo() <= floor || run.footer().maxTo() <= floor)
        .limit(1)
        .toList();
  }

  /** The longest tail whose first run is no larger than the rest, so that each merge doubles it. */
  private static List<Run> tier(List<Run> runs, int width) {
    long rest = entries(runs);
    for (int first = 0; first + 2 <= runs.size(); first++) {
      List<Run> tail = runs.subList(first, runs.size());
      long entries = tail.getFirst().footer().entries();
      rest -= entries;
      if (tail.size() >= width && entries <= rest
          || tail.stream().allMatch(run -> run.footer().bytes() < SMALL_BYTES)) {
        return tail;
      }
    }
    return List.of();
  }

  private static long entries(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.footer().entries()).sum();
  }
}
