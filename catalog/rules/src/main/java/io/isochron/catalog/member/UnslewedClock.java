package io.isochron.catalog.member;

import java.util.function.LongSupplier;

/**
 * A monotonic clock that follows NTP's corrections of the oscillator, but not its slewing towards
 * another time, which moves the system's monotonic clock along with the time of day. Thread-safe.
 */
final class UnslewedClock {
  /** A working oscillator is wrong by less than one part in this many. */
  private static final long TOLERANCE = 1000;

  private final LongSupplier monotonic;
  private final LongSupplier slew;
  private long lastNanos;
  private long lastSlew;
  private volatile long excess;

  /** Is given the system's monotonic clock, and how far that is ahead of the oscillator. */
  UnslewedClock(LongSupplier monotonic, LongSupplier slew) {
    this.monotonic = monotonic;
    this.slew = slew;
    lastSlew = slew.getAsLong();
    lastNanos = monotonic.getAsLong();
  }

  long nanoTime() {
    return monotonic.getAsLong() - excess;
  }

  /** Takes out the slewing since the last call, which then looks like a step of the time of day. */
  synchronized void correct() {
    long slewNow = slew.getAsLong();
    long nanos = monotonic.getAsLong();
    long allowed = (nanos - lastNanos) / TOLERANCE;
    long slewed = slewNow - lastSlew;
    excess += Math.abs(slewed) > allowed ? slewed : 0;
    lastNanos = nanos;
    lastSlew = slewNow;
  }
}
