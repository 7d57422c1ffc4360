package io.isochron.core.run;

import static io.isochron.core.run.LullCollector.Activity.COMPUTING;
import static io.isochron.core.run.LullCollector.Activity.NOTHING;
import static io.isochron.core.run.LullCollector.Activity.STAGING;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LullCollectorTest implements LullCollector.Heap {
  private long now;
  private long used = 100;
  private LullCollector.Activity activity = NOTHING;
  private int collections;
  private Runnable meanwhile = () -> {};
  private final LullCollector collector =
      new LullCollector(this, () -> now, () -> activity, () -> 0);

  @Override
  public long mostBytes() {
    return 1000;
  }

  @Override
  public long usedBytes() {
    return used;
  }

  @Override
  public void collect() {
    meanwhile.run();
    collections++;
    used = 100;
    now += 10;
  }

  private void tick(LullCollector.Activity... activities) {
    for (LullCollector.Activity next : activities) {
      activity = next;
      now++;
      collector.tick();
    }
  }

  @Test
  void garbageIsCollectedOnlyOnceBulkWorkHasStopped() {
    used = 800;
    tick(COMPUTING, COMPUTING);
    assertThat(collections).isZero();
    tick(NOTHING);
    assertThat(collections).isOne();
  }

  @Test
  void aGatewayCollectsOnceOthersHaveFinishedTheWriteToo() {
    AtomicBoolean othersAreBusy = new AtomicBoolean();
    collector.waitWhile(othersAreBusy::get);
    used = 500;
    tick(COMPUTING);
    for (int i = 0; i < 10; i++) {
      othersAreBusy.set(i % 2 == 1);
      tick(NOTHING);
    }
    assertThat(collections).isZero();
    othersAreBusy.set(false);
    tick(NOTHING, NOTHING);
    assertThat(collections).isOne();
  }

  @Test
  void neitherAFullHeapNorALongLullWaitsForOthers() {
    collector.waitWhile(() -> true);
    used = 800;
    tick(COMPUTING, NOTHING);
    assertThat(collections).isOne();
    used = 500;
    tick(COMPUTING, NOTHING);
    now += LullCollector.LONG_LULL.toNanos();
    tick(NOTHING);
    assertThat(collections).isEqualTo(2);
  }

  @Test
  void thePauseBetweenStagingAndApplyingIsNoLull() {
    now += LullCollector.LONG_LULL.toNanos();
    used = 800;
    tick(STAGING, NOTHING, NOTHING, COMPUTING);
    assertThat(collections).isZero();
  }

  @Test
  void littleGarbageWaitsForALongLull() {
    used = 300;
    tick(COMPUTING, NOTHING, NOTHING);
    assertThat(collections).isZero();
    for (int i = 0; i < 10; i++) {
      now += LullCollector.LONG_LULL.toNanos();
      tick(NOTHING);
    }
    assertThat(collections).isOne();
  }

  @Test
  void collectingTakesOnlyAShareOfTheTime() {
    while (now < 1000) {
      used = 800;
      tick(COMPUTING, NOTHING);
    }
    assertThat(collections).isBetween(10, 21);
  }

  @Test
  void backgroundWorkWaitsAtItsNextYieldPointUntilTheCollectionEnds() {
    CompletableFuture<Done> passed = new CompletableFuture<>();
    Thread task =
        new Thread(
            () ->
                passed.complete(
                    YieldPoint.with(collector::giveWay, Futures.asSupplier(YieldPoint::pass))));
    meanwhile =
        () -> {
          task.start();
          while (task.getState() != Thread.State.WAITING && task.isAlive()) {
            Thread.onSpinWait();
          }
          assertThat(passed).isNotDone();
        };
    used = 800;
    tick(COMPUTING, NOTHING);
    assertThat(collections).isOne();
    assertThat(passed.join()).isEqualTo(Done.DONE);
  }
}
