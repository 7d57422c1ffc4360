package io.isochron.torture;

import org.junit.jupiter.api.Test;

class RandomFaultsTest extends TortureRuns {
  @Test
  void promisesHoldUnderEveryKindOfFault() {
    assertPasses("--seconds=60");
  }

  @Test
  void promisesHoldWhileRealServersAreKilledPausedEmptiedAndSetBack() {
    assertPasses("--case=real-engines", "--seconds=0");
  }
}
