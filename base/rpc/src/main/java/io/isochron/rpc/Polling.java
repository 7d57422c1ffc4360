package io.isochron.rpc;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps one event loop awake for a span after its last event. Between looks it offers its core to
 * any other thread. {@link PollingRule} says when that pays.
 */
final class Polling implements SelectStrategy {
  /** A look takes less. Any more of the time between two went to other threads. */
  private static final long LOOK_NANOS = 10_000;

  /** A thread that keeps the core for longer is no part of a read. */
  private static final long DISPLACED_NANOS = 1_000_000;

  /** A microsecond or two between looks, in which a core's other hardware thread has it all. */
  private static final int PAUSES = 64;

  private final LongSupplier spanNanos;
  private long busyAt;
  private long lookedAt;
  private boolean foundNothing;

  // Written only by the loop.
  private volatile long vainNanos;
  private volatile long displacedNanos;

  Polling(LongSupplier spanNanos) {
    this.spanNanos = spanNanos;
  }

  /** The processor time of the looks that found nothing. */
  long vainNanos() {
    return vainNanos;
  }

  /** How long it has waited for its core after giving it away. */
  long displacedNanos() {
    return displacedNanos;
  }

  @Override
  @SuppressWarnings({"ThreadPriorityCheck", "NonAtomicVolatileUpdate"}) // Only time depends on it.
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    long now = System.nanoTime();
    long sinceLook = now - lookedAt;
    lookedAt = now;
    if (foundNothing) {
      vainNanos = vainNanos + Math.min(sinceLook, LOOK_NANOS);
      displacedNanos = displacedNanos + Math.max(0, sinceLook - DISPLACED_NANOS);
    } else {
      busyAt = now;
    }
    if (!hasTasks && now - busyAt >= spanNanos.getAsLong()) {
      foundNothing = false;
      return SELECT;
    }
    int ready = selectNow.get();
    foundNothing = ready == 0 && !hasTasks;
    if (foundNothing) {
      Thread.yield();
      for (int i = 0; i < PAUSES; i++) {
        Thread.onSpinWait();
      }
    }
    return ready;
  }
}
