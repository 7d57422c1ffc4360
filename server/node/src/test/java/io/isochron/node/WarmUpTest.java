package io.isochron.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.config.Roles;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.LocalDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  @Test
  void eachEngineRunsTheReportsAndLeavesNothingBehind(@TempDir Path folder) {
    Disk disk = new LocalDisk(folder, UUID.randomUUID());
    for (String engine : List.of("row", "column", "memory", "analytic")) {
      assertThat(WarmUp.run(Roles.engine(engine), disk, 1)).as(engine).isEqualTo(12);
      assertThat(disk.list()).isEmpty();
    }
  }
}
