package io.isochron.bench.fleet;

import io.isochron.config.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One client's results, a line each: a kind, then {@code name=value} pairs. Those in the file also
 * have their histograms, which {@link Merge} adds up. Thread-safe.
 */
record Results(String step, int client, @Nullable Path file) {
  static final String HISTOGRAM = " histogram=";

  void note(String kind, Object... pairs) {
    print(kind + origin() + pairs(pairs), "");
  }

  void timed(String kind, String window, Figures figures) {
    if (figures.took().reads() + figures.unsent() > 0) {
      print(
          kind + origin() + pairs("window", window) + figures.pairs(),
          HISTOGRAM + figures.took().encode());
    }
  }

  private String origin() {
    return pairs(
        "step", step, "client", client, "at", Instant.now().truncatedTo(ChronoUnit.SECONDS));
  }

  static String pairs(Object... pairs) {
    StringBuilder line = new StringBuilder();
    for (int i = 0; i < pairs.length; i += 2) {
      Object value = pairs[i + 1];
      String text =
          value instanceof Double number
              ? String.format(Locale.ROOT, "%.2f", number)
              : value.toString();
      line.append(' ').append(pairs[i]).append('=').append(text.replace('\n', ' '));
    }
    return line.toString();
  }

  private synchronized void print(String line, String more) {
    System.out.println(line);
    if (file != null) {
      try {
        Files.writeString(
            file, line + more + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      } catch (IOException e) {
        throw TextFiles.failure("write", file, e);
      }
    }
  }
}
