package io.isochron.feeds.ingest;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Shows {@link Repeats} a topic's records, and before them those of an earlier ingest that they may
 * repeat. No event reaches Kafka before its commit, which says how far back to read.
 */
final class RepeatWatch {
  private final EarlierRecords earlier;
  private final List<Long> next;
  private final boolean hasKey;
  private final Envelope.Reader envelopes = new Envelope.Reader();
  private Repeats repeats;
  private long knownSinceMillis;

  /** The records begin at {@code offsets}. */
  RepeatWatch(EarlierRecords earlier, List<Long> offsets, boolean hasKey) {
    this.earlier = earlier;
    this.hasKey = hasKey;
    next = new ArrayList<>(offsets);
    repeats = new Repeats(hasKey);
    knownSinceMillis = offsets.stream().allMatch(it -> it == 0) ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  List<ConsumerRecord<byte[], byte[]>> marked(List<ConsumerRecord<byte[], byte[]>> records) {
    for (ConsumerRecord<byte[], byte[]> record : records) {
      SentEvent event = SentEvent.of(record, envelopes);
      Envelope envelope = event.envelope();
      SourcePlace place = event.place();
      // A snapshot's rows repeat nothing, so only the last records matter to them.
      long millis =
          envelope == null || place == null || envelope.op.equals("r")
              ? record.timestamp()
              : place.millis();
      if (millis - EarlierRecords.SKEW_MILLIS < knownSinceMillis) {
        knownSinceMillis = millis - 2 * EarlierRecords.SKEW_MILLIS;
        repeats = new Repeats(hasKey);
        earlier.read(knownSinceMillis, next, it -> repeats.mark(SentEvent.of(it, envelopes)));
      }
      repeats.mark(event);
      next.set(record.partition(), record.offset() + 1);
    }
    return records;
  }
}
