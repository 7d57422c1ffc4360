package io.isochron.supervisor;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** How much of the recent past something has been true. Not thread-safe. */
final class Tally {
  private record Span(long end, long nanos) {}

  private final long windowNanos;
  private final Deque<Span> spans = new ArrayDeque<>();
  private long sum;

  Tally(Duration window) {
    windowNanos = window.toNanos();
  }

  /** Moves on to the end of a span of time. */
  void pass(long now, Duration span, boolean wasTrue) {
    if (wasTrue) {
      spans.add(new Span(now, span.toNanos()));
      sum += span.toNanos();
    }
    while (!spans.isEmpty() && now - spans.getFirst().end > windowNanos) {
      sum -= spans.removeFirst().nanos;
    }
  }

  double share() {
    return (double) sum / windowNanos;
  }
}
