package io.isochron.torture;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tests on real processes, in classes that can run side by side. Each run fails unless its faults
 * fired and its history keeps every promise.
 */
abstract class TortureRuns {
  static final String SMALL_TABLE = "--rows=64000";
  static final String FEW_READS = "--rate=200";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path work;

  void assertPasses(String... options) {
    List<String> all = new ArrayList<>(List.of(options));
    all.add("--work=" + work);
    all.add("--port=" + Integer.getInteger("isochron.torture.port", 0));
    assertThat(Torture.run(all.toArray(String[]::new)))
        .as("the exit code; the output says why")
        .isZero();
  }
}
