package io.isochron.host;

import io.isochron.catalog.state.Table;
import io.isochron.nodeapi.HealthCalls.DiskOutlook;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Tells from a day's samples how fast a disk fills. Stages and merges come and go, so it compares
 * the emptiest moment of the first third of that time with that of the last. Not thread-safe.
 */
final class DiskTrend {
  private static final long DAY_SECONDS = Duration.ofDays(1).toSeconds();
  private static final long FEWEST_SECONDS = 60;

  /** What a disk held, so many seconds after any fixed moment. */
  record Sample(long second, long freeBytes, Map<Integer, Long> tableBytes) {}

  private final List<Sample> samples = new ArrayList<>();

  void add(Sample sample) {
    samples.removeIf(it -> it.second < sample.second - DAY_SECONDS);
    samples.add(sample);
  }

  /** The time until the next sample is worth taking. */
  Duration pause() {
    return Duration.ofSeconds(Math.clamp(watchedSeconds() / 32, 10, 300));
  }

  private long watchedSeconds() {
    return samples.isEmpty() ? 0 : samples.getLast().second - samples.getFirst().second;
  }

  /** Needs a sample. */
  DiskOutlook outlook(Map<Integer, Table> tables) {
    Sample last = samples.getLast();
    Long rate = watchedSeconds() < FEWEST_SECONDS ? null : growthADay(it -> -it.freeBytes);
    return new DiskOutlook(
        last.tableBytes.values().stream().mapToLong(Long::longValue).sum(),
        Math.max(0, last.freeBytes),
        watchedSeconds(),
        rate,
        rate == null || rate <= 0 ? null : advice(tables));
  }

  private long growthADay(ToLongFunction<Sample> bytes) {
    long third = watchedSeconds() / 3;
    Sample early = least(bytes, samples.getFirst().second, third);
    Sample late = least(bytes, samples.getLast().second - third, third);
    double growth = (double) bytes.applyAsLong(late) - bytes.applyAsLong(early);
    return Math.round(growth * DAY_SECONDS / (watchedSeconds() - third));
  }

  private Sample least(ToLongFunction<Sample> bytes, long from, long seconds) {
    return samples.stream()
        .filter(it -> it.second >= from && it.second <= from + seconds)
        .min(Comparator.comparingLong(bytes))
        .orElseThrow();
  }

  private String advice(Map<Integer, Table> tables) {
    return tables.values().stream()
        .map(
            table -> Map.entry(table, growthADay(it -> it.tableBytes.getOrDefault(table.id(), 0L))))
        .filter(it -> it.getValue() > 0)
        .max(Map.Entry.comparingByValue())
        .map(it -> "\"%s\" grows most; %s".formatted(it.getKey().name(), policyFor(it.getKey())))
        .orElse(
            "no table grows on this node; if the cold store shares its disk, set retain_history");
  }

  private static String policyFor(Table table) {
    if (table.history().hotFor() == null) {
      return "set its hot_history, to move old versions to the cold store";
    }
    return "shorten its hot_history of %s or add nodes, and %s its retain_history if the cold store shares this disk"
        .formatted(
            table.history().hotFor(), table.history().retainFor() == null ? "set" : "shorten");
  }
}
