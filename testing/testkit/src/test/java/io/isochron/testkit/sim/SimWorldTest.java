package io.isochron.testkit.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SimWorldTest {
  /** The test runner's own thread takes the lock of standard output, for one. */
  @Test
  void aLockThatARealThreadHoldsForAMomentChangesNothing() {
    assertThat(takingALock(true)).isEqualTo(takingALock(false));
  }

  private static long takingALock(boolean contended) {
    SimWorld world = new SimWorld(1);
    Object lock = new Object();
    AtomicBoolean entered = new AtomicBoolean();
    world.run(
        Duration.ofMinutes(1),
        clock -> {
          if (contended) {
            holdUntilWanted(lock, Thread.currentThread());
          }
          synchronized (lock) {
            entered.set(true);
          }
          clock.sleep(Duration.ofSeconds(1));
        });
    assertThat(entered).isTrue();
    return world.fingerprint();
  }

  private static void holdUntilWanted(Object lock, Thread by) {
    AtomicBoolean held = new AtomicBoolean();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              synchronized (lock) {
                held.set(true);
                while (by.getState() != Thread.State.BLOCKED) {
                  Thread.onSpinWait();
                }
                LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
              }
            });
    while (!held.get()) {
      Thread.onSpinWait();
    }
  }
}
