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
  private final List<Long> applied;
  private final long appliedMillis;
  private final boolean hasKey;
  private final Envelope.Reader envelopes = new Envelope.Reader();
  private Repeats repeats;
  private long knownSinceMillis;

  /** The records begin at {@code offsets}. Those before were applied by {@code appliedMillis}. */
  RepeatWatch(EarlierRecords earlier, List<Long> offsets, long appliedMillis, boolean hasKey) {
    applied = offsets;
    this.appliedMillis = appliedMillis;
    this.earlier = earlier;
    this.hasKey = hasKey;
    next = new ArrayList<>(offsets);
    repeats = new Repeats(hasKey, Long.MIN_VALUE);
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
        repeats = new Repeats(hasKey, hasKey ? Long.MIN_VALUE : deletedUntilMillis());
        earlier.read(knownSinceMillis, next, it -> repeats.mark(SentEvent.of(it, envelopes)));
      }
      repeats.mark(event);
      next.set(record.partition(), record.offset() + 1);
    }
    return records;
  }

  /**
   * The latest commit that an event can have which has been applied, and which Kafka has deleted.
   */
  private long deletedUntilMillis() {
    long until = Long.MIN_VALUE;
    for (TopicReader.Start start : earlier.starts()) {
      long taken =
          next.get(start.partition()) > applied.get(start.partition())
              ? System.currentTimeMillis()
              : appliedMillis;
      if (start.offset() > 0) {
        until = Math.max(until, Math.min(start.millis(), taken) + EarlierRecords.SKEW_MILLIS);
      }
    }
    return until;
  }
}
