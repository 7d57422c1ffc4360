package io.isochron.loader.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.loader.load.Parts.Try;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A part is repeated only where its gateway, and no other, is to blame. */
class PartsTest {
  private static final long SECOND = 1_000_000_000;
  private static final long BYTES = 1000;

  private long now;
  private final Parts<String> parts = new Parts<>(new long[] {BYTES, BYTES, 20 * BYTES}, () -> now);

  private record Sent(long readBytes, long waitedNanos) implements Parts.Pace {}

  private Try<String> begin(int part, String gateway, long read, long waitedSeconds) {
    Try<String> one = Objects.requireNonNull(parts.begin(part, gateway, gateway));
    parts.time(one, new Sent(read, waitedSeconds * SECOND));
    return one;
  }

  private void finishAfter(String gateway, long seconds) {
    Try<String> one = begin(0, gateway, BYTES, 0);
    now += seconds * SECOND;
    parts.finish(one, true);
  }

  private List<Integer> overdue(String lagging) {
    return parts.overdue(2, lagging::equals).stream().map(it -> it.getFirst().part).toList();
  }

  @Test
  void noneIsWhileAllAreSlowOrItIsLargerOrItsOwnReadingIsSlow() {
    Try<String> waiting = begin(1, "b", BYTES, 20);
    begin(2, "b", BYTES, 100);
    assertThat(overdue("")).isEmpty();
    finishAfter("a", 10);
    assertThat(overdue("")).isEmpty();
    now += 1000 * SECOND;
    parts.time(waiting, new Sent(1, 0));
    assertThat(overdue("")).isEmpty();
  }

  @Test
  void oneThatIsSetToTakeFarLongerIsRepeatedOnceAndTheFirstToFinishCounts() {
    finishAfter("a", 1);
    Try<String> slow = begin(1, "b", BYTES / 10, 2);
    assertThat(overdue("")).containsExactly(1);
    assertThat(overdue("")).isEmpty();
    Try<String> again = begin(1, "a", 0, 0);
    assertThat(overdue("b")).isEmpty();
    assertThat(parts.finish(again, true)).containsExactly(slow);
    assertThat(parts.finish(slow, false)).isNull();
    assertThat(parts.begin(1, "b", "b")).isNull();
  }

  @Test
  void aLaggingGatewaysPartNeedsNoOtherToCompareWith() throws InterruptedException {
    Try<String> slow = begin(1, "b", 0, 0);
    assertThat(overdue("a")).isEmpty();
    assertThat(overdue("b")).containsExactly(1);
    assertThat(parts.fail(slow)).isFalse();
    assertThat(parts.fail(begin(1, "a", 0, 0))).isTrue();
    assertThat(parts.await(Duration.ofMillis(1))).isFalse();
  }

  @Test
  void aRepeatThatCannotBeginFailsThePartOnlyIfNoOtherTryIsLeft() {
    Try<String> slow = begin(0, "a", 0, 0);
    assertThat(overdue("a")).containsExactly(0);
    assertThat(parts.forgo(0)).isTrue();
    assertThat(overdue("a")).containsExactly(0);
    assertThat(parts.fail(slow)).isFalse();
    assertThat(parts.forgo(0)).isFalse();
  }
}
