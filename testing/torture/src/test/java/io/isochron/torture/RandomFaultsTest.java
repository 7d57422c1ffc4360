package io.isochron.torture;

import org.junit.jupiter.api.Test;

class RandomFaultsTest extends TortureRuns {
  @Test
  void promisesHoldUnderEveryKindOfFault() {
    assertPasses("--seconds=60");
  }
}
