package io.isochron.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.error.SqlState;
import io.isochron.engine.Copy;
import io.isochron.testkit.sim.SimDisk;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The part of {@link EngineContract} about crashes, damage, and running out of room. */
abstract class FaultContract extends AnswerContract {
  /** A script of more disk operations than this is crashed at an even spread of them. */
  private static final int MOST_CRASH_POINTS = 120;

  @Test
  void aCrashAtAnyDiskOperationLosesNothingDurable() {
    seeds(
        3,
        seed -> {
          long operations;
          try (Trial whole = new Trial(provider(), seed, seed, Trial.AMPLE_MEMORY)) {
            long before = whole.disk.operations();
            doEverything(whole);
            operations = whole.disk.operations() - before;
          }
          long stride = Math.ceilDiv(operations, MOST_CRASH_POINTS);
          for (long nth = 1 + Math.floorMod(seed, stride); nth <= operations; nth += stride) {
            try (Trial trial = new Trial(provider(), seed, seed << 20 | nth, Trial.AMPLE_MEMORY)) {
              crashAndRecover(trial, nth);
            }
          }
        });
  }

  private static void doEverything(Trial trial) {
    for (int round = 0; round < 5; round++) {
      trial.apply(60);
      trial.apply(2);
      trial.checkpoint();
      trial.copy().maintain();
    }
    trial.dropHistory(trial.applied() - 1);
    trial.maintainFully();
    trial.checkpoint();
    trial.apply(60);
    trial.restore();
    trial.apply(60);
    trial.checkpoint();
  }

  private static void crashAndRecover(Trial trial, long nth) {
    SimDisk.Crash kind = nth % 3 == 0 ? SimDisk.Crash.PROCESS : SimDisk.Crash.POWER_LOSS;
    trial.disk.crashAt(nth, kind);
    assertThatThrownBy(() -> doEverything(trial)).isInstanceOf(SimDisk.Crashed.class);
    trial.crash(kind);
    // Recovery may be cut short as well, and what it found may not have been synced yet.
    trial.disk.crashAt(1 + nth % 7, SimDisk.Crash.POWER_LOSS);
    try {
      trial.openAfresh();
    } catch (SimDisk.Crashed expected) {
      trial.restart(SimDisk.Crash.PROCESS);
    }
    trial.restart(SimDisk.Crash.POWER_LOSS);
    trial.checkRecovered();
  }

  @Test
  void aCopyStillReadsAfterItsChangesBreakOff() {
    trials(
        8,
        trial -> {
          trial.apply(2000);
          trial.checkpoint();
          trial.apply(500);
          Workload.Delta delta = trial.next(2 * Batch.ROWS);
          assertThatThrownBy(() -> trial.apply(delta, breakingOff(BatchCursor.of(delta.batches()))))
              .hasMessage("the peer is gone");
          trial.checkAll();
          trial.openAfresh().ifPresent(Copy::close);
          trial.checkRecovered();
        });
  }

  @Test
  void aRestoreThatBreaksOffLeavesWhatWasStored() {
    trials(
        4,
        trial -> {
          trial.apply(2000);
          trial.checkpoint();
          long stored = trial.applied();
          long later = trial.next(Batch.ROWS).number();
          assertThatThrownBy(() -> trial.restore(later, 0, breakingOff(trial.versions(later, 0))))
              .hasMessage("the peer is gone");
          trial.checkAll();
          trial.openAfresh().ifPresent(Copy::close);
          assertThat(trial.applied()).isEqualTo(stored);
          assertThat(trial.disk.openFiles()).isLessThanOrEqualTo(trial.disk.files().size());
          trial.checkRecovered();
        });
  }

  private static BatchCursor breakingOff(BatchCursor source) {
    return () -> {
      Batch batch = source.next();
      if (batch == null) {
        throw SqlState.NODE_UNREACHABLE.error("the peer is gone");
      }
      return batch;
    };
  }

