package io.isochron.bench;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Waits and times by {@link System#nanoTime}. */
public final class Clock {
  private Clock() {}

  public static void pause(Duration time) {
    long end = System.nanoTime() + time.toNanos();
    for (long rest = time.toNanos(); rest > 0; rest = end - System.nanoTime()) {
      LockSupport.parkNanos(rest);
    }
  }

  public static double secondsSince(long start) {
    return (System.nanoTime() - start) / 1e9;
  }
}
