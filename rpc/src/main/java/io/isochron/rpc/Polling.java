package io.isochron.rpc;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;

/**
 * Has a busy event loop poll for a moment before it sleeps. Waking a thread costs its waker more
 * than a lookup does, and in a virtual machine the core may be long in coming back.
 */
final class Polling implements SelectStrategy {
  private final long longestNanos;
  private long lastBusy = System.nanoTime();
  private boolean waited;
  private boolean slept;

  /** A moving mean of how long it has had to wait for work. */
  private long usualWaitNanos;

  Polling(long longestNanos) {
    this.longestNanos = longestNanos;
    usualWaitNanos = 2 * longestNanos;
  }

  @Override
  public int calculateStrategy(IntSupplier readyNow, boolean hasTasks) throws Exception {
    long now = System.nanoTime();
    if (slept) {
      endWait(now);
    }
    boolean polls = usualWaitNanos < longestNanos && (!waited || now - lastBusy < longestNanos);
    if (!waited) {
      lastBusy = now;
    }
    if (!hasTasks && !polls) {
      slept = true;
      return SELECT;
    }
    int ready = readyNow.get();
    if (ready == 0 && !hasTasks) {
      waited = true;
    } else if (waited) {
      endWait(now);
    }
    return ready;
  }

  private void endWait(long now) {
    usualWaitNanos += (Math.min(now - lastBusy, 4 * longestNanos) - usualWaitNanos) / 8;
    waited = false;
    slept = false;
  }
}
