package io.isochron.console;

import io.isochron.console.health.Checkup;
import io.isochron.console.health.Metric;
import io.isochron.console.http.Response;
import io.isochron.gateway.traffic.Latencies;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.stream.DoubleStream;

/**
 * Writes a checkup as Prometheus reads it. Only this class names the library, which is therefore
 * loaded at the first scrape and costs a starting node nothing.
 */
final class Prometheus {
  private static final PrometheusRegistry JVM = new PrometheusRegistry();

  static {
    ProcessMetrics.builder().register(JVM);
    JvmMemoryMetrics.builder().register(JVM);
    JvmBufferPoolMetrics.builder().register(JVM);
    JvmGarbageCollectorMetrics.builder().register(JVM);
  }

  private Prometheus() {}

  static Response page(Checkup checkup) {
    MetricSnapshots.Builder metrics = MetricSnapshots.builder();
    JVM.scrape().forEach(metrics::metricSnapshot);
    checkup
        .readings()
        .forEach(
            (metric, values) ->
                metrics.metricSnapshot(
                    metric.isCounter() ? counter(metric, values) : gauge(metric, values)));
    checkup.spans().forEach((metric, counts) -> metrics.metricSnapshot(histogram(metric, counts)));
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, metrics.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Response(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private static MetricSnapshot gauge(Metric metric, Map<String, Double> values) {
    GaugeSnapshot.Builder gauge =
        GaugeSnapshot.builder().name(metric.fullName()).help(metric.help());
    values.forEach(
        (label, value) ->
            gauge.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(labels(metric, label))
                    .value(value)
                    .build()));
    return gauge.build();
  }

  private static MetricSnapshot counter(Metric metric, Map<String, Double> values) {
    CounterSnapshot.Builder counter =
        CounterSnapshot.builder().name(metric.fullName()).help(metric.help());
    values.forEach(
        (label, value) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(labels(metric, label))
                    .value(value)
                    .build()));
    return counter.build();
  }

  private static MetricSnapshot histogram(Metric metric, Latencies.Counts counts) {
    double[] bounds =
        DoubleStream.concat(
                Latencies.boundsNanos().mapToDouble(nanos -> nanos / 1e9),
                DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();
    return HistogramSnapshot.builder()
        .name(metric.fullName())
        .help(metric.help())
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, counts.buckets()))
                .sum(counts.sumNanos() / 1e9)
                .build())
        .build();
  }

  private static Labels labels(Metric metric, String value) {
    return metric.label().isEmpty() ? Labels.EMPTY : Labels.of(metric.label(), value);
  }
}
