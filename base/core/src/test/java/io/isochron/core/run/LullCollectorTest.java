package io.isochron.core.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LullCollectorTest implements LullCollector.Heap {
  private long now;
  private long used = 100;
  private long bulkMark;
  private int collections;
  private Runnable meanwhile = () -> {};
  private final LullCollector collector =
      new LullCollector(
          this,
          () -> now,
          () -> bulkMark,
          action -> {
            meanwhile.run();
            action.run();
          });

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
    collections++;
    used = 100;
    now += 10;
  }

  private void tick(long mark) {
    bulkMark = mark;
    now++;
    collector.tick();
  }

  @Test
  void garbageIsCollectedOnlyOnceBulkWorkHasStopped() {
    used = 800;
    tick(-1);
    tick(-1);
    tick(5);
    tick(6);
    assertThat(collections).isZero();

    tick(6);
    assertThat(collections).isOne();
  }

  @Test
  void aLullThatEndsWhileBackgroundWorkStopsIsLetGo() {
    used = 800;
    meanwhile = () -> bulkMark = -1;
    tick(0);
    tick(0);
    assertThat(collections).isZero();
  }

  @Test
  void aHeapWithLittleGarbageIsLeftAlone() {
    for (int i = 0; i < 100; i++) {
      tick(0);
    }
    assertThat(collections).isZero();
  }

  @Test
  void collectingTakesOnlyAShareOfTheTime() {
    while (now < 1000) {
      used = 800;
      tick(0);
    }
    assertThat(collections).isBetween(10, 21);
  }
}
