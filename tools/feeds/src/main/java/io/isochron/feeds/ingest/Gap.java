package io.isochron.feeds.ingest;

import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Offsets that hold no record, both included: compacted, aborted, or the ends of transactions. */
record Gap(int partition, long first, long last) {
  /** For records that a {@link TopicReader} has given. */
  static List<Gap> before(List<ConsumerRecord<byte[], byte[]>> records) {
    return records.stream()
        .filter(it -> TopicReader.gapStart(it) < it.offset())
        .map(it -> new Gap(it.partition(), TopicReader.gapStart(it), it.offset() - 1))
        .toList();
  }

  Line passing() {
    return Line.passing(partition, last);
  }
}
