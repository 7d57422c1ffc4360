package io.isochron.cli.kestrel;

import io.isochron.core.error.SqlState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.TimeUnit;
import java.util.zip.DataFormatException;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/** How long some reads took, from their scheduled start. A failed read is endlessly slow. */
public final class Latencies {
  private static final long ENDLESS_MICROS = TimeUnit.HOURS.toMicros(1);

  private final Histogram micros = new ConcurrentHistogram(ENDLESS_MICROS, 3);

  public void record(long nanos) {
    micros.recordValue(Math.clamp(nanos / 1000, 0, ENDLESS_MICROS));
  }

  public void recordFailure() {
    micros.recordValue(ENDLESS_MICROS);
  }

  public void add(Latencies other) {
    micros.add(other.micros);
  }

  /** As text, in HdrHistogram's compressed form. */
  public String encode() {
    ByteBuffer bytes = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(bytes);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), length));
  }

  public static Latencies decode(String text) {
    Latencies decoded = new Latencies();
    try {
      decoded.micros.add(
          Histogram.decodeFromCompressedByteBuffer(
              ByteBuffer.wrap(Base64.getDecoder().decode(text)), 0));
    } catch (DataFormatException | IllegalArgumentException e) {
      throw SqlState.INVALID_PARAMETER.error("a histogram is damaged: " + e.getMessage(), e);
    }
    return decoded;
  }

  /** The longest that any read took which did not fail. */
  public double longestMillis() {
    long longest = 0;
    for (HistogramIterationValue step : micros.recordedValues()) {
      longest = step.getValueIteratedTo() < ENDLESS_MICROS ? step.getValueIteratedTo() : longest;
    }
    return longest / 1000.0;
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
