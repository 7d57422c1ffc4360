package io.isochron.engine.rows;

import io.isochron.core.bytes.Hash;
import java.util.List;
import java.util.function.Predicate;

/**
 * Which runs to merge next. Sizes are counted in entries, which is what they cost a reader.
 *
 * <p>The shards of a table grow alike, so each copy raises both limits by a share of its own, and
 * their merges fall on different deltas.
 *
 * @param width how many current runs of like size are merged at once, or up to half as many more
 * @param leastGarbage all runs merge once a share of their entries is of no current row, which for
 *     each copy lies between this and the most
 */
public record MergePolicy(int width, double leastGarbage, double mostGarbage) {
  private static final int HISTORY_WIDTH = 8;

  /** Runs under this size are merged at once, so that a small table keeps few files open. */
  private static final int SMALL_BYTES = 32 << 10;

  /** Some neighbours among these current runs, or none. */
  public List<Run> ofCurrent(List<Run> runs, long floor) {
    return ofCurrent(runs, floor, _ -> true);
  }

  /** The same among merges that fit. If the one that is due does not, newer runs still merge. */
  public List<Run> ofCurrent(List<Run> runs, long floor, Predicate<List<Run>> fits) {
    if (runs.size() < 2) {
      return List.of();
    }
    Footer oldest = runs.getFirst().footer();
    double lateness = (Hash.of(oldest.lastKey()) & 0xFFFF) / 65_536.0;
    // Each entry at or below the floor may hide a version whose space is due back.
    long belowFloor =
        entries(runs.stream().skip(1).filter(it -> it.footer().maxFrom() <= floor).toList());
    double allowed = leastGarbage + (mostGarbage - leastGarbage) * lateness;
    boolean allAreDue =
        4 * belowFloor >= oldest.entries() || currentRows(runs) <= (1 - allowed) * entries(runs);
    int ownWidth = (int) (width * (1 + lateness / 2));
    List<Run> chosen = allAreDue ? runs : tier(runs, ownWidth, SMALL_BYTES);
    while (!chosen.isEmpty() && !fits.test(chosen)) {
      chosen = tier(chosen.subList(1, chosen.size()), ownWidth, SMALL_BYTES);
    }
    return chosen;
  }

  /** About how many rows a merge of all a copy's current runs keeps. It leaves out short runs. */
  public static double currentRows(List<Run> runs) {
    return KeySample.currentRows(runs);
  }

  /** Some neighbours among these runs of history, or none. */
  static List<Run> alikeHistory(List<Run> runs) {
    return tier(runs, HISTORY_WIDTH, SMALL_BYTES);
  }

  /** A run of history that is largely below the floor, or none. */
  static List<Run> expiredHistory(List<Run> runs, long floor) {
    return runs.stream()
        .filter(run -> run.footer().meanTo() <= floor || run.footer().maxTo() <= floor)
        .limit(1)
        .toList();
  }

  /**
   * The longest tail whose first run is no larger than the rest, so that each merge doubles it; or
   * whose runs are all under some size.
   */
  static List<Run> tier(List<Run> runs, int width, int smallBytes) {
    int firstSmall = runs.size();
    while (firstSmall > 0 && runs.get(firstSmall - 1).footer().bytes() < smallBytes) {
      firstSmall--;
    }
    long rest = entries(runs);
    for (int first = 0; first + 2 <= runs.size(); first++) {
      long entries = runs.get(first).footer().entries();
      rest -= entries;
      if (runs.size() - first >= width && entries <= rest || first >= firstSmall) {
        return runs.subList(first, runs.size());
      }
    }
    return List.of();
  }

  static long entries(List<Run> runs) {
    long entries = 0;
    for (Run run : runs) {
      entries += run.footer().entries();
    }
    return entries;
  }
}
