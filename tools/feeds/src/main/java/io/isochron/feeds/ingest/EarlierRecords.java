package io.isochron.feeds.ingest;

import io.isochron.feeds.ingest.TopicAdmin.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Reads records again that have been applied. So what is known of them needs no other store. */
record EarlierRecords(TopicAdmin admin, Layout layout) {
  /** How far the source's clock may be ahead of the one that stamps records. */
  static final long SKEW_MILLIS = 60_000;

  /** However old they are, so many of each partition's offsets are read. */
  private static final int LEAST = 8;

  private static final Duration POLL = Duration.ofMillis(50);

  /** Is given each record. */
  interface Taker<E extends Exception> {
    void take(ConsumerRecord<byte[], byte[]> record) throws E;
  }

  List<TopicReader.Start> starts() {
    try (TopicReader reader = new TopicReader(admin, layout, _ -> 0)) {
      return reader.starts();
    }
  }

  /** Gives out those of a time or later that come before an offset for each partition. */
  <E extends Exception> void read(long sinceMillis, List<Long> before, Taker<E> taker) throws E {
    if (before.stream().allMatch(it -> it == 0)) {
      return;
    }
    try (TopicReader reader = new TopicReader(admin, layout, EventTime::nanos)) {
      List<Long> since = reader.since(sinceMillis);
      List<Long> earliest = reader.earliest();
      List<Long> latest = reader.latest();
      List<Long> from = new ArrayList<>();
      List<Long> to = new ArrayList<>();
      for (int partition = 0; partition < before.size(); partition++) {
        long end = Math.min(before.get(partition), latest.get(partition));
        long start = Math.max(earliest.get(partition), Math.min(since.get(partition), end - LEAST));
        from.add(start < end ? start : latest.get(partition));
        to.add(end);
      }
      reader.seek(from, Collections.nCopies(from.size(), 0L), List.of());
      while (!reader.hasReached(to)) {
        for (ConsumerRecord<byte[], byte[]> record : reader.poll(POLL)) {
          if (record.offset() < to.get(record.partition())) {
            taker.take(record);
          }
        }
      }
    }
  }
}
