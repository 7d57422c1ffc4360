package io.isochron.feeds.ingest;

import io.isochron.core.error.SqlState;
import io.isochron.feeds.ingest.TopicAdmin.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A compacted topic keeps a tombstone only for a time. After that nothing but a gap in the offsets
 * is left of a delete, and the table would keep its row.
 */
record ExpiredDeletes(String topic, List<Ingest.Skip> skips, long tombstoneMillis) {
  private static final Duration POLL = Duration.ofMillis(50);

  /**
   * Looks ahead before anything is saved, since a new delta would hide how long ingest was away.
   *
   * @param since as in {@link Backlog}
   */
  void requireNone(TopicAdmin admin, Layout layout, List<Long> offsets, long since) {
    long horizon = System.currentTimeMillis() - tombstoneMillis;
    if (since == 0 || since >= horizon) {
      return;
    }
    try (TopicReader reader = new TopicReader(admin, layout, _ -> 0)) {
      List<Long> young = reader.since(horizon);
      List<Long> latest = reader.latest();
      List<Long> to =
          IntStream.range(0, young.size())
              .mapToObj(
                  it -> Math.min(latest.get(it), Math.max(young.get(it), offsets.get(it)) + 1))
              .toList();
      List<Long> next = new ArrayList<>(offsets);
      reader.seek(offsets, Collections.nCopies(offsets.size(), 0L), skips);
      while (!reader.hasReached(to)) {
        for (ConsumerRecord<byte[], byte[]> record : reader.poll(POLL)) {
          long first = next.set(record.partition(), record.offset() + 1);
          if (first < record.offset() && first < to.get(record.partition())) {
            requireSkipped(record.partition(), first, record.offset() - 1);
          }
        }
      }
    }
  }

  /**
   * For records that were just fetched.
   *
   * @param since as {@link Backlog#behindSince} gives it
   * @param young as {@link TopicReader#since}
   */
  void requireNoneBefore(
      List<ConsumerRecord<byte[], byte[]>> records, long since, LongFunction<List<Long>> young) {
    long horizon = System.currentTimeMillis() - tombstoneMillis;
    if (since == 0 || since >= horizon) {
      return;
    }
    List<Long> firstYoung = null;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      long first = TopicReader.gapStart(record);
      if (first < record.offset()) {
        firstYoung = firstYoung == null ? young.apply(horizon) : firstYoung;
        if (first <= firstYoung.get(record.partition())) {
          requireSkipped(record.partition(), first, record.offset() - 1);
        }
      }
    }
  }

  private void requireSkipped(int partition, long first, long last) {
    if (skips.stream().noneMatch(it -> it.covers(partition, first) && it.covers(partition, last))) {
      throw SqlState.HISTORY_GONE.error(
          "topic %s, partition %d, offset %d: Kafka may have compacted a delete away with its tombstone, since ingest has been behind for longer than delete.retention.ms; ingest the topic into a new table, or to go on without what is gone, run again with --skip %2$d:%3$d-%4$d"
              .formatted(topic, partition, first, last));
    }
  }
}
