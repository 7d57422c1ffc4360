package io.isochron.bench.fleet;

import io.isochron.cli.kestrel.Latencies;
import io.isochron.config.TextFiles;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Adds up the clients' histograms window by window, and passes their other lines through. */
final class Merge {
  private static final Pattern TIMED =
      Pattern.compile(
          "(\\S+ step=\\S+) .* window=(\\S+) .* per_s=(\\d+) .* unsent=(\\d+) late_p99_ms=(\\S+)"
              + Results.HISTOGRAM
              + "(\\S+)");

  private record Window(String of, String name) {}

  private Merge() {}

  static void print(List<Path> files) {
    Map<Window, Figures> sums = new LinkedHashMap<>();
    for (String line : files.stream().flatMap(file -> TextFiles.read(file).lines()).toList()) {
      Matcher timed = TIMED.matcher(line);
      if (timed.matches()) {
        sums.merge(
            new Window(timed.group(1), timed.group(2)),
            new Figures(
                Latencies.decode(timed.group(6)),
                Long.parseLong(timed.group(3)),
                Long.parseLong(timed.group(4)),
                Double.parseDouble(timed.group(5))),
            Figures::plus);
      } else {
        System.out.println(line);
      }
    }
    sums.forEach(
        (window, sum) ->
            System.out.println(window.of + Results.pairs("window", window.name) + sum.pairs()));
  }
}
