package io.isochron.bench.fleet;

import io.isochron.cli.kestrel.Latencies;
import io.isochron.cli.kestrel.Observer;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Times one kind of request in successive windows. A request belongs to the window in which it fell
 * due, however late it ends, so the next window never waits for it. Thread-safe.
 */
final class Timings implements Observer {
  private static final Duration STALL = Duration.ofMillis(500);

  /** By then every request of a window has been answered or has failed. */
  private static final Duration SETTLED = Duration.ofMinutes(2);

  private record Window(String name, Latencies took, Latencies late, LongAdder unsent) {}

  private record Stall(Instant second, String gateway) {}

  private final Results results;
  private final String kind;
  private final LongSupplier nanoTime;
  private final NavigableMap<Long, Window> byStart = new ConcurrentSkipListMap<>();
  private final Map<Stall, LongSummaryStatistics> stalls = new LinkedHashMap<>();

  Timings(Results results, String kind, LongSupplier nanoTime) {
    this.results = results;
    this.kind = kind;
    this.nanoTime = nanoTime;
  }

  /** Ends the present window, if any, and begins another. */
  void begin(String name) {
    long now = nanoTime.getAsLong();
    byStart.put(now, new Window(name, new Latencies(), new Latencies(), new LongAdder()));
    reportEndedBy(now - SETTLED.toNanos());
  }

  /** Ends the last window. What falls due from now on is not reported. */
  void end() {
    begin("");
  }

  /** Reports the windows that are left. Call it once all requests have ended. */
  void report() {
    reportEndedBy(Long.MAX_VALUE);
  }

  @Override
  public void answered(String gateway, long lateNanos, long tookNanos) {
    inWindow(
        lateNanos + tookNanos,
        window -> {
          window.took.record(tookNanos);
          window.late.record(lateNanos);
          if (tookNanos >= STALL.toNanos()) {
            noteStall(gateway, tookNanos);
          }
        });
  }

  @Override
  public void failed(long nanosSinceDue) {
    inWindow(nanosSinceDue, window -> window.took.recordFailure());
  }

  @Override
  public void unsent(long nanosSinceDue) {
    inWindow(nanosSinceDue, window -> window.unsent.increment());
  }

  private void inWindow(long nanosSinceDue, Consumer<Window> action) {
    Map.Entry<Long, Window> window = byStart.floorEntry(nanoTime.getAsLong() - nanosSinceDue);
    if (window != null) {
      action.accept(window.getValue());
    }
  }

  private synchronized void noteStall(String gateway, long nanos) {
    Instant sent = Instant.now().minusNanos(nanos).truncatedTo(ChronoUnit.SECONDS);
    stalls
        .computeIfAbsent(new Stall(sent, gateway), _ -> new LongSummaryStatistics())
        .accept(nanos);
  }

  private synchronized void reportEndedBy(long time) {
    for (Map.Entry<Long, Window> entry : List.copyOf(byStart.entrySet())) {
      Long end = byStart.higherKey(entry.getKey());
      if (end != null && end <= time) {
        Window window = entry.getValue();
        long served = window.took.reads() - window.took.failures();
        long rate = Math.round(served * 1e9 / (end - entry.getKey()));
        results.timed(
            kind,
            window.name,
            new Figures(window.took, rate, window.unsent.sum(), window.late.millisAt(99)));
        byStart.remove(entry.getKey());
      }
    }
    stalls.forEach(
        (stall, nanos) ->
            results.note(
                "stall",
                "of",
                kind,
                "sent",
                stall.second,
                "gateway",
                stall.gateway,
                "count",
                nanos.getCount(),
                "longest_ms",
                nanos.getMax() / 1_000_000));
    stalls.clear();
  }
}
