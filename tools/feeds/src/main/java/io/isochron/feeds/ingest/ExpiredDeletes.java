package io.isochron.feeds.ingest;

import io.isochron.core.error.SqlState;
import io.isochron.feeds.ingest.TopicAdmin.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A compacted topic keeps a tombstone only for a time. After that nothing but a gap in the offsets
 * is left of a delete, and the table would keep its row.
 */
record ExpiredDeletes(TopicAdmin admin, Layout layout, List<Ingest.Skip> skips) {
  private static final Duration POLL = Duration.ofMillis(50);

  /**
   * Looks ahead before anything is saved, since a new delta would hide how long ingest was away.
   */
  void requireNone(List<Long> offsets, long appliedMillis) {
    long horizon = System.currentTimeMillis() - admin.tombstoneMillis();
    if (appliedMillis == 0 || appliedMillis >= horizon) {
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

  private void requireSkipped(int partition, long first, long last) {
    if (skips.stream().noneMatch(it -> it.covers(partition, first) && it.covers(partition, last))) {
      throw SqlState.HISTORY_GONE.error(
          "topic %s, partition %d, offset %d: Kafka may have compacted a delete away with its tombstone, since the last delta is older than delete.retention.ms; ingest the topic into a new table, or to go on without what is gone, run again with --skip %2$d:%3$d-%4$d"
              .formatted(admin.topic().name(), partition, first, last));
    }
  }
}
