package io.isochron.torture;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostMachinesTest extends TortureRuns {
  @ParameterizedTest
  @ValueSource(strings = {"machine-lost", "large-copies-lost", "many-tables-lost"})
  void aMachineThatIsLostIsHealedAndEveryPromiseHolds(String name) {
    assertPasses("--case=" + name, "--seconds=0");
  }
}
