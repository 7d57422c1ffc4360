package io.isochron.core.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SignalTest {
  @AutoClose private final SystemScheduler scheduler = new SystemScheduler(1, _ -> {});
  private final Signal signal = new Signal();

  @Test
  void theRaiseThatMakesAConditionHoldEndsTheWaitOnItsOwnThread() {
    AtomicInteger level = new AtomicInteger();
    CompletableFuture<Boolean> holds =
        signal.when(() -> level.get() == 2, scheduler.deadline(Duration.ofHours(1)));

    level.set(1);
    signal.raise();
    assertThat(holds).isNotDone();

    level.set(2);
    signal.raise();
    assertThat(holds).isCompletedWithValue(true);
  }

  @Test
  void aWaitEndsAtItsDeadlineAndLeavesNoWaiterBehind() {
    AtomicInteger looks = new AtomicInteger();
    CompletableFuture<Boolean> holds =
        signal.when(() -> looks.incrementAndGet() < 0, scheduler.deadline(Duration.ofMillis(1)));

    assertThat(holds.join()).isFalse();
    signal.raise();
    int before = looks.get();
    signal.raise();
    assertThat(looks).hasValue(before);
  }
}
