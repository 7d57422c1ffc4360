package io.isochron.torture;

import org.junit.jupiter.api.Test;

class TimedFaultsTest extends TortureRuns {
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
  void theCommitEntryAloneDecidesADeadGatewaysWrite() {
    assertPasses("--case=gateway-at-commit");
  }

  @Test
  void aWriteCannotCommitWithoutTheRestOfADeadStream() {
    assertPasses("--case=joined-stream");
  }

  @Test
  void aWipedSealerDoesNotCountAsADisk() {
    assertPasses("--case=sealer-wiped");
  }

  @Test
  void nodesThatAreCutOffFromTheLeaderAloneCarryOn() {
    assertPasses("--case=cut-link");
  }

  @Test
  void writesThatOutrunTheEnginesStopNoNode() {
    assertPasses("--case=overload", "--seconds=0");
  }

  @Test
  void aDeposedLeaderGivesNoStaleDelta() {
    assertPasses("--case=deposed-leader");
  }
}
