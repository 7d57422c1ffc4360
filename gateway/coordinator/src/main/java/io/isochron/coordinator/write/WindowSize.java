package io.isochron.coordinator.write;

import java.time.Duration;

/**
 * How many bytes of chunks a gateway may have handed to the network: as many as it can while each
 * message waits only briefly behind the others. So a fast or a long link is filled. Not
 * thread-safe.
 */
final class WindowSize {
  private static final long LEAST_BYTES = 2 << 20;
  private static final long MOST_BYTES = 32 << 20;

  /** The wait that bulk writes may cause a smaller one. */
  private static final long TOLERATED_NANOS = Duration.ofMillis(25).toNanos();

  /** The shortest round trip is taken to grow by one part in so many of the time that passes. */
  private static final long FORGETTING = 20_000;

  private long shortest = Long.MAX_VALUE / 2;
  private long timedAt;
  private long bytes = LEAST_BYTES;
  private long lastWait;
  private long changedAt;

  WindowSize(long now) {
    timedAt = now;
    changedAt = now;
  }

  long bytes() {
    return bytes;
  }

  /**
   * Takes in a round trip. One that is long by itself may be a pause of either process.
   *
   * @param isFull whether the window is what holds the gateway back
   */
  void timed(long nanos, long now, boolean isFull) {
    shortest = Math.min(nanos, shortest + (now - timedAt) / FORGETTING);
    timedAt = now;
    long wait = nanos - shortest;
    if (now - nanos - changedAt < 0) {
      return; // It tells nothing of the present size.
    }
    if (Math.min(wait, lastWait) > TOLERATED_NANOS) {
      bytes = Math.max(LEAST_BYTES, bytes - bytes / 4);
      changedAt = now;
    } else if (isFull && wait < TOLERATED_NANOS) {
      bytes = Math.min(MOST_BYTES, bytes + bytes / 4);
      changedAt = now;
    }
    lastWait = wait;
  }
}
