package io.isochron.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.engine.Copy;
import io.isochron.engine.EngineProvider;
import io.isochron.testkit.sim.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * What {@link Engine} and {@link Copy} promise, as tests. An engine's module extends this class and
 * gives its provider. The tests of answers and of faults are inherited; those here use threads.
 */
@Execution(ExecutionMode.CONCURRENT)
public abstract class EngineContract extends FaultContract {
  /** Long enough that only a call that is really stuck takes it. */
  private static final long PATIENCE_SECONDS = 120;

  @Test
  void theServiceLoaderFindsTheEngine() {
    assertThat(ServiceLoader.load(EngineProvider.class).stream().map(it -> it.get().name()))
        .contains(provider().name());
  }

  @Test
  void aStalledApplyShowsNothingAndHoldsUpNobody() {
    trials(
        4,
        trial -> {
          for (int round = 0; round < 3; round++) {
            Workload.Delta delta = trial.next(3000);
            BatchCursor changes = BatchCursor.of(delta.batches());
            AtomicInteger calls = new AtomicInteger();
            trial.apply(
                delta,
                () -> {
                  Batch batch = changes.next();
                  if (batch == null || calls.incrementAndGet() == 2) {
                    await(start(() -> readAndTidy(trial)));
                  }
                  return batch;
                });
          }
          trial.checkRecovered();
        });
  }

  @Test
  void historyThatIsAddedLateGivesTheSameAnswers() {
    trials(
        12,
        trial -> {
          assumeTrue(trial.engine().addsHistory());
          for (int round = 0; round < 6; round++) {
            trial.apply(1 + trial.random.nextInt(3000));
          }
          long delta = trial.applied();
          trial.restore(delta, delta, trial.versions(delta, delta)).ifPresent(Copy::close);
          trial.apply(500);

          trial.addHistory(
              trial.reader.delta(0, delta / 2),
              () -> {
                trial.apply(2000);
                readAndTidy(trial);
              });

          long floor = trial.floor();
          trial.checkRecovered();
          assertThat(trial.floor()).as("the floor after a restart").isEqualTo(floor);
        });
  }

  private static void readAndTidy(Trial trial) {
    trial.checkAll();
    trial.copy().maintain();
    trial.checkpoint();
    trial.copy().verify();
    trial.checkSome();
  }

  @Test
  void readsAndUpkeepRunBesideApplies() {
    trials(
        4,
        trial -> {
          for (int round = 0; round < 120; round++) {
            trial.workload.addRandom(round % 10 == 0 ? 2500 : 1 + trial.random.nextInt(100));
          }
          AtomicBoolean applying = new AtomicBoolean(true);
          Semaphore readsDone = new Semaphore(0);
          long floor = trial.workload.lastChange(trial.reader.delta(0, trial.workload.last()) / 8);
          List<Future<?>> others = new ArrayList<>();
          for (int thread = 0; thread < 3; thread++) {
            Reader reader = new Reader(trial.workload, trial.random.split());
            boolean scans = thread == 0;
            others.add(
                repeat(
                    applying,
                    () -> {
                      long last = trial.copy().applied();
                      if (scans && last >= floor) {
                        reader.checkSome(trial.copy(), floor, last);
                      } else if (last >= floor) {
                        reader.checkLookup(trial.copy(), reader.delta(floor, last), 50);
                      }
                      readsDone.release();
                    }));
          }
          SplittableRandom random = trial.random.split();
          others.add(
              repeat(
                  applying,
                  () -> {
                    switch (random.nextInt(12)) {
                      case 0, 1 -> trial.checkpoint();
                      case 2 -> trial.dropHistory(Math.min(floor, trial.applied()));
                      case 3 -> trial.copy().verify();
                      default -> trial.copy().maintain();
                    }
                  }));
          try {
            while (trial.applied() < trial.workload.last()) {
              trial.apply(0);
              // Keeps pace with the readers, so that they see many different states.
              readsDone.drainPermits();
              while (!readsDone.tryAcquire(4) && others.stream().noneMatch(Future::isDone)) {
                LockSupport.parkNanos(100_000);
              }
            }
          } finally {
            applying.set(false);
            others.forEach(EngineContract::await);
          }
          trial.checkAll();
          trial.restart(SimDisk.Crash.POWER_LOSS);
          trial.checkRecovered();
        });
  }

  private static Future<?> repeat(AtomicBoolean running, Runnable task) {
    return start(
        () -> {
          while (running.get()) {
            task.run();
          }
        });
  }

  private static Future<?> start(Runnable task) {
    return CompletableFuture.runAsync(task, Thread.ofPlatform().daemon()::start);
  }

  private static void await(Future<?> task) {
    try {
      task.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | InterruptedException | TimeoutException e) {
      throw new AssertionError("another thread failed or is stuck: " + e.getMessage(), e);
    }
  }
}
