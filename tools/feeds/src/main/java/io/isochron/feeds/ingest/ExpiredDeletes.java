package io.isochron.feeds.ingest;

import io.isochron.core.error.SqlState;
import io.isochron.feeds.ingest.TopicAdmin.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A compacted topic keeps a tombstone only for a time. After that nothing but a gap in the offsets
 * is left of a delete, and the table would keep its row.
 */
final class ExpiredDeletes {
  private static final Duration POLL = Duration.ofMillis(50);

  /** Kafka's default. A first pass over a topic is taken to be quicker than this. */
  private static final long USUAL_MILLIS = Duration.ofDays(1).toMillis();

  private static final int MOST_GAPS = 1_000_000;

  private final String topic;
  private final List<Ingest.Skip> skips;
  private final Supplier<OptionalLong> retention;

  /** The first and last offsets of each partition's gaps from before any record was read. */
  private final Map<Integer, NavigableMap<Long, Long>> harmless = new HashMap<>();

  private int harmlessGaps;

  /** {@code retention} is as {@link TopicAdmin#tombstoneMillis}, which may change at any time. */
  ExpiredDeletes(String topic, List<Ingest.Skip> skips, Supplier<OptionalLong> retention) {
    this.topic = topic;
    this.skips = skips;
    this.retention = retention;
  }

  /** How long a tombstone surely stays. */
  long tombstoneMillis() {
    return retention.get().orElse(0);
  }

  /**
   * Looks ahead before anything is saved.
   *
   * @param since as in {@link Backlog}
   */
  void lookAhead(TopicAdmin admin, Layout layout, List<Long> offsets, long since) {
    long millis = tombstoneMillis();
    long horizon = System.currentTimeMillis() - millis;
    if (since == 0 ? millis >= USUAL_MILLIS : since > horizon) {
      return;
    }
    try (TopicReader reader = new TopicReader(admin, layout, _ -> 0)) {
      List<Long> latest = reader.latest();
      if (since == 0) {
        // A tombstone goes only after its key's earlier records, so these gaps leave no row behind.
        visitGaps(reader, offsets, latest, this::excuse);
        return;
      }
      List<Long> young = reader.since(horizon);
      List<Long> to =
          IntStream.range(0, young.size())
              .mapToObj(
                  it -> Math.min(latest.get(it), Math.max(young.get(it), offsets.get(it)) + 1))
              .toList();
      boolean isKnown = retention.get().isPresent();
      visitGaps(
          reader,
          offsets,
          to,
          gap -> {
            if (gap.first() < to.get(gap.partition())) {
              requireExcused(gap, isKnown);
            }
            return true;
          });
    }
  }

  /** Goes on for as long as the visitor says so. */
  private void visitGaps(
      TopicReader reader, List<Long> from, List<Long> to, Predicate<Gap> visitor) {
    reader.seek(from, Collections.nCopies(from.size(), 0L), skips);
    for (boolean goesOn = true; goesOn && !reader.hasReached(to); ) {
      List<Gap> gaps = new ArrayList<>(Gap.before(reader.poll(POLL)));
      gaps.addAll(reader.passed());
      goesOn = gaps.stream().allMatch(visitor);
    }
  }

  private boolean excuse(Gap gap) {
    NavigableMap<Long, Long> gaps = harmless.computeIfAbsent(gap.partition(), _ -> new TreeMap<>());
    Map.Entry<Long, Long> last = gaps.lastEntry();
    gaps.put(
        last != null && last.getValue() + 1 == gap.first() ? last.getKey() : gap.first(),
        gap.last());
    return ++harmlessGaps < MOST_GAPS;
  }

  /**
   * For gaps that were just met.
   *
   * @param since as {@link Backlog#since} gives it
   * @param young as {@link TopicReader#since}
   */
  void requireNoneIn(List<Gap> met, long since, LongFunction<List<Long>> young) {
    List<Gap> gaps = met.stream().filter(it -> !isExcused(it)).toList();
    if (gaps.isEmpty()) {
      return;
    }
    OptionalLong millis = retention.get();
    long horizon = System.currentTimeMillis() - millis.orElse(0);
    if (since <= horizon) {
      List<Long> firstYoung = young.apply(horizon);
      gaps.stream()
          .filter(it -> it.first() <= firstYoung.get(it.partition()))
          .forEach(it -> requireExcused(it, millis.isPresent()));
    }
  }

  private boolean isExcused(Gap gap) {
    Map.Entry<Long, Long> known =
        harmless
            .getOrDefault(gap.partition(), Collections.emptyNavigableMap())
            .floorEntry(gap.first());
    return known != null && known.getValue() >= gap.last()
        || skips.stream()
            .anyMatch(
                it ->
                    it.covers(gap.partition(), gap.first())
                        && it.covers(gap.partition(), gap.last()));
  }

  private void requireExcused(Gap gap, boolean isRetentionKnown) {
    if (!isExcused(gap)) {
      String cause =
          isRetentionKnown
              ? "since ingest has been behind for longer than delete.retention.ms; ingest the topic into a new table"
              : "and this user may not see the topic's delete.retention.ms; allow it DescribeConfigs on the topic";
      throw SqlState.HISTORY_GONE.error(
          "topic %s, partition %d, offset %d: Kafka may have compacted a delete away with its tombstone, %s, or to go on without what is gone, run again with --skip %2$d:%3$d-%5$d"
              .formatted(topic, gap.partition(), gap.first(), cause, gap.last()));
    }
  }
}
