package io.isochron.coordinator.history;

import io.isochron.catalog.state.Age;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Says which stamps are surely older than an age. That takes both the time of day and the monotonic
 * clock, so history outlives a step of every clock at once. Thread-safe.
 */
final class ElapsedTime {
  /** Less than this is the noise of comparing clocks. */
  private static final Duration LEAST_STEP = Duration.ofMillis(500);

  /**
   * A step before this process began cannot be seen. So it waits out an age before it trusts the
   * time of day, but no longer than this.
   */
  private static final Duration LONGEST_PROBATION = Duration.ofHours(1);

  private static final int MOST_STEPS = 1000;

  /** The time of day was {@code origin} plus the monotonic clock, until that clock showed this. */
  private record Stretch(Instant origin, long until) {}

  private final InstantSource clock;
  private final Scheduler scheduler;
  private final Deque<Stretch> past = new ArrayDeque<>();
  private @Nullable Instant origin;
  private long firstSeen;

  ElapsedTime(InstantSource clock, Scheduler scheduler) {
    this.clock = clock;
    this.scheduler = scheduler;
  }

  /** Reads the time of day, and notes whether it has stepped. */
  synchronized Instant observe() {
    Instant now = clock.instant();
    long nanos = scheduler.nanoTime();
    Instant seen = now.minusNanos(nanos);
    if (origin == null) {
      firstSeen = nanos;
      origin = seen;
    } else if (Duration.between(origin, seen).abs().compareTo(LEAST_STEP) > 0) {
      past.addLast(new Stretch(origin, nanos));
      origin = seen;
    }
    if (past.size() > MOST_STEPS) {
      Stretch first = past.removeFirst();
      Stretch second = past.removeFirst();
      past.addFirst(
          new Stretch(Collections.min(List.of(first.origin, second.origin)), second.until));
    }
    return now;
  }

  /** What is stamped up to the result is at least this old. The age must be one of time. */
  synchronized Instant ago(Age age) {
    Instant now = observe();
    Instant then = age.before(now).orElseThrow();
    Duration span = Duration.between(then, now);
    long nanos = scheduler.nanoTime();
    if (Duration.ofNanos(nanos - firstSeen)
            .compareTo(Collections.min(List.of(span, LONGEST_PROBATION)))
        < 0) {
      return Instant.EPOCH;
    }
    return past.stream()
        .filter(stretch -> Duration.ofNanos(nanos - stretch.until).compareTo(span) < 0)
        .map(stretch -> stretch.origin.plusNanos(nanos).minus(span))
        .reduce(then, BinaryOperator.minBy(Comparator.naturalOrder()));
  }
}
