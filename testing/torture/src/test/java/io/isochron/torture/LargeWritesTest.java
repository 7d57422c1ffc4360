package io.isochron.torture;

import org.junit.jupiter.api.Test;

class LargeWritesTest extends TortureRuns {
  @Test
  void aDeltaThatAnEngineHadHalfAppliedIsFinishedAfterItsCrash() {
    assertPasses("--case=half-applied", SMALL_TABLE, FEW_READS);
  }

  @Test
  void lookupsSeeADeltaWhileItsStageDrains() {
    assertPasses("--case=drain", SMALL_TABLE, FEW_READS);
  }

  @Test
  void largeWritesInARowSurviveTheDeathOfEveryNode() {
    assertPasses("--case=bursts", SMALL_TABLE, "--faults=restart_all", "--seconds=0");
  }

  @Test
  void writesThatOutrunTheEnginesStopNoNode() {
    assertPasses("--case=overload", "--seconds=0");
  }
}
