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

  private final Scheduler scheduler;
  private final long bytesPerSecond;
  private final Map<String, Long> busyUntil = new HashMap<>();
  private final Map<String, Long> underWay = new HashMap<>();

  MoveRateLimit(Scheduler scheduler, long bytesPerSecond) {
    this.scheduler = scheduler;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Forgets which moves are under way, so that they can be counted afresh. */
  void recount() {
    underWay.clear();
  }

  void countUnderWay(Node receiver, long bytes) {
    underWay.merge(receiver.name(), bytes, Long::sum);
  }

  boolean hasRoom(Node receiver) {
    Long until = busyUntil.get(receiver.name());
    return receiver.up()
        && (until == null || scheduler.nanoTime() - until >= 0)
        && underWay.getOrDefault(receiver.name(), 0L) < bytesPerSecond * WINDOW_SECONDS;
  }

  void begin(Node receiver, long bytes) {
    long earliest = scheduler.nanoTime() - BURST.toNanos();
    long from = Math.max(earliest, busyUntil.getOrDefault(receiver.name(), earliest));
    busyUntil.put(receiver.name(), from + (long) (bytes * 1e9 / bytesPerSecond));
    countUnderWay(receiver, bytes);
  }
}
