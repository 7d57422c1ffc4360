package io.isochron.torture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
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
  private static final int SHOWN_CHARACTERS = 30_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path work;

  void assertPasses(String... options) {
    List<String> all = new ArrayList<>(List.of(options));
    all.add("--work=" + work);
    all.add("--port=" + Integer.getInteger("isochron.torture.port", 0));
    PrintStream console = System.out;
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    int exit;
    System.setOut(new PrintStream(printed, true, UTF_8));
    try {
      exit = Torture.run(all.toArray(String[]::new));
    } finally {
      System.setOut(console);
      console.print(printed.toString(UTF_8));
    }
    // The end has the broken rule, the nodes' logs and the seed.
    String output = printed.toString(UTF_8);
    assertThat(exit)
        .withFailMessage(() -> output.substring(Math.max(0, output.length() - SHOWN_CHARACTERS)))
        .isZero();
  }
}
