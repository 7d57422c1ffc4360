package io.isochron.core.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class WorkGateTest {
  private final WorkGate gate = new WorkGate(Duration.ofMillis(1));

  @Test
  void aTaskWaitsUntilTheGateOpens() {
    CompletableFuture<Boolean> passed = new CompletableFuture<>();
    Thread task = new Thread(() -> gate.pass(() -> passed.complete(true)));

    gate.whileClosed(
        () -> {
          task.start();
          while (task.getState() != Thread.State.WAITING && task.isAlive()) {
            Thread.onSpinWait();
          }
          assertThat(passed).isNotDone();
        });

    assertThat(passed.join()).isTrue();
  }

  @Test
  void aLongTaskDoesNotKeepTheActionFromRunningNorLaterTasks() {
    AtomicBoolean ran = new AtomicBoolean();

    gate.pass(Futures.asSupplier(() -> gate.whileClosed(() -> ran.set(true))));

    assertThat(gate.pass(ran::get)).isTrue();
  }
}
