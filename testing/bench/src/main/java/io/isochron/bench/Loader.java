package io.isochron.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.cli.kestrel.Workload;
import io.isochron.client.ConnectionSettings;
import io.isochron.core.error.SqlState;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Loads files into the shipments table from a process of its own. */
final class Loader {
  static final String LAUNCHER = System.getProperty("isochron.launcher", "isochron");

  private static final String LAST_LINE = "delta ";

  private Loader() {}

  /** Runs {@code isochron load} as a user would, and returns as soon as it prints its delta. */
  static long run(ConnectionSettings settings, Workload workload, List<Path> files)
      throws IOException {
    return run(List.of(), settings, workload, files);
  }

  /** The same, with some words before the command that have it run elsewhere. */
  static long run(
      List<String> entry, ConnectionSettings settings, Workload workload, List<Path> files)
      throws IOException {
    List<String> command = new ArrayList<>(entry);
    command.addAll(List.of(LAUNCHER, "load", ShipmentsTable.NAME, "--no-header"));
    command.add("--columns=" + String.join(",", workload.shape().columns()));
    files.forEach(file -> command.add(file.toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().putAll(settings.variables());
    try (BufferedReader output = builder.start().inputReader(UTF_8)) {
      return output
          .lines()
          .filter(line -> line.startsWith(LAST_LINE))
          .map(line -> Long.parseLong(line.substring(LAST_LINE.length())))
          .findFirst()
          .orElseThrow(() -> SqlState.UNAVAILABLE.error("the load failed"));
    }
  }
}
