package io.isochron.core.run;

import java.util.concurrent.locks.ReentrantLock;

/** For a lock that is held across a wait, where {@code synchronized} will not do. */
public final class Locks {
  private Locks() {}

  public static void holding(ReentrantLock lock, Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }
}
