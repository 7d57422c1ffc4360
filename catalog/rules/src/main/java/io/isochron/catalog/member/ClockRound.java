package io.isochron.catalog.member;

import io.isochron.catalog.wire.CatalogMethods.Time;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The voters' answers to one question about their clocks, and what follows from them. Thread-safe.
 *
 * <p>An origin is what a clock showed when this member's monotonic clock showed 0. That stays the
 * same until the clock is moved, so readings from different moments can be compared.
 */
final class ClockRound {
  /** More than two working clocks part by between rounds. */
  private static final Duration MOST_DRIFT = Duration.ofMillis(1);

  /** A steady time that was learned from a slower answer yields to the next quicker one. */
  private static final Duration EXACT_ENOUGH = Duration.ofMillis(50);

  /** An origin, as exactly as the time that a question took allows. */
  record Origin(Instant earliest, Instant latest) {
    static Origin exactly(Instant origin) {
      return new Origin(origin, origin);
    }

    static Origin of(Instant shown, long askedAt, long answeredAt) {
      return new Origin(shown.minusNanos(answeredAt), shown.minusNanos(askedAt));
    }

    boolean confirms(Instant origin) {
      return origin.isAfter(earliest.minus(ClusterClock.TOLERANCE))
          && origin.isBefore(latest.plus(ClusterClock.TOLERANCE));
    }

    Instant middle() {
      return earliest.plus(width().dividedBy(2));
    }

    Duration width() {
      return Duration.between(earliest, latest);
    }
  }

  /** The time that only the monotonic clocks advance, named by when it began. */
  record Steady(Instant scale, Origin origin) {}

  private final Instant own;
  private final int voters;
  private final int majority;
  private final List<Origin> clocks = new ArrayList<>();
  private final List<Steady> steadies = new ArrayList<>();

  /** The agreed time as another member has it. */
  private @Nullable Instant hearsay;

  ClockRound(Instant own, int voters) {
    this.own = own;
    this.voters = voters;
    majority = voters / 2 + 1;
    clocks.add(Origin.exactly(own));
  }

  Instant own() {
    return own;
  }

  int voters() {
    return voters;
  }

  synchronized void hear(Time time, long askedAt, long answeredAt) {
    clocks.add(Origin.of(time.own(), askedAt, answeredAt));
    if (time.agreed() != null) {
      hearsay = time.agreed().minusNanos(answeredAt);
    }
    if (time.steady() != null) {
      steadies.add(
          new Steady(time.steady().scale(), Origin.of(time.steady().now(), askedAt, answeredAt)));
    }
  }

  /** Whether a majority confirms this member's own clock. */
  synchronized boolean isConfirmed() {
    return confirmations(own) >= majority;
  }

  synchronized boolean isUnanimous(Instant origin) {
    return confirmations(origin) == voters;
  }

  synchronized boolean knowsSteadyTime() {
    return !steadies.isEmpty();
  }

  private boolean hasMajority() {
    return clocks.stream().anyMatch(clock -> confirmations(clock.earliest()) >= majority);
  }

  private long confirmations(Instant origin) {
    return clocks.stream().filter(clock -> clock.confirms(origin)).count();
  }

  /** The origin of the agreed time, given the last one. Null unless enough voters have answered. */
  synchronized @Nullable Instant agreed(@Nullable Instant last) {
    if (clocks.size() < majority) {
      return null;
    }
    if (isConfirmed()) {
      return own;
    }
    // Any one of these clocks may be wrong, and a voter that has yet to answer may show which.
    if (last == null && hearsay == null && !hasMajority() && clocks.size() < voters) {
      return null;
    }
    Instant atLeast =
        clocks.stream().map(Origin::earliest).sorted().toList().get(clocks.size() - majority);
    Instant atMost = clocks.stream().map(Origin::latest).sorted().toList().get(majority - 1);
    // With nothing to go on, too early is the lesser evil: stamps can never be taken back.
    Instant expected = last != null ? last : Objects.requireNonNullElse(hearsay, atLeast);
    Instant middle = clamp(expected, atLeast, atMost);
    // Wrong clocks that disagree are no majority, but the members must not drift apart for ever.
    return hasMajority() || confirmations(expected) == 0
        ? middle
        : clamp(middle, expected.minus(MOST_DRIFT), expected.plus(MOST_DRIFT));
  }

  /**
   * The steady time that this member should keep: the oldest that anyone has, and its own reading
   * of that unless a majority has another, as when this machine's monotonic clock has stood still.
   */
  synchronized @Nullable Steady steady(@Nullable Steady kept) {
    Steady best =
        steadies.stream()
            .min(
                Comparator.comparing(Steady::scale).thenComparingLong(it -> -witnesses(it).count()))
            .orElse(null);
    if (best == null || kept != null && kept.scale.isBefore(best.scale)) {
      return kept;
    }
    boolean isReplaced =
        kept == null
            || kept.origin.width().compareTo(EXACT_ENOUGH) > 0
                && best.origin.width().compareTo(kept.origin.width()) < 0
            || best.scale.isBefore(kept.scale)
            || witnesses(best).filter(it -> !it.origin.confirms(kept.origin.middle())).count()
                >= majority;
    return isReplaced ? best : kept;
  }

  private Stream<Steady> witnesses(Steady steady) {
    return steadies.stream()
        .filter(it -> it.scale.equals(steady.scale) && it.origin.confirms(steady.origin.middle()));
  }

  private static Instant clamp(Instant time, Instant least, Instant most) {
    return Collections.max(List.of(least, Collections.min(List.of(time, most))));
  }
}
