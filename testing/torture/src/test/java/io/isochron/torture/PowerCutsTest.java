package io.isochron.torture;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class PowerCutsTest extends TortureRuns {
  @Test
  void membersWithOldDisksServeAgainAfterAPowerCutUnderEitherGate() {
    assumeTrue(
        System.getenv("CI") != null || Files.isWritable(Path.of("/dev/loop-control")),
        "mounting the nodes' disks needs Linux and root");
    assertPasses("--case=power-cuts", "--seconds=0");
  }
}
