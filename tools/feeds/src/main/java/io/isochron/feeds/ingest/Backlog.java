package io.isochron.feeds.ingest;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Keeps the last time at which a topic had nothing that has not been applied since. */
final class Backlog {
  /** A shorter lag is not worth a delta. */
  private static final long SLACK_MILLIS = 60_000;

  private static final long LOOK_MILLIS = 10_000;

  private final LongSupplier clock;
  private final Supplier<List<Long>> latest;
  private long since;

  /** The last look at where the partitions end. */
  private long lookedAt;

  private List<Long> ends;

  /** {@code since} is 0 if nothing has been applied. */
  Backlog(long since, LongSupplier clock, Supplier<List<Long>> latest) {
    this.clock = clock;
    this.latest = latest;
    lookedAt = clock.getAsLong();
    ends = latest.get();
    this.since = since == 0 ? lookedAt : since;
  }

  void applied(List<Long> offsets) {
    if (IntStream.range(0, ends.size()).allMatch(it -> offsets.get(it) >= ends.get(it))) {
      since = lookedAt;
      if (clock.getAsLong() - lookedAt >= LOOK_MILLIS) {
        lookedAt = clock.getAsLong();
        ends = latest.get();
        applied(offsets);
      }
    }
  }

  /** That time, or 0 if it is within the last minute. */
  long behindSince() {
    return clock.getAsLong() - since > SLACK_MILLIS ? since : 0;
  }
}
