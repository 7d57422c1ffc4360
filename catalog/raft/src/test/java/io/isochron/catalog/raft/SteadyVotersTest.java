package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SteadyVotersTest {
  private static final Voters ONE = new Voters(1, Map.of("catalog-1", "here"), Map.of());
  private static final Voters NONE = new Voters(0, Map.of(), Map.of());

  private final SteadyVoters steady = new SteadyVoters();

  @Test
  void aReadingDuringAChangeGivesTheVotersFromBefore() {
    steady.beginChange(ONE);
    assertThat(steady.read(() -> NONE)).isEqualTo(ONE);
  }

  @Test
  void aReaderThatIsPausedThroughAWholeChangeDoesNotSeeItsMiddle() {
    AtomicBoolean changed = new AtomicBoolean();
    Voters read =
        steady.read(
            () -> {
              if (changed.getAndSet(true)) {
                return ONE;
              }
              steady.beginChange(ONE);
              steady.endChange();
              return NONE;
            });
    assertThat(read).isEqualTo(ONE);
  }
}
