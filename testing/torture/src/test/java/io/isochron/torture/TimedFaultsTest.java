package io.isochron.torture;

import org.junit.jupiter.api.Test;

class TimedFaultsTest extends TortureRuns {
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
  void aDeposedLeaderGivesNoStaleDelta() {
    assertPasses("--case=deposed-leader");
  }
}
