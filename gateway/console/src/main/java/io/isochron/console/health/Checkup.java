package io.isochron.console.health;

import io.isochron.gateway.traffic.Latencies;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What one look at a node has found. */
public final class Checkup {
  private final List<Trouble> troubles = new ArrayList<>();
  private final Map<Metric, Map<String, Double>> readings = new EnumMap<>(Metric.class);
  private final Map<Metric, Latencies.Counts> spans = new EnumMap<>(Metric.class);

  void add(Trouble trouble) {
    troubles.add(trouble);
  }

  void put(Metric metric, double value) {
    put(metric, "", value);
  }

  void put(Metric metric, boolean truth) {
    put(metric, truth ? 1 : 0);
  }

  void put(Metric metric, String label, double value) {
    readings.computeIfAbsent(metric, _ -> new TreeMap<>()).put(label, value);
  }

  void put(Metric metric, Latencies.Counts counts) {
    spans.put(metric, counts);
  }

  public boolean isReady() {
    return troubles.stream().noneMatch(Trouble::unready);
  }

  public List<Trouble> troubles() {
    return troubles;
  }

  /** Each metric's values, by the value of its label. */
  public Map<Metric, Map<String, Double>> readings() {
    return readings;
  }

  public Map<Metric, Latencies.Counts> spans() {
    return spans;
  }
}
