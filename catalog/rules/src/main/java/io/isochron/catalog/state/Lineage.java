package io.isochron.catalog.state;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePVector;

/**
 * Who made which of a state's deltas. A recovery uses the numbers of lost deltas again, and may
 * keep a delta whose number went to another, so a number alone does not say which write is meant.
 *
 * <p>A term has one leader, who never changes its own log. So two states have the same deltas for
 * as long as they have the same stretches.
 *
 * @param stretches oldest first; of format 1's time, only the recoveries
 */
public record Lineage(List<Stretch> stretches) {
  public static final Lineage NONE = new Lineage(List.of());

  /**
   * The entries of one term, or the one entry of a recovery.
   *
   * @param index that of its first entry. A recovery's is drawn at random, and so identifies it.
   * @param stampedAt that entry's stamp
   * @param afterIndex that of the state before it
   * @param afterDelta the last delta of that state
   */
  public record Stretch(
      long term,
      long index,
      Instant stampedAt,
      long afterIndex,
      long afterDelta,
      boolean recovery) {}

  /** From the last delta that each recovery kept, which is all that format 1 stored. */
  public static Lineage ofFormat1(List<Long> recoveries) {
    return new Lineage(
        IntStream.range(0, recoveries.size())
            .mapToObj(nth -> new Stretch(0, nth, Instant.EPOCH, 0, recoveries.get(nth), true))
            .toList());
  }

  /** The term of the latest stretch, or 0. */
  public long term() {
    return stretches.isEmpty() ? 0 : stretches.getLast().term();
  }

  public Lineage plus(Stretch next) {
    return new Lineage(TreePVector.from(stretches).plus(next));
  }

  /** What identifies each recovery. */
  public Set<Long> recoveries() {
    return stretches.stream()
        .filter(Stretch::recovery)
        .map(Stretch::index)
        .collect(Collectors.toSet());
  }

  /** A positive number that stays the same from one recovery to the next, and only so long. */
  public long era() {
    return 1
        + stretches.reversed().stream()
            .filter(Stretch::recovery)
            .mapToLong(it -> it.index() + 1)
            .findFirst()
            .orElse(0);
  }

  /**
   * The stretch with which this goes its own way, or null if the other has all of its stretches.
   */
  public @Nullable Stretch firstNotIn(Lineage other) {
    for (int nth = 0; nth < stretches.size(); nth++) {
      if (nth >= other.stretches.size() || !stretches.get(nth).equals(other.stretches.get(nth))) {
        return stretches.get(nth);
      }
    }
    return null;
  }

  /** Up to this number, a delta that both have is the same. The greatest, if they never part. */
  public long lastSharedDelta(Lineage other) {
    return Math.min(before(firstNotIn(other)), before(other.firstNotIn(this)));
  }

  private static long before(@Nullable Stretch stretch) {
    return stretch == null ? Long.MAX_VALUE : stretch.afterDelta();
  }
}
