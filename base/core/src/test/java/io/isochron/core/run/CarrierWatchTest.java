package io.isochron.core.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.management.ManagementFactory;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class CarrierWatchTest {
  private static final CountDownLatch INITIALIZING = new CountDownLatch(1);
  private static final CountDownLatch RELEASED = new CountDownLatch(1);

  /** A virtual thread keeps its carrier while it initializes a class. */
  private static final class Slow {
    static final boolean WAS_RELEASED = hold();

    private static boolean hold() {
      INITIALIZING.countDown();
      try {
        return RELEASED.await(2, TimeUnit.MINUTES);
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  @Test
  void aThreadThatEveryCarrierWaitsForGetsOneOfItsOwn() throws InterruptedException {
    VirtualThreadSchedulerMXBean carriers =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int before = carriers.getParallelism();
    assumeTrue(before < 256);
    CarrierWatch watch = new CarrierWatch(carriers);
    try {
      for (int i = 0; i < before; i++) {
        Thread.startVirtualThread(() -> assertThat(Slow.WAS_RELEASED).isTrue());
      }
      INITIALIZING.await();
      while (carriers.getQueuedVirtualThreadCount() > 0) {
        Thread.sleep(10);
      }
      Thread.startVirtualThread(RELEASED::countDown);
      for (int ticks = 0; ticks < 100 && !RELEASED.await(300, TimeUnit.MILLISECONDS); ticks++) {
        watch.tick();
      }
      assertThat(RELEASED.getCount()).isZero();
    } finally {
      RELEASED.countDown();
      carriers.setParallelism(before);
    }
  }
}
