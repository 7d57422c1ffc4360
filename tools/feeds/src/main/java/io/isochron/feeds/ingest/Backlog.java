package io.isochron.feeds.ingest;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Keeps the last time at which a topic had nothing that has not been applied since. The time that
 * it gives may be too early, and is never too late.
 */
final class Backlog {
  /** How old the stored time may grow. A release that stored none was this far behind at most. */
  static final long SLACK_MILLIS = 60_000;

  private static final long LOOK_MILLIS = 10_000;

  /** So that the time is fine enough where tombstones go soon. */
  private static final int LOOKS_A_RETENTION = 8;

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

  void applied(List<Long> offsets, long tombstoneMillis) {
    if (hasReached(offsets)) {
      since = lookedAt;
      if (clock.getAsLong() - lookedAt
          >= Math.min(LOOK_MILLIS, tombstoneMillis / LOOKS_A_RETENTION)) {
        lookedAt = clock.getAsLong();
        ends = latest.get();
        since = hasReached(offsets) ? lookedAt : since;
      }
    }
  }

  private boolean hasReached(List<Long> offsets) {
    return IntStream.range(0, ends.size()).allMatch(it -> offsets.get(it) >= ends.get(it));
  }

  long since() {
    return since;
  }

  /** The time for a later ingest to start from. A small step is not worth a delta. */
  long toStore(long stored, long tombstoneMillis) {
    return tombstoneMillis != Long.MAX_VALUE
            && since - stored > Math.min(SLACK_MILLIS, tombstoneMillis / LOOKS_A_RETENTION)
        ? since
        : stored;
  }
}
