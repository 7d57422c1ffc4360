package io.isochron.engine.columns;

import java.util.concurrent.atomic.AtomicLong;

/** What all the copies of one engine may keep in memory between calls. Thread-safe. */
public final class HeapAllowance {
  private final AtomicLong free;

  HeapAllowance(long bytes) {
    free = new AtomicLong(bytes);
  }

  /** Counts memory that has been taken, or given back if negative. */
  public void charge(long bytes) {
    free.addAndGet(-bytes);
  }

  boolean hasRoomFor(long bytes) {
    return free.get() >= bytes;
  }

  public boolean isOverdrawn() {
    return !hasRoomFor(0);
  }
}
