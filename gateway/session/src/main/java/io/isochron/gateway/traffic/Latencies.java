package io.isochron.gateway.traffic;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A histogram of spans. Thread-safe, and adding to it takes no lock and makes no object. */
public final class Latencies {
  /** Six steps to each power of ten, from 50 µs to 30 s. One more bucket takes the rest. */
  private static final long[] BOUNDS_NANOS =
      LongStream.iterate(1_000, scale -> scale * 10)
          .limit(7)
          .flatMap(scale -> LongStream.of(10, 15, 20, 30, 50, 70).map(step -> step * scale))
          .filter(bound -> bound >= 50_000 && bound <= 30_000_000_000L)
          .toArray();

  private final LongAdder[] buckets =
      Stream.generate(LongAdder::new).limit(BOUNDS_NANOS.length + 1).toArray(LongAdder[]::new);
  private final LongAdder sumNanos = new LongAdder();

  /** How many spans fell in each bucket. */
  public record Counts(long[] buckets, long sumNanos) {
    public long total() {
      return LongStream.of(buckets).sum();
    }

    Counts since(Counts earlier) {
      long[] added = new long[buckets.length];
      Arrays.setAll(added, i -> buckets[i] - earlier.buckets[i]);
      return new Counts(added, sumNanos - earlier.sumNanos);
    }

    /** Estimated as Prometheus does, as if each bucket's spans were spread evenly over it. */
    long nanosAt(double quantile) {
      double rank = quantile * total();
      for (int i = 0; i < BOUNDS_NANOS.length; i++) {
        if (buckets[i] > 0 && rank <= buckets[i]) {
          long from = i == 0 ? 0 : BOUNDS_NANOS[i - 1];
          return from + Math.round((BOUNDS_NANOS[i] - from) * rank / buckets[i]);
        }
        rank -= buckets[i];
      }
      return BOUNDS_NANOS[BOUNDS_NANOS.length - 1];
    }
  }

  /** The longest span of each bucket but the last. */
  public static LongStream boundsNanos() {
    return LongStream.of(BOUNDS_NANOS);
  }

  public void add(long nanos) {
    int found = Arrays.binarySearch(BOUNDS_NANOS, nanos);
    buckets[found >= 0 ? found : ~found].increment();
    sumNanos.add(nanos);
  }

  public Counts counts() {
    return new Counts(Stream.of(buckets).mapToLong(LongAdder::sum).toArray(), sumNanos.sum());
  }
}
