package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePVector;

/**
 * Who made which of a state's deltas. A log may end in deltas that never committed, and whose
 * numbers a later leader gave to other writes, so there a number alone does not say which is meant.
 *
 * <p>A term has one leader, who never changes its own log. So two states have the same deltas for
 * as long as they have the same stretches.
 *
 * @param stretches oldest first; of format 1's time, only the recoveries
 * @param gaps the numbers that recoveries have skipped; those of formats 1 and 2 skipped none
 * @param forgotten the stretches that are left out; at most one run between two recoveries
 */
public record Lineage(
    List<Stretch> stretches, @Since(3) DeltaGaps gaps, @Since(4) List<Forgotten> forgotten) {
  public static final Lineage NONE = new Lineage(List.of());

  /** One that has skipped no number. */
  public Lineage(List<Stretch> stretches) {
    this(stretches, DeltaGaps.NONE, List.of());
  }

  /** The stretches from one index on, before the one that begins at another. None is a recovery. */
  public record Forgotten(long from, long before) {
    boolean covers(Stretch stretch) {
      return !stretch.recovery && from <= stretch.index && stretch.index < before;
    }
  }

  /**
   * The entries of one term, or the one entry of a recovery. A commit that a verdict on the second
   * zone refuses begins another in the same term.
   *
   * @param index that of its first entry. A recovery's is drawn at random, and so identifies it.
   * @param stampedAt that entry's stamp, or if no clock gave that, when the clocks' scale began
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
    return new Lineage(TreePVector.from(stretches).plus(next), gaps, forgotten);
  }

  /** Keeps only so many of the stretches since the last recovery, once there are twice as many. */
  public Lineage keeping(int latest) {
    int end = stretches.size() - latest;
    if (end < latest) {
      return this;
    }
    List<Stretch> kept = new ArrayList<>(stretches);
    int first = kept.size();
    while (first > 0 && !kept.get(first - 1).recovery) {
      first--;
    }
    if (end - first < latest) {
      return this;
    }
    List<Forgotten> runs = new ArrayList<>(forgotten);
    long from = kept.get(first).index;
    if (!runs.isEmpty() && runs.getLast().before == from) {
      from = runs.removeLast().from;
    }
    runs.add(new Forgotten(from, kept.get(end).index));
    kept.removeIf(runs.getLast()::covers);
    return new Lineage(TreePVector.from(kept), gaps, List.copyOf(runs));
  }

  /** This, once a node has started at a time. A term's first entry may carry no true time. */
  public Lineage runningAt(Instant time) {
    DeltaGaps ended = gaps.endedAt(time);
    return ended.equals(gaps) ? this : new Lineage(stretches, ended, forgotten);
  }

  public Lineage plus(DeltaGaps.Gap gap) {
    return new Lineage(stretches, gaps.plus(gap), forgotten);
  }

  /** What a new cluster takes over with the deltas, since it has no terms yet. */
  public Lineage withoutStretches() {
    return new Lineage(List.of(), gaps, List.of());
  }

  /** The index of the first entry of the latest stretch, or 0. */
  public long termBeganAt() {
    return stretches.isEmpty() ? 0 : stretches.getLast().index();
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
    List<Stretch> own = rememberedBy(other);
    List<Stretch> theirs = other.rememberedBy(this);
    for (int nth = 0; nth < own.size(); nth++) {
      if (nth >= theirs.size() || !own.get(nth).equals(theirs.get(nth))) {
        return own.get(nth);
      }
    }
    return null;
  }

  private List<Stretch> rememberedBy(Lineage other) {
    return stretches.stream()
        .filter(stretch -> other.forgotten.stream().noneMatch(run -> run.covers(stretch)))
        .toList();
  }

  /** Whether the other ends, or goes its own way, among stretches that this has forgotten. */
  public boolean hasForgottenPartingFrom(Lineage other) {
    Stretch first = firstNotIn(other);
    return first != null && forgotten.stream().anyMatch(run -> run.before == first.index);
  }

  /** Up to this number, a delta that both have is the same. The greatest, if they never part. */
  public long lastSharedDelta(Lineage other) {
    return leastOfParting(other, Stretch::afterDelta);
  }

  /** The same for the index of an entry. */
  public long lastSharedIndex(Lineage other) {
    return leastOfParting(other, Stretch::afterIndex);
  }

  private long leastOfParting(Lineage other, ToLongFunction<Stretch> before) {
    return Stream.of(firstNotIn(other), other.firstNotIn(this))
        .filter(Objects::nonNull)
        .mapToLong(before)
        .reduce(Long.MAX_VALUE, Math::min);
  }
}
