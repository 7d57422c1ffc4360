package io.isochron.testkit.tools;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The ends of nodes' logs, for a failure's message. CI keeps no files. */
public final class LogTails {
  private static final int LINES = 8;
  private static final int LINE_WIDTH = 240;

  private LogTails() {}

  public static String of(List<String> nodes, Function<String, Path> log) {
    return nodes.stream()
        .map(node -> "the log of " + node + " ends:\n" + tail(log.apply(node)))
        .collect(Collectors.joining());
  }

  /** Of a stack trace, only the messages are kept. */
  private static String tail(Path log) {
    try {
      List<String> lines =
          new String(Files.readAllBytes(log), UTF_8)
              .lines()
              .filter(line -> !line.startsWith("\t"))
              .toList();
      return lines.subList(Math.max(0, lines.size() - LINES), lines.size()).stream()
          .map(line -> "  " + line.substring(0, Math.min(line.length(), LINE_WIDTH)) + "\n")
          .collect(Collectors.joining());
    } catch (IOException e) {
      return "  " + e + "\n";
    }
  }
}
