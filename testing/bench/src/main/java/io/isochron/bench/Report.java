package io.isochron.bench;

import static io.isochron.cli.kestrel.ShipmentsTable.ENGINES;
import static java.util.Objects.requireNonNull;

import io.isochron.cli.kestrel.Latencies;
import io.isochron.cli.kestrel.Workload;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Prints a row for each delta as it ends, and the worst of them on the last line. */
final class Report {
  private static final double P99_MILLIS = 2;
  private static final double P999_MILLIS = 10;
  private static final String READS = " | %8s %7s %7s %7s %7s %6s";

  private final PrintStream out;
  private final List<Timing> timings = new ArrayList<>();
  private final List<Latencies> windows = new ArrayList<>();
  private final List<Latencies> outages = new ArrayList<>();

  Report(PrintStream out) {
    this.out = out;
  }

  void begin(Workload workload, Bench options) {
    out.printf(
        Locale.ROOT,
        "%,d rows, %d deltas of %,d%s, %s key, %s rows%s, seed %d; %,d reads/s on %d connections; %d cores%n%n",
        workload.baseRows(),
        options.deltas,
        workload.deltaRows(),
        options.ahead ? " back to back" : "",
        workload.shape().key(),
        workload.shape().width(),
        workload.shape().even() ? ", even updates" : "",
        workload.seed(),
        options.rate,
        options.connections,
        Runtime.getRuntime().availableProcessors());
    out.printf(
        "%-63s | %s%n",
        "               seconds from the loader's start", "reads within the write, ms");
    out.println(
        times("delta", "MB", "ack", engine -> engine, "all")
            + READS.formatted("reads", "p50", "p99", "p99.9", "max", "errors"));
  }

  void base(Timing timing) {
    out.println(times("base", timing));
  }

  void idle(Latencies reads) {
    out.println(times("idle", "", "", _ -> "", "") + reads(reads));
  }

  void delta(Timing timing, Latencies reads) {
    timings.add(timing);
    windows.add(reads);
    out.println(times(Long.toString(timing.delta()), timing) + reads(reads));
  }

  /** The reads while a node is away, or on its way back. */
  void outage(String name, Latencies reads) {
    out.println(times(name.toLowerCase(Locale.ROOT), "", "", _ -> "", "") + reads(reads));
    outages.add(reads);
  }

  void throttled(String engine, long rowsPerSecond) {
    out.printf(
        Locale.ROOT, "The %s engine now applies at most %,d rows/s.%n", engine, rowsPerSecond);
  }

  void totals(Map<String, Double> atOnce, Map<String, Double> later) {
    atOnce.forEach(
        (engine, first) -> {
          double second = requireNonNull(later.get(engine));
          out.printf(
              Locale.ROOT,
              "Totals in the %s engine: %.3f s right after the last delta, %.3f s later (%s times).%n",
              engine,
              first,
              second,
              number(first / second));
        });
  }

  void failure(@Nullable String first) {
    if (first != null) {
      out.println("The first read that failed: " + first);
    }
  }

  /** Each figure is the worst of any delta, so they need not all be of the same one. */
  void end(long checkedReads) {
    Timing worst = Collections.max(timings, Comparator.comparingDouble(Timing::applied));
    long bytes = timings.stream().mapToLong(Timing::bytes).sum();
    double p99 = worstMillisAt(99);
    double p999 = worstMillisAt(99.9);
    out.printf(
        Locale.ROOT,
        "%n%,d reads were right and fresh. Every engine has the right totals at every version.%n",
        checkedReads);
    outages.stream()
        .mapToDouble(reads -> reads.millisAt(100))
        .max()
        .ifPresent(stall -> out.println("longest read stall: stall=" + number(stall) + " ms"));
    out.printf(
        Locale.ROOT,
        "all deltas: loaded=%d bytes, cost=%s s/GB%n",
        bytes,
        number(timings.stream().mapToDouble(Timing::applied).sum() * 1e9 / bytes));
    out.printf(
        Locale.ROOT,
        "worst delta %d: applied=%s s ack=%s s p99=%s ms p99.9=%s ms errors=%d (read target %s)%n",
        worst.delta(),
        number(worst.applied()),
        number(timings.stream().mapToDouble(Timing::acknowledged).max().orElseThrow()),
        number(p99),
        number(p999),
        windows.stream().mapToLong(Latencies::failures).sum(),
        p99 <= P99_MILLIS && p999 <= P999_MILLIS ? "met" : "missed");
  }

  private double worstMillisAt(double percentile) {
    return windows.stream().mapToDouble(reads -> reads.millisAt(percentile)).max().orElseThrow();
  }

  private static String times(String name, Timing timing) {
    return times(
        name,
        Long.toString(timing.bytes() / 1_000_000),
        number(timing.acknowledged()),
        engine -> timing.engines().containsKey(engine) ? number(timing.engines().get(engine)) : "-",
        number(timing.applied()));
  }

  private static String times(
      String name, String megabytes, String ack, UnaryOperator<String> engine, String all) {
    List<String> cells = new ArrayList<>(List.of(name, megabytes, ack));
    ENGINES.stream().map(engine).forEach(cells::add);
    cells.add(all);
    return "%-6s %7s %7s %7s %7s %7s %8s %7s".formatted(cells.toArray());
  }

  private static String reads(Latencies reads) {
    return READS.formatted(
        reads.reads(),
        number(reads.millisAt(50)),
        number(reads.millisAt(99)),
        number(reads.millisAt(99.9)),
        number(reads.millisAt(100)),
        reads.failures());
  }

  static String number(double value) {
    return Double.isInfinite(value) ? "inf" : String.format(Locale.ROOT, "%.2f", value);
  }
}
