package io.isochron.cli.kestrel;

import java.util.concurrent.TimeUnit;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** How long some reads took, from their scheduled start. A failed read is endlessly slow. */
public final class Latencies {
  private static final long ENDLESS_MICROS = TimeUnit.HOURS.toMicros(1);

  private final Histogram micros = new ConcurrentHistogram(ENDLESS_MICROS, 3);

  public void record(long nanos) {
    micros.recordValue(Math.clamp(nanos / 1000, 0, ENDLESS_MICROS));
  }

  void recordFailure() {
    micros.recordValue(ENDLESS_MICROS);
  }

  public long reads() {
    return micros.getTotalCount();
  }

  public long failures() {
    return micros.getCountAtValue(ENDLESS_MICROS);
  }

  /** Infinite if a failed read lies at this percentile. */
  public double millisAt(double percentile) {
    long value = micros.getValueAtPercentile(percentile);
    return value >= ENDLESS_MICROS ? Double.POSITIVE_INFINITY : value / 1000.0;
  }
}
