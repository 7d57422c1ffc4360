package io.isochron.core.run;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Adds carriers while no virtual thread can run. One that loads a class keeps its carrier as it
 * waits for a lock. If all do, and that lock is next due to one without a carrier, they wait for
 * ever.
 *
 * <p>It loads no class once it has begun, since that may be just what cannot be done.
 */
final class CarrierWatch implements Runnable {
  private static final long TICK_NANOS = Duration.ofSeconds(2).toNanos();

  /** The most that the JDK starts. */
  private static final int MOST_CARRIERS = 256;

  private final VirtualThreadSchedulerMXBean carriers;
  private final int usual;
  private volatile boolean hasProbeRun = true;

  CarrierWatch(VirtualThreadSchedulerMXBean carriers) {
    this.carriers = carriers;
    usual = carriers.getParallelism();
    tick();
  }

  @Override
  public void run() {
    while (true) {
      LockSupport.parkNanos(TICK_NANOS);
      tick();
    }
  }

  void tick() {
    int more = Math.max(usual, Math.min(MOST_CARRIERS, 2 * carriers.getParallelism()));
    carriers.setParallelism(hasProbeRun ? usual : more);
    hasProbeRun = false;
    // The scheduler starts a carrier only for work that comes to an empty queue, and picks the
    // queue by the thread that brings it.
    Thread.ofPlatform().daemon().start(() -> Thread.startVirtualThread(() -> hasProbeRun = true));
  }
}
