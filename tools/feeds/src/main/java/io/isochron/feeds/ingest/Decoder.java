package io.isochron.feeds.ingest;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Reads the records of one format. One thread. */
interface Decoder {
  /** Throws an {@link IsochronException} or an {@link IOException} for a bad record. */
  Line decode(ConsumerRecord<byte[], byte[]> record) throws IOException;

  static Decoder of(Ingest ingest, TargetTable table) {
    return switch (ingest.format()) {
      case CSV -> new CsvDecoder(table, ingest.columns());
      case JSON -> new JsonDecoder(new LineBuilder(table, ingest.ignoresUnknown()));
      case DEBEZIUM ->
          new DebeziumDecoder(new LineBuilder(table, ingest.ignoresUnknown()), ingest.connector());
    };
  }

  /** The lines of some records, up to the first that is bad. */
  record Decoded(List<Line> lines, @Nullable BadRecord bad) {}

  default Decoded decodeAll(
      Iterable<ConsumerRecord<byte[], byte[]>> records, List<Ingest.Skip> skips) {
    List<Line> lines = new ArrayList<>();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      int partition = record.partition();
      long offset = record.offset();
      try {
        boolean skipped =
            !skips.isEmpty() && skips.stream().anyMatch(it -> it.covers(partition, offset));
        lines.add(
            skipped
                ? Line.passing(partition, offset)
                : decode(record).underRecordKey(record.key()));
      } catch (IsochronException e) {
        return new Decoded(
            lines, new BadRecord(partition, offset, e.state().code(), e.getMessage()));
      } catch (IOException e) {
        String cause =
            e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.toString();
        return new Decoded(
            lines,
            new BadRecord(
                partition, offset, SqlState.INVALID_TEXT.code(), "it is not valid JSON: " + cause));
      }
    }
    return new Decoded(lines, null);
  }
}
