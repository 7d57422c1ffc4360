package io.isochron.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.executor.exchange.ReportPool;
import io.isochron.executor.exchange.ReportUser;
import io.isochron.executor.exchange.Resources;
import io.isochron.executor.exchange.Sizes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FairReportsTest {
  /** It has two turns. */
  private final ReportPool pool = Pools.of(Sizes.STANDARD, 2);

  private Resources admitted(String user) {
    Resources report = pool.lease(() -> user);
    report.admit(() -> {});
    return report;
  }

  /** Returns once the report waits in line. */
  private CompletableFuture<Resources> queued(String user) {
    CompletableFuture<Boolean> waits = new CompletableFuture<>();
    CompletableFuture<Resources> turn =
        Pools.SCHEDULER.spawn(
            () -> {
              Resources report = pool.lease(() -> user);
              report.admit(() -> waits.complete(true));
              waits.complete(false);
              return report;
            });
    assertThat(waits.join()).isTrue();
    return turn;
  }

  @Test
  void aUserWhoHasNoReportGoesAheadOfOneWhoHasMany() {
    Resources first = admitted("hog");
    Resources second = admitted("hog");
    CompletableFuture<Resources> third = queued("hog");
    Resources anns = admitted("ann");
    CompletableFuture<Resources> bobs = queued("bob");

    anns.close();
    bobs.join().close();
    assertThat(third).isNotDone();
    first.close();
    third.join().close();
    second.close();
    assertThat(pool.freeTurns()).isEqualTo(2);
  }

  @Test
  void aReportThatWaitsForALockGivesItsTurnToTheLine() {
    AtomicBoolean waitsForLock = new AtomicBoolean();
    ReportUser session =
        new ReportUser() {
          @Override
          public String name() {
            return "ann";
          }

          @Override
          public boolean waitsForLock() {
            return waitsForLock.get();
          }
        };
    try (Resources _ = admitted("ann");
        Resources waiter = pool.lease(session)) {
      waiter.admit(() -> {});
      CompletableFuture<Resources> next = queued("ann");
      waitsForLock.set(true);
      next.join().close();
      assertThat(pool.freeTurns()).as("the other report has kept its turn").isEqualTo(1);
    }
  }

  @Test
  void aUsersJobsRunWhileAnothersKeepEveryThread() {
    CompletableFuture<Done> release = new CompletableFuture<>();
    try (Resources hog = pool.lease(() -> "hog");
        Resources ann = pool.lease(() -> "ann")) {
      for (int i = 0; i < 4 * Pools.SCHEDULER.threads(Scheduler.Pool.REPORT); i++) {
        var _ = hog.start(release::join);
      }
      CompletableFuture<Done> ran = new CompletableFuture<>();
      var _ = ann.start(() -> ran.complete(Done.DONE));
      assertThat(ran.join()).isEqualTo(Done.DONE);
    } finally {
      release.complete(Done.DONE);
    }
  }
}
