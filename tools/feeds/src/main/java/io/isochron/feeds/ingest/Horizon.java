package io.isochron.feeds.ingest;

import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Finds a time such that all which a topic held then has been read. */
final class Horizon {
  private final TopicReader reader;
  private long passedNanos = System.nanoTime();

  /** Where the partitions ended at {@link #askedNanos}, until that is reached. */
  private @Nullable List<Long> ends;

  private long askedNanos;

  Horizon(TopicReader reader) {
    this.reader = reader;
  }

  /** Until it has first advanced, a time before any record was read. */
  long passedNanos() {
    return passedNanos;
  }

  /** {@code spare} has the records that the reader has given, and that count as unread. */
  void advance(List<ConsumerRecord<byte[], byte[]>> spare) {
    if (ends == null) {
      askedNanos = System.nanoTime();
      ends = reader.latest();
    }
    List<Long> goal = ends;
    if (reader.hasReached(goal)
        && spare.stream().allMatch(it -> it.offset() >= goal.get(it.partition()))) {
      passedNanos = askedNanos;
      ends = null;
    }
  }
}
