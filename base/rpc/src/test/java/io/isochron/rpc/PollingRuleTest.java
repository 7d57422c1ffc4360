package io.isochron.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollingRuleTest {
  private int runnable = 40;
  private final PollingRule rule = new PollingRule(12, () -> runnable);

  private boolean settle(double worked, double lost) {
    boolean polls = false;
    for (int period = 0; period < 20; period++) {
      polls = rule.after(worked, lost);
    }
    return polls;
  }

  @Test
  void loopsPollOnlyWhileTheyHaveWorkOnACrowdedMachine() {
    assertThat(settle(0.5, 0)).isTrue();
    assertThat(rule.after(0, 0)).isFalse();
    runnable = 12;
    assertThat(settle(0.5, 0)).isFalse();
  }

  @Test
  void loopsThatKeepLosingTheirCoresRestAndThenTryAgain() {
    settle(0.5, 0);
    assertThat(rule.after(0.5, 0.9)).as("after a single pause").isTrue();
    assertThat(settle(0.5, 0.5)).isFalse();
    assertThat(settle(0.5, 0)).isFalse();
    settle(0.5, 0);
    assertThat(settle(0.5, 0)).isTrue();
  }
}
