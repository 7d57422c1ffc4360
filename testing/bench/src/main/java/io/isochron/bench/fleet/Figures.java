package io.isochron.bench.fleet;

import io.isochron.cli.kestrel.Latencies;

/**
 * One window's requests, of one client or of several.
 *
 * @param took from sending each to its answer
 * @param rate the answers a second
 * @param unsent those that found no free connection in time
 * @param lateMillis the p99 of the time from falling due to being sent, in the worst client
 */
record Figures(Latencies took, long rate, long unsent, double lateMillis) {
  Figures plus(Figures other) {
    Latencies both = new Latencies();
    both.add(took);
    both.add(other.took);
    return new Figures(
        both, rate + other.rate, unsent + other.unsent, Math.max(lateMillis, other.lateMillis));
  }

  String pairs() {
    return Results.pairs(
        "count", took.reads(),
        "per_s", rate,
        "p50_ms", took.millisAt(50),
        "p99_ms", took.millisAt(99),
        "p999_ms", took.millisAt(99.9),
        "longest_ms", took.longestMillis(),
        "errors", took.failures(),
        "unsent", unsent,
        "late_p99_ms", lateMillis);
  }
}
