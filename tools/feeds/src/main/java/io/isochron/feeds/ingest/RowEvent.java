package io.isochron.feeds.ingest;

import java.io.IOException;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * What a change event says beside its row's new values.
 *
 * @param key as {@link LineBuilder#keyValues} gives it
 * @param transaction as in {@link SourcePlace}, like the next two
 * @param before the hash of the old row as it was sent; 0 for none
 * @param lacksOldKey whether the row may have had another key, as in {@link UnknownRows}
 */
record RowEvent(
    Kind kind,
    String key,
    long transaction,
    long millis,
    long lsn,
    long before,
    long after,
    NullArrays arrays,
    boolean lacksOldKey) {
  /** What the source did. */
  enum Kind {
    CREATE,
    UPDATE,
    DELETE,
    READ,
    /** The first read of a snapshot that other events have come before. */
    ANOTHER_SNAPSHOT
  }

  static RowEvent of(
      ConsumerRecord<byte[], byte[]> record,
      Envelope envelope,
      String key,
      NullArrays arrays,
      boolean lacksOldKey)
      throws IOException {
    Kind kind =
        switch (envelope.op) {
          case "c" -> Kind.CREATE;
          case "u" -> Kind.UPDATE;
          case "d" -> Kind.DELETE;
          default ->
              DebeziumDecoder.has(record, Repeats.ANOTHER_SNAPSHOT)
                  ? Kind.ANOTHER_SNAPSHOT
                  : Kind.READ;
        };
    SourcePlace place =
        envelope.op.equals("r") || key.isEmpty() ? null : SourcePlace.of(record.value(), envelope);
    return place == null
        ? new RowEvent(kind, key, 0, 0, 0, 0, 0, arrays, lacksOldKey)
        : new RowEvent(
            kind,
            key,
            place.transaction(),
            place.millis(),
            place.lsn(),
            envelope.beforeHash,
            envelope.afterHash,
            arrays,
            lacksOldKey);
  }

  static RowEvent ofTombstone(String key) {
    return new RowEvent(Kind.DELETE, key, 0, 0, 0, 0, 0, NullArrays.NONE, false);
  }
}
