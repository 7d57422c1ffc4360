package io.isochron.cli.demo;

import static io.isochron.cli.kestrel.ShipmentsTable.ENGINES;

import com.google.errorprone.annotations.FormatMethod;
import io.isochron.cli.kestrel.Latencies;
import io.isochron.cli.kestrel.ShipmentsTable.Progress;
import io.isochron.cli.kestrel.ShipmentsTable.ShardState;
import java.io.Console;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The demo's output, in 80 columns. A terminal gets a map of the shards that is redrawn in place. A
 * log gets a line each second, and the map once a step ends.
 */
final class Display {
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int CHECKSUM_SHOWN = 12;
  private static final String ESCAPE = "\u001B[";

  private final PrintStream out;
  private final boolean terminal;
  private final long start = System.nanoTime();
  private long lastLine = start;
  private int linesToRedraw;
  private @Nullable Latencies reads;

  private Display(PrintStream out, boolean terminal) {
    this.out = out;
    this.terminal = terminal;
  }

  @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again without a terminal.
  static Display onStandardOutput() {
    Console console = System.console();
    boolean terminal =
        console != null && console.isTerminal() && !"dumb".equals(System.getenv("TERM"));
    return new Display(System.out, terminal);
  }

  /** Shows these reads under each map from now on. */
  void follow(Latencies latencies) {
    reads = latencies;
  }

  @FormatMethod
  void step(String format, Object... values) {
    String text = String.format(Locale.ROOT, format, values);
    out.println();
    print(
        String.format(
            Locale.ROOT, "%3.0fs %s", (System.nanoTime() - start) / 1e9, styled("1", text)));
  }

  @FormatMethod
  void note(String format, Object... values) {
    print("     " + String.format(Locale.ROOT, format, values));
  }

  void awaitEnter(String prompt) {
    note("%s", prompt);
    var _ = IO.readln();
  }

  /** Shows how far the engines are; {@code last} if this picture is to stay. */
  void progress(Progress progress, boolean last) {
    if (terminal || last) {
      List<String> lines = new ArrayList<>();
      ENGINES.forEach(engine -> lines.add(map(progress, engine)));
      if (reads != null) {
        lines.add(
            String.format(
                Locale.ROOT,
                "%12s %,d so far, %d failed; p50 %.2f ms, p99 %.2f ms",
                "reads",
                reads.reads(),
                reads.failures(),
                reads.millisAt(50),
                reads.millisAt(99)));
      }
      String erase = linesToRedraw == 0 ? "" : ESCAPE + linesToRedraw + "F" + ESCAPE + "J";
      print(erase + String.join("\n", lines));
      linesToRedraw = last ? 0 : lines.size();
    } else if (System.nanoTime() - lastLine >= LOG_INTERVAL_NANOS) {
      note(
          "Shards applied: %s.",
          ENGINES.stream()
              .map(engine -> engine + " " + progress.count(engine, ShardState.APPLIED))
              .collect(Collectors.joining(", ")));
    }
  }

  private String map(Progress progress, String engine) {
    StringBuilder cells = new StringBuilder();
    for (ShardState shard : progress.shards(engine)) {
      cells.append(
          switch (shard) {
            case APPLIED -> styled("32", "#");
            case BEHIND -> ".";
            case DOWN -> styled("31", "x");
          });
    }
    return String.format(
        Locale.ROOT, "%12s %s %2d", engine, cells, progress.count(engine, ShardState.APPLIED));
  }

  /** A row of the closing table, with the start of each checksum. */
  void checksums(String delta, String rows, List<String> checksums) {
    StringBuilder cells = new StringBuilder();
    for (String checksum : checksums) {
      String shown = checksum.substring(0, Math.min(CHECKSUM_SHOWN, checksum.length()));
      cells.append("  ").append(shown).repeat(' ', CHECKSUM_SHOWN - shown.length());
    }
    note("%5s %10s%s", delta, rows, cells.toString().stripTrailing());
  }

  private String styled(String style, String text) {
    return terminal ? ESCAPE + style + "m" + text + ESCAPE + "0m" : text;
  }

  private void print(String text) {
    out.println(text);
    lastLine = System.nanoTime();
  }
}
