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
          "(\\S+ step=\\S+) .* window=(\\S+) .* per_s=(\\d+) .*" + Results.HISTOGRAM + "(\\S+)");

  private record Window(String of, String name) {}

  private static final class Sum {
    final Latencies latencies = new Latencies();
    long rate;
    int parts;
  }

  private Merge() {}

  static void print(List<Path> files) {
    Map<Window, Sum> sums = new LinkedHashMap<>();
    for (String line : files.stream().flatMap(file -> TextFiles.read(file).lines()).toList()) {
      Matcher timed = TIMED.matcher(line);
      if (timed.matches()) {
        Sum sum = sums.computeIfAbsent(new Window(timed.group(1), timed.group(2)), _ -> new Sum());
        sum.latencies.add(Latencies.decode(timed.group(4)));
        sum.rate += Long.parseLong(timed.group(3));
        sum.parts++;
      } else {
        System.out.println(line);
      }
    }
    sums.forEach(
        (window, sum) ->
            System.out.println(
                window.of
                    + Results.pairs("clients", sum.parts)
                    + Results.figures(window.name, sum.latencies, sum.rate)));
  }
}
