package io.isochron.coordinator.write;

import io.isochron.nodeapi.StageCalls;
import java.time.Duration;

/**
 * How long bulk rows may make a lookup wait in the network. A link stays busy with a message from
 * each machine in its queue, so that is so many bytes, at the rate at which rows now flow. A
 * gateway that holds back too much thereby tolerates more. Not thread-safe.
 */
final class Tolerance {
  /** An echo is this much later than another with no queue at all. */
  private static final long LEAST_NANOS = Duration.ofMillis(1).toNanos();

  private static final long MOST_NANOS = Duration.ofMillis(40).toNanos();

  /** The same while writes compete, and so slow each other in any case. */
  private static final long MOST_IN_OVERLOAD_NANOS = Duration.ofMillis(10).toNanos();

  /**
   * On a gateway that is starved of cores every echo is late, and so is every lookup, whatever it
   * holds back. It tolerates so many times the lateness of its own timer.
   */
  private static final int WAIT_FOR_LAG = 3;

  private static final long LAG_SPAN_NANOS = Duration.ofMillis(500).toNanos();
  private static final long RATE_SPAN_NANOS = Duration.ofMillis(100).toNanos();

  // Since the last tick.
  private long received;
  private long sent;

  // Moving means over time.
  private double lagNanos;
  private double bytesANano;

  void received(long bytes) {
    received += bytes;
  }

  void sent(long bytes) {
    sent += bytes;
  }

  /** One long pause is no sign of more to come, so it counts for little. */
  void ticked(long tickNanos, long lateNanos) {
    long late = Math.clamp(lateNanos, 0, MOST_NANOS);
    long span = tickNanos + late;
    lagNanos += (late - lagNanos) * span / LAG_SPAN_NANOS;
    bytesANano += (Math.max(received, sent) - bytesANano * span) / RATE_SPAN_NANOS;
    received = 0;
    sent = 0;
  }

  long nanos(int machines, boolean areWritesCompeting) {
    long queue = (long) ((double) machines * StageCalls.MESSAGE_BYTES / bytesANano);
    long most = areWritesCompeting ? MOST_IN_OVERLOAD_NANOS : MOST_NANOS;
    return Math.max(Math.clamp(queue, LEAST_NANOS, most), (long) (WAIT_FOR_LAG * lagNanos));
  }
}
