package io.isochron.host.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.run.Scheduler;
import io.isochron.core.run.YieldPoint;
import io.isochron.host.stage.BulkWrites;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UpkeepPacerTest {
  private static final long MESSAGE = 1 << 20;
  private static final long BOUND = 100 * MESSAGE;
  private static final Duration STEP = Duration.ofMillis(100);

  private record Node(Scheduler clock, BulkWrites writes, UpkeepPacer pacer, AtomicInteger begun) {
    void receiveFor(Duration span) {
      for (long step = 0; step < span.dividedBy(STEP); step++) {
        writes.arrived(MESSAGE);
        clock.sleep(STEP);
      }
    }

    /** Work that takes a minute, for ten copies. */
    void ask(Consumer<Runnable> lane) {
      writes.arrived(MESSAGE);
      for (int copy = 0; copy < 10; copy++) {
        clock.start(
            () ->
                lane.accept(
                    () -> {
                      begun.incrementAndGet();
                      clock.sleep(Duration.ofMinutes(1));
                    }));
      }
    }
  }

  private static void play(Consumer<Node> test) {
    new SimWorld(1)
        .run(
            Duration.ofMinutes(10),
            clock -> {
              BulkWrites writes = new BulkWrites(clock, BOUND);
              UpkeepPacer pacer = new UpkeepPacer(clock, writes, () -> true);
              test.accept(new Node(clock, writes, pacer, new AtomicInteger()));
            });
  }

  @Test
  void checkpointsWaitForACommitThenGoOneByOneAndAllAtOnceInALull() {
    play(
        node -> {
          node.ask(node.pacer::checkpoint);
          node.receiveFor(Duration.ofSeconds(2));
          assertThat(node.begun).hasValue(0);
          node.writes.applying(MESSAGE);
          node.clock.sleep(STEP);
          assertThat(node.begun).hasValue(1);
          node.clock.sleep(Duration.ofSeconds(3));
          assertThat(node.begun).hasValue(10);
        });
  }

  @Test
  void aLullIsCountedFromTheEndOfALongApply() {
    play(
        node -> {
          node.ask(node.pacer::checkpoint);
          node.writes.applying(MESSAGE);
          node.writes.whileApplying(MESSAGE, () -> node.clock.sleep(Duration.ofSeconds(5)));
          node.clock.sleep(Duration.ofSeconds(1));
          assertThat(node.begun).hasValue(1);
          node.clock.sleep(Duration.ofSeconds(2));
          assertThat(node.begun).hasValue(10);
        });
  }

  @Test
  void aCheckpointUnderWayLeavesTheDiskToTheNextCommitButNeverStops() {
    play(
        node -> {
          AtomicInteger steps = new AtomicInteger();
          Runnable inSteps =
              () -> {
                node.writes.arrived(MESSAGE);
                for (int step = 0; step < 10; step++) {
                  YieldPoint.pass();
                  steps.incrementAndGet();
                }
              };
          node.clock.start(() -> node.pacer.checkpoint(inSteps));
          node.clock.sleep(STEP);
          node.receiveFor(UpkeepPacer.LONGEST_YIELD.dividedBy(2));
          assertThat(steps).hasValue(0);
          node.receiveFor(UpkeepPacer.LONGEST_YIELD);
          assertThat(steps).hasValue(1);
          node.writes.applying(MESSAGE);
          node.clock.sleep(STEP);
          assertThat(steps).hasValue(10);
        });
  }

  @Test
  void underEndlessWritesTheBacklogRisesSmoothlyToWhereCheckpointsKeepUp() {
    play(
        node -> {
          int before = 0;
          for (int write = 0; write < 100; write++) {
            IntStream.range(0, 10).forEach(_ -> node.writes.applying(MESSAGE));
            int done = 0;
            for (; node.writes.allowsCheckpoint(); done++) {
              node.writes.checkpointed(MESSAGE);
            }
            assertThat(done).isBetween(before - 1, before + 3);
            before = done;
          }
          assertThat(before).isBetween(9, 11);
          assertThat(node.writes.backlog()).isBetween(0.4, BulkWrites.STEADY_BACKLOG);
        });
  }

  @Test
  void writesThatNeverPauseStarveNeitherCheckpointsNorMerges() {
    play(
        node -> {
          node.ask(node.pacer::checkpoint);
          node.ask(node.pacer::merge);
          node.receiveFor(UpkeepPacer.PATIENCE.dividedBy(2));
          assertThat(node.begun).hasValue(1);
          node.receiveFor(UpkeepPacer.PATIENCE);
          assertThat(node.begun).as("one of each").hasValue(2);
          node.receiveFor(UpkeepPacer.PATIENCE.dividedBy(2).plusSeconds(1));
          assertThat(node.begun).as("three merges").hasValue(4);
          node.receiveFor(UpkeepPacer.ROUND);
          assertThat(node.begun)
              .as("six merges, and checkpoints three at once")
              .hasValueGreaterThanOrEqualTo(10);
        });
  }

  @Test
  void checkpointsThatAreOverdueTogetherBeginAtEvenGapsRoundAfterRound() {
    play(
        node -> {
          node.writes.arrived(MESSAGE);
          for (int copy = 0; copy < 15; copy++) {
            node.clock.start(
                () -> {
                  node.pacer.checkpoint(node.begun::incrementAndGet);
                  node.pacer.checkpoint(node.begun::incrementAndGet);
                });
          }
          node.receiveFor(UpkeepPacer.PATIENCE.minus(STEP));
          assertThat(node.begun).hasValue(0);
          for (int third = 1; third <= 5; third++) {
            node.receiveFor(UpkeepPacer.ROUND.dividedBy(3));
            assertThat(node.begun).hasValueBetween(5 * third - 1, 5 * third + 1);
          }
        });
  }

  @Test
  void aCheckpointsPausesShortenAsTheBacklogGrows() {
    play(
        node -> {
          AtomicInteger steps = new AtomicInteger();
          Runnable endless =
              () -> {
                while (steps.incrementAndGet() > 0) {
                  node.clock.sleep(Duration.ofMillis(10));
                  YieldPoint.pass();
                }
              };
          node.clock.start(() -> node.pacer.checkpoint(endless));
          node.clock.sleep(STEP);
          node.writes.applying(BOUND * 30 / 100);
          int before = 0;
          for (int share = 35; share <= 60; share += 5) {
            node.writes.applying(BOUND * 5 / 100);
            steps.set(0);
            node.receiveFor(Duration.ofSeconds(4));
            assertThat(steps).hasValueGreaterThan(before);
            assertThat(steps).hasValueLessThan(share == 35 ? 10 : 4 * before);
            before = steps.get();
          }
          steps.set(Integer.MIN_VALUE);
        });
  }

  @Test
  void aMergeSlowsDownBesideAWriteUntilItIsLongOverdue() {
    play(
        node -> {
          AtomicInteger steps = new AtomicInteger();
          Runnable endless =
              () -> {
                while (steps.incrementAndGet() > 0) {
                  node.clock.sleep(Duration.ofMillis(10));
                  YieldPoint.pass();
                }
              };
          node.clock.start(() -> node.pacer.merge(endless));
          node.clock.sleep(Duration.ofSeconds(1));
          int alone = steps.getAndSet(0);
          node.receiveFor(Duration.ofSeconds(1));
          assertThat(steps).hasValueBetween(alone / 5, alone / 3);
          node.receiveFor(UpkeepPacer.PATIENCE.multipliedBy(2));
          steps.set(0);
          node.receiveFor(Duration.ofSeconds(1));
          assertThat(steps).hasValueGreaterThan(alone * 9 / 10);
          steps.set(Integer.MIN_VALUE);
        });
  }

  @Test
  void aBacklogGetsTheDiskBeforeItsBoundAndSlowsWritersPastIt() {
    play(
        node -> {
          node.writes.applying(BOUND * 3 / 4);
          node.ask(node.pacer::checkpoint);
          node.receiveFor(STEP);
          assertThat(node.begun).hasPositiveValue();
          assertThat(node.writes.arrived(MESSAGE)).isZero();

          node.writes.applying(BOUND / 2);
          assertThat(node.writes.arrived(MESSAGE)).isPositive();
          assertThat(node.writes.arrived(100)).as("a small write").isZero();
          node.writes.checkpointed(BOUND / 2);
          assertThat(node.writes.arrived(MESSAGE)).isZero();
        });
  }

  @Test
  void aMergeBeginsBetweenTwoWrites() {
    play(
        node -> {
          node.ask(node.pacer::merge);
          node.receiveFor(Duration.ofSeconds(1));
          node.writes.applying(MESSAGE);
          node.writes.whileApplying(MESSAGE, () -> node.clock.sleep(Duration.ofSeconds(1)));
          assertThat(node.begun).hasValue(0);
          node.clock.sleep(STEP);
          assertThat(node.begun).hasValue(1);
        });
  }
}
