package io.isochron.supervisor;

import io.isochron.catalog.state.Node;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Limits how fast each node is given copies. */
final class MoveRateLimit {
  /** A node that has had nothing for a while may be given this long's worth at once. */
  private static final Duration BURST = Duration.ofSeconds(1);

  /** A node that falls this many seconds behind the pace gets no more until it has caught up. */
  private static final int WINDOW_SECONDS = 5;

  /**
   * Nor one with this many copies under way, however small, so that a pressing one is soon next.
   */
  private static final int WINDOW_COPIES = 256;

  /**
   * Pressing copies may run this far ahead of the pace. The others then wait until it is made up.
   */
  private static final Duration LOAN = Duration.ofSeconds(30);

  private final Scheduler scheduler;
  private final long bytesPerSecond;
  private final Map<String, Long> busyUntil = new HashMap<>();
  private final Map<String, Long> underWay = new HashMap<>();
  private final Map<String, Integer> copiesUnderWay = new HashMap<>();

  MoveRateLimit(Scheduler scheduler, long bytesPerSecond) {
    this.scheduler = scheduler;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Forgets which moves are under way, so that they can be counted afresh. */
  void recount() {
    underWay.clear();
    copiesUnderWay.clear();
  }

  void countUnderWay(Node receiver, long bytes) {
    underWay.merge(receiver.name(), bytes, Long::sum);
    copiesUnderWay.merge(receiver.name(), 1, Integer::sum);
  }

  boolean hasRoom(Node receiver) {
    return hasRoom(receiver, false);
  }

  boolean hasRoom(Node receiver, boolean isPressing) {
    Long until = busyUntil.get(receiver.name());
    return receiver.up()
        && (until == null || until - scheduler.nanoTime() <= (isPressing ? LOAN.toNanos() : 0))
        && copiesUnderWay.getOrDefault(receiver.name(), 0) < WINDOW_COPIES * (isPressing ? 2 : 1)
        && underWay.getOrDefault(receiver.name(), 0L)
            < bytesPerSecond * WINDOW_SECONDS * (isPressing ? 2 : 1);
  }

  void begin(Node receiver, long bytes) {
    long earliest = scheduler.nanoTime() - BURST.toNanos();
    long from = Math.max(earliest, busyUntil.getOrDefault(receiver.name(), earliest));
    busyUntil.put(receiver.name(), from + (long) (bytes * 1e9 / bytesPerSecond));
    countUnderWay(receiver, bytes);
  }
}
