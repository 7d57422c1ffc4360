package io.isochron.torture;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AilingMachinesTest extends TortureRuns {
  @ParameterizedTest
  @ValueSource(strings = {"narrow-link", "machine-flaps", "machine-crawls", "packets-lost"})
  void aMachineThatAilsIsHealedAndEveryPromiseHolds(String name) {
    assertPasses("--case=" + name, "--seconds=0");
  }

  @Test
  void everyPromiseHoldsThoughAMachinesDiskIsSlow() {
    assumeTrue(
        System.getenv("CI") != null || Files.isWritable(Path.of("/dev/loop-control")),
        "mounting the nodes' disks needs Linux and root");
    assertPasses("--case=slow-disk", "--seconds=0");
  }
}
