package io.isochron.torture;

import org.junit.jupiter.api.Test;

class MemberFaultsTest extends TortureRuns {
  @Test
  void membersRestartBesideADeadOneUnaided() {
    assertPasses("--case=death-and-restart", "--seconds=0");
  }

  @Test
  void aLeaderThatIsKilledOrFreezesCostsNoAnswer() {
    assertPasses("--case=lost-leader", "--seconds=0");
  }

  @Test
  void aLeaderThatRunsAThirdOfTheTimeIsReplaced() {
    assertPasses("--case=slow-leader", "--seconds=0");
  }
}
