package io.isochron.torture;

import org.junit.jupiter.api.Test;

class ServerFaultsTest extends TortureRuns {
  @Test
  void promisesHoldWhileRealServersAreKilledPausedEmptiedAndSetBack() {
    assertPasses("--case=real-engines", "--seconds=0");
  }
}
