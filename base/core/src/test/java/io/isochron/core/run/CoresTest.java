package io.isochron.core.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.isochron.core.run.Scheduler.Pool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Asks Linux where the pools' threads really are. */
class CoresTest {
  @BeforeEach
  void needsTwoCores() {
    assumeTrue(Cores.allowed() >= 2);
  }

  private static Scheduler scheduler(Cores cores) {
    return new SystemScheduler(2, 2, cores, _ -> {}, _ -> {});
  }

  private static int niceness() {
    try {
      String stat = Files.readString(Path.of("/proc/thread-self/stat"));
      return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void bulkWorkStaysOffTheSparedCoresWhoeverStartsItsThreads() {
    Scheduler scheduler = scheduler(Cores.sparing(1, false));
    BitSet rest = Linux.affinity();
    rest.clear(rest.nextSetBit(0));

    for (Pool pool : Pool.values()) {
      if (pool != Pool.LOOKUP) {
        assertThat(scheduler.call(Pool.LOOKUP, () -> scheduler.call(pool, Linux::affinity)))
            .isEqualTo(rest);
      }
    }
    assertThat(scheduler.call(Pool.LOOKUP, Linux::affinity)).isEqualTo(Linux.affinity());
  }

  @Test
  void bulkWorkIsNicerInAProcessThatPointReadsDoNotWaitFor() {
    assumeTrue(niceness() == 0);
    Scheduler first = scheduler(Cores.sparing(0, true));
    Scheduler other = scheduler(Cores.sparing(0, false));

    assertThat(first.call(Pool.WRITE, CoresTest::niceness))
        .isLessThan(other.call(Pool.WRITE, CoresTest::niceness));
    assertThat(other.call(Pool.WRITE, CoresTest::niceness))
        .isLessThan(other.call(Pool.BACKGROUND, CoresTest::niceness));
    assertThat(other.call(Pool.LOOKUP, CoresTest::niceness)).isZero();
    assertThat(other.call(Pool.WRITE, Linux::affinity)).isEqualTo(Linux.affinity());
  }

  @Test
  void timersMayUseTheSparedCoresOnlyWherePointReadsWaitForThem() {
    assertThat(coresOfTimers(Cores.sparing(1, true))).isEqualTo(Linux.affinity());
    assertThat(coresOfTimers(Cores.sparing(1, false)).cardinality()).isEqualTo(Cores.allowed() - 1);
  }

  private static BitSet coresOfTimers(Cores cores) {
    CompletableFuture<BitSet> found = new CompletableFuture<>();
    scheduler(cores).after(Duration.ZERO, () -> found.complete(Linux.affinity()));
    return found.join();
  }

  @Test
  void anotherProgramIsLeftTheCoresOfBulkWork() {
    Cores cores = Cores.sparing(1, false);

    assertThat(Cores.without(cores.sparedList(), Linux.affinity()))
        .isEqualTo(scheduler(cores).call(Pool.WRITE, Linux::affinity));
  }

  @Test
  void oneCoreIsAlwaysLeftForBulkWork() {
    Scheduler scheduler = scheduler(Cores.sparing(1000, false));

    assertThat(scheduler.call(Pool.WRITE, Linux::affinity).cardinality()).isOne();
  }
}
