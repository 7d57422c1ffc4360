package io.isochron.engine.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class SharedStepTest {
  private final SharedStep step = new SharedStep();
  private final List<String> runs = new ArrayList<>();

  @Test
  void aRunServesThoseWhoAskedBeforeItBeganAndNobodyElse() {
    List<BooleanSupplier> meanwhile = new ArrayList<>();
    BooleanSupplier early = step.ask(() -> runs.add("early"));
    BooleanSupplier first =
        step.ask(() -> runs.add("first") && meanwhile.add(step.ask(() -> runs.add("late"))));

    assertThat(List.of(first, early)).allMatch(BooleanSupplier::getAsBoolean);
    assertThat(meanwhile).allMatch(BooleanSupplier::getAsBoolean);
    assertThat(runs).containsExactly("first", "late");
  }

  @Test
  void aRunThatFailsServesNobody() {
    BooleanSupplier other = step.ask(() -> runs.add("other"));
    assertThat(step.ask(() -> false).getAsBoolean()).isFalse();
    assertThat(other.getAsBoolean()).isTrue();
    assertThat(runs).containsExactly("other");
  }
}
