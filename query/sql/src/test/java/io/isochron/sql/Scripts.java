package io.isochron.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** The SQL files among the tests' resources. */
final class Scripts {
  private Scripts() {}

  static String text(String name) throws IOException {
    try (InputStream in = Scripts.class.getResourceAsStream(name)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  /** The statements of a file that has one to a line. */
  static List<String> lines(String name) throws IOException {
    return text(name).lines().filter(line -> !line.isEmpty() && !line.startsWith("--")).toList();
  }
}