  @Test
  void aFullDiskFailsWritesAndHarmsNothing() {
    trials(
        4,
        trial -> {
          int failures = 0;
          for (int round = 0; round < 10; round++) {
            trial.apply(500);
            trial.disk.capacity(trial.disk.usedBytes() + trial.random.nextInt(4 << round * 2));
            if (!Trial.survives(SqlState.DISK_FULL, () -> trial.apply(1500))) {
              failures++;
              trial.checkSome();
              trial.disk.capacity(Long.MAX_VALUE);
              trial.openAfresh().ifPresent(Copy::close);
              continue;
            }
            List<Runnable> calls =
                List.of(trial::maintainFully, trial::checkpoint, trial::maintainFully);
            for (Runnable call : calls) {
              failures += Trial.survives(SqlState.DISK_FULL, call) ? 0 : 1;
            }
            trial.checkSome();
            if (round % 4 == 0 && !Trial.survives(SqlState.DISK_FULL, trial::restore)) {
              trial.checkSome();
            }
            trial.disk.capacity(Long.MAX_VALUE);
            trial.checkpoint();
          }
          assertThat(failures).as("calls that met the full disk").isPositive();
          trial.restart(SimDisk.Crash.POWER_LOSS);
          trial.checkRecovered();
        });
  }

  @Test
  void aFlippedBitGivesTheRightAnswerOrDamaged() {
    trials(
        48,
        trial -> {
          for (int round = 0; round < 4; round++) {
            trial.apply(300);
            trial.copy().maintain();
            trial.checkpoint();
          }
          trial.restart(SimDisk.Crash.POWER_LOSS);
          String file = trial.disk.flipBit().orElseThrow();
          boolean restarts = trial.random.nextBoolean();
          if (!restarts
              || Trial.survives(SqlState.DAMAGED, () -> trial.restart(SimDisk.Crash.PROCESS))) {
            assertThat(Trial.survives(SqlState.DAMAGED, trial.copy()::verify))
                .as("verify passes with a flipped bit in %s", file)
                .isFalse();
            // Neither a read nor a rewrite may pass the damage on as good data.
            Trial.survives(SqlState.DAMAGED, trial::checkAll);
            if (Trial.survives(SqlState.DAMAGED, () -> trial.apply(600))) {
              trial.dropHistory(1);
              Trial.survives(SqlState.DAMAGED, trial::maintainFully);
            }
            Trial.survives(SqlState.DAMAGED, trial::checkAll);
            Trial.survives(SqlState.DAMAGED, trial::checkSome);
          }
          long last = trial.workload.last();
          trial.restore(last, 0, trial.versions(last, 0)).ifPresent(Copy::close);
          trial.checkRecovered();
        });
  }

  @Test
  void littleMemoryGivesRightAnswersOrOutOfMemory() {
    trials(
        4,
        1 << 20,
        trial -> {
          int id = trial.workload.addBytesColumn();
          trial.apply(20);
          trial.checkpoint();
          for (int rows = 100; rows < 10_000; rows *= 4) {
            Workload.Delta delta =
                trial.workload.addUpserts(rows, _ -> Map.of(id, trial.workload.noise(300)));
            if (!Trial.survives(SqlState.OUT_OF_MEMORY, () -> trial.apply(delta))) {
              break;
            }
            trial.checkSome();
            Trial.survives(SqlState.OUT_OF_MEMORY, trial::maintainFully);
            Trial.survives(SqlState.OUT_OF_MEMORY, trial::checkpoint);
          }
          trial.checkAll();
          trial.restart(SimDisk.Crash.PROCESS);
          trial.checkAll();
          long last = trial.workload.last();
          Trial.survives(
              SqlState.OUT_OF_MEMORY,
              () -> trial.restore(last, 0, trial.versions(last, 0)).ifPresent(Copy::close));
          trial.checkAll();
        });
  }
}
