package io.isochron.feeds.ingest;

import io.isochron.core.error.IsochronException;
import java.io.IOException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * A record of Debezium's, read only as far as tells it from others.
 *
 * @param envelope null for a tombstone, and for a record that is no change event
 */
record SentEvent(
    ConsumerRecord<byte[], byte[]> record,
    @Nullable Envelope envelope,
    @Nullable SourcePlace place) {
  static SentEvent of(ConsumerRecord<byte[], byte[]> record, Envelope.Reader envelopes) {
    try {
      Envelope envelope = record.value() == null ? null : envelopes.read(record.value());
      return envelope == null || envelope.isNull
          ? new SentEvent(record, null, null)
          : new SentEvent(record, envelope, SourcePlace.of(record.value(), envelope));
    } catch (IOException | IsochronException e) {
      // The decoder meets the same fault, and reports it in its turn.
      return new SentEvent(record, null, null);
    }
  }
}
