package io.isochron.torture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.cli.kestrel.FreePorts;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tests on real processes, in classes that can run side by side. Each run fails unless its faults
 * fired and its history keeps every promise.
 */
abstract class TortureRuns {
  static final String SMALL_TABLE = "--rows=64000";
  static final String FEW_READS = "--rate=200";
  private static final int SHOWN_LINES = 12;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path work;

  private int firstPort;

  @BeforeEach
  void claimPorts() throws IOException {
    Integer fixed = Integer.getInteger("isochron.torture.port");
    firstPort = fixed != null ? fixed : FreePorts.claim();
  }

  /** All the cases together would hold most of the ranges that there are. */
  @AfterEach
  void releasePorts() throws IOException {
    FreePorts.release(firstPort);
  }

  void assertPasses(String... options) {
    List<String> all = new ArrayList<>(List.of(options));
    all.add("--work=" + work);
    all.add("--port=" + firstPort);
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
    assertThat(exit).withFailMessage(() -> summary(printed.toString(UTF_8))).isZero();
  }

  /**
   * The cause, the seed, the last steps, the nodes' last warnings, and the cause again. It is
   * short, so that the end of a build's output has room for those of several runs.
   */
  private static String summary(String output) {
    String cause = output.substring(Math.max(0, output.lastIndexOf(Torture.CAUSE)));
    List<String> steps = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    String node = "";
    for (String line : output.lines().toList()) {
      if (line.matches("\\d\\d:\\d\\d:\\d\\d .*")) {
        steps.add(line);
      } else if (line.startsWith("the log of ")) {
        node = line.split(" ", -1)[3];
      } else if (line.matches("  \\S+Z (WARN|ERROR) .*")) {
        warnings.add(line.replaceFirst("  \\S+T(\\S+)Z", "$1 " + node));
      }
    }
    Collections.sort(warnings);
    String seed = output.lines().filter(it -> it.startsWith("seed ")).findFirst().orElse("");
    return "%.300s%n%s%n%s%s%s".formatted(cause, seed, last(steps), last(warnings), cause);
  }

  private static String last(List<String> lines) {
    return lines.stream()
        .skip(Math.max(0, lines.size() - SHOWN_LINES))
        .map("%.200s%n"::formatted)
        .collect(Collectors.joining());
  }
}
