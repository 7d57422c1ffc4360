package io.isochron.core.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.SqlState;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StepsAheadTest {
  private final SystemScheduler scheduler = new SystemScheduler(2, _ -> {});
  private final StepsAhead<String> ahead = new StepsAhead<>(scheduler);

  @AfterEach
  void close() {
    scheduler.close();
  }

  @Test
  void resultsComeInOrderThoughALaterStepEndsFirst() {
    CompletableFuture<String> first = new CompletableFuture<>();
    ahead.add(1, first::join);
    ahead.add(1, () -> first.complete("first") ? "second" : "");

    assertThat(ahead.take()).isEqualTo("first");
    assertThat(ahead.take()).isEqualTo("second");
    assertThat(ahead.isEmpty()).isTrue();
  }

  @Test
  void theTakerDoesNotWaitForAFullPool() {
    CompletableFuture<Done> over = new CompletableFuture<>();
    for (int i = 0; i < scheduler.threads(Scheduler.Pool.AHEAD); i++) {
      var _ = scheduler.compute(Scheduler.Pool.AHEAD, over::join);
    }
    ahead.add(1, () -> "done");
    String result = ahead.take();
    over.complete(Done.DONE);

    assertThat(result).isEqualTo("done");
  }

  @Test
  void aLargeStepHasNoOtherBesideItAndItsFailureReachesTheTaker() {
    ahead.add(
        64 << 20,
        () -> {
          throw SqlState.DAMAGED.error("a bad page");
        });

    assertThat(ahead.isFull()).isTrue();
    assertThatThrownBy(ahead::take).hasMessage("a bad page");
    assertThat(ahead.isFull()).isFalse();
  }
}
