package io.isochron.rpc;

import io.isochron.core.run.OwnCores;
import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Has one event loop look for work again and again, where it would otherwise sleep. */
final class Polling implements SelectStrategy, OwnCores.Loop {
  private final AtomicLong polledNanos = new AtomicLong();
  private volatile int thread;
  private volatile long until = System.nanoTime();

  // Only the loop uses these.
  private boolean hasPolledInVain;
  private long polledAt;

  /** Called once, by the loop. */
  void runsOn(int thread) {
    this.thread = thread;
  }

  @Override
  public int thread() {
    return thread;
  }

  @Override
  public long polledNanos() {
    return polledNanos.get();
  }

  @Override
  public void pollFor(Duration span) {
    until = System.nanoTime() + span.toNanos();
  }

  @Override
  public int calculateStrategy(IntSupplier readyNow, boolean hasTasks) throws Exception {
    long now = System.nanoTime();
    if (hasPolledInVain) {
      polledNanos.setRelease(polledNanos.getPlain() + now - polledAt);
      hasPolledInVain = false;
    }
    if (!hasTasks && now - until >= 0) {
      return SELECT;
    }
    int ready = readyNow.get();
    hasPolledInVain = ready == 0 && !hasTasks;
    polledAt = now;
    return ready;
  }
}
