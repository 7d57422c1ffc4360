package io.isochron.feeds.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.isochron.client.Sql;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.io.IOException;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** A record is one of Debezium's change events in JSON, with or without its schema. */
final class DebeziumDecoder implements Decoder {
  /** The header of a delete that is half of a change of key. */
  static final String NEW_KEY = "__debezium.newkey";

  /** That of its create. */
  private static final String OLD_KEY = "__debezium.oldkey";

  /** What is read of an event. */
  private enum Part {
    OLD_KEY,
    NEW_KEY,
    ROW,
    /** A new row in which a NULL may stand for a large value that was left alone. */
    CHANGES
  }

  /** As in {@link Unlogged}. */
  private record Lacking(List<String> columns, List<String> nulls) {}

  private final LineBuilder line;
  private final DebeziumValues values;
  private final boolean hasImmediateKeys;
  private final boolean hasPlainIdentity;
  private final Envelope.Reader envelopes = new Envelope.Reader();

  // Of the last row's columns that Debezium may have no placeholder for, those that were given
  // each.
  private final List<Field> nulls = new ArrayList<>();
  private final List<Field> arrays = new ArrayList<>();

  DebeziumDecoder(LineBuilder line, Ingest.Connector connector) {
    this.line = line;
    values = new DebeziumValues(connector);
    hasImmediateKeys = connector.hasImmediateKeys();
    hasPlainIdentity = connector.hasPlainIdentity();
  }

  @Override
  public Line decode(ConsumerRecord<byte[], byte[]> record) throws IOException {
    // Kafka keeps a key's last event, which may be the delete of only one of its two rows.
    if (has(record, Compaction.IN_DOUBT) && !hasImmediateKeys && line.hasKey()) {
      throw SqlState.NOT_SUPPORTED.error(
          "Kafka may have compacted records of its partition away, which loses rows if the source's key is deferrable; give --immediate-keys if it is not, or else ingest a new snapshot from a topic that is not compacted");
    }
    if (has(record, Repeats.REPEAT)) {
      return Line.passing(record.partition(), record.offset());
    }
    if (has(record, Repeats.MAY_REPEAT)) {
      throw SqlState.NOT_SUPPORTED.error(
          "Debezium may have sent it before its restart too, and the table has no primary key to tell by; compare the table with its source, and insert yourself what is missing of its statement's rows");
    }
    Envelope envelope = record.value() == null ? null : envelopes.read(record.value());
    if ((envelope == null || envelope.isNull) && mayStandForDelete(record)) {
      return deleteByKey(record);
    }
    // Any other tombstone follows its delete, and a message changes no table.
    if (envelope == null || envelope.isNull || envelope.op.equals("m")) {
      return Line.passing(record.partition(), record.offset());
    }
    Line read = change(record, envelope);
    String key = line.keyValues();
    NullArrays nullArrays = nullArrays(record, envelope);
    boolean lacksOldKey =
        !hasPlainIdentity && !key.isEmpty() && lacksOldKey(record.value(), envelope, read, key);
    return read.of(RowEvent.of(record, envelope, key, nullArrays, lacksOldKey));
  }

  /** For the row that was read last, which it may replace by the old one. */
  private boolean lacksOldKey(byte[] value, Envelope envelope, Line read, String key)
      throws IOException {
    boolean mayBeMadeUp = line.anyKeyValue(DoubtfulKey::isFiller);
    if (!envelope.op.equals("u")) {
      return envelope.op.equals("d") && mayBeMadeUp && read.doubtfulKey() == null;
    }
    if (envelope.before < 0 || mayBeMadeUp) {
      return true;
    }
    readRow(value, envelope, Part.OLD_KEY);
    return !key.equals(line.keyValues());
  }

  /** For the row that was read last. */
  private NullArrays nullArrays(ConsumerRecord<byte[], byte[]> record, Envelope envelope)
      throws IOException {
    Set<Field> doubted = new HashSet<>();
    boolean isWhole = envelope.before >= 0 && hasPlainIdentity;
    // After compaction the row may well be older than the event's old one.
    boolean mayBeStale = has(record, Compaction.IN_DOUBT);
    if (envelope.op.equals("u")
        && !nulls.isEmpty()
        && !line.keyValues().isEmpty()
        && !(isWhole && mayBeStale)) {
      doubted.addAll(nulls);
    }
    if (!doubted.isEmpty() && envelope.before >= 0) {
      try (JsonParser json = JsonDecoder.at(record.value(), envelope.before)) {
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
          int column = line.column(name);
          if (json.nextToken() != JsonToken.VALUE_NULL && column != LineBuilder.IGNORED) {
            doubted.remove(line.field(column));
          }
          json.skipChildren();
        }
      }
    }
    if (!doubted.isEmpty() && mayBeStale) {
      throw SqlState.NOT_SUPPORTED.error(NullArrays.AFTER_GAP);
    }
    return doubted.isEmpty() && arrays.isEmpty()
        ? NullArrays.NONE
        : new NullArrays(doubted, Set.copyOf(arrays), !doubted.isEmpty() && !isWhole);
  }

  /** For a tombstone. */
  static boolean mayStandForDelete(ConsumerRecord<?, ?> record) {
    return has(record, TopicReader.AFTER_GAP) || has(record, Compaction.IN_DOUBT);
  }

  private Line change(ConsumerRecord<byte[], byte[]> record, Envelope envelope) throws IOException {
    byte[] value = record.value();
    boolean deletes =
        switch (envelope.op) {
          case "c", "r" -> false;
          case "d" -> true;
          case "u" -> {
            if (!line.hasKey()) {
              throw SqlState.NOT_SUPPORTED.error(
                  "it updates a row, and the table has no primary key");
            }
            yield false;
          }
          case "t" ->
              throw SqlState.NOT_SUPPORTED.error(
                  "it truncates the table, which ingest leaves to you: run TRUNCATE, and skip the record");
          default ->
              throw SqlState.INVALID_TEXT.error(
                  "it is not one of Debezium's change events, since it has no \"op\" of c, r, u or d");
        };
    if (deletes || envelope.op.equals("u")) {
      requireSameKey(record, envelope);
    }
    boolean mayLackValues = envelope.op.equals("u") ? envelope.before < 0 : has(record, OLD_KEY);
    Lacking unlogged =
        readRow(value, envelope, deletes ? Part.OLD_KEY : mayLackValues ? Part.CHANGES : Part.ROW);
    Line read = line.finish(record, deletes);
    if (deletes) {
      read =
          line.anyKeyValue(DoubtfulKey::isFiller)
              ? read.doubting(doubtfulKey(value, envelope))
              : read;
      return has(record, NEW_KEY)
          ? read.as(
              new KeyChange.From(
                  source(value, envelope), line.keyValues(), doubtfulKey(value, envelope) != null),
              null)
          : read;
    }
    if (unlogged.columns.isEmpty()) {
      return has(record, OLD_KEY)
          ? read.as(new KeyChange.To(source(value, envelope), line.keyValues()), null)
          : read;
    }
    Unlogged lacking = new Unlogged(line.keyValues(), unlogged.columns, unlogged.nulls);
    if (lacking.key().isEmpty()) {
      throw SqlState.NOT_SUPPORTED.error(lacking.refusal("it has no key to find them by"));
    }
    if (has(record, Compaction.IN_DOUBT)) {
      throw SqlState.NOT_SUPPORTED.error(lacking.refusal(Unlogged.COMPACTED));
    }
    return read.as(
        envelope.op.equals("u")
            ? null
            : new KeyChange.To(source(value, envelope), line.keyValues()),
        lacking);
  }

  /** Null unless the source has surely logged a value outside the key. */
  private @Nullable DoubtfulKey doubtfulKey(byte[] value, Envelope envelope) throws IOException {
    ConnectSchema row = envelope.schema == null ? null : envelope.schema.parts().get("before");
    List<String> logged = new ArrayList<>();
    boolean hasOther = false;
    try (JsonParser json = JsonDecoder.at(value, envelope.before)) {
      for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
        json.nextToken();
        int column = line.column(name);
        Field field = column == LineBuilder.IGNORED ? null : line.field(column);
        String text =
            field == null
                ? null
                : values.surelyLogged(
                    json, field.type(), row == null ? null : row.parts().get(name));
        if (field != null && field.isExact() && text != null) {
          logged.add(
              "%s = CAST(%s AS %s)"
                  .formatted(Sql.identifier(field.name()), Sql.literal(text), field.type()));
          hasOther |= !line.isKey(column);
        }
        json.skipChildren();
      }
    }
    return hasOther ? new DoubtfulKey(line.keyValues(), String.join(" AND ", logged)) : null;
  }

  static boolean has(ConsumerRecord<?, ?> record, String header) {
    return record.headers().lastHeader(header) != null;
  }

  /** Kafka may have compacted the delete away. */
  private Line deleteByKey(ConsumerRecord<byte[], byte[]> tombstone) throws IOException {
    DebeziumKey key = DebeziumKey.of(tombstone.key());
    if (key == null) {
      throw SqlState.INVALID_TEXT.error(
          "it is a tombstone whose delete Kafka no longer has, and its key is not a JSON object that names the row");
    }
    readRow(tombstone.key(), key.start(), key.schema(), Part.OLD_KEY);
    return line.finish(tombstone, true).of(RowEvent.ofTombstone(line.keyValues()));
  }

  /** Debezium makes up the old values of columns that the source has not logged. */
  private void requireSameKey(ConsumerRecord<byte[], byte[]> record, Envelope envelope)
      throws IOException {
    DebeziumKey key = DebeziumKey.of(record.key());
    if (key != null && !line.coversKey(key.names())) {
      throw SqlState.NOT_SUPPORTED.error(
          "its source is keyed by (%s), so it does not tell which of the table's rows it changes; give the table that primary key"
              .formatted(String.join(", ", key.names())));
    }
    if (key == null && envelope.before >= 0 && envelope.after >= 0) {
      readRow(record.value(), envelope, Part.OLD_KEY);
      String old = line.keyValues();
      readRow(record.value(), envelope, Part.NEW_KEY);
      if (!old.isEmpty() && !old.equals(line.keyValues())) {
        throw SqlState.NOT_SUPPORTED.error(
            "it gives a row another key in one event, as for a source with no primary key; update the row yourself");
      }
    }
  }

  /** Its place in the source's log, which both halves of a change of key share. */
  private static String source(byte[] value, Envelope envelope) throws IOException {
    if (envelope.source < 0) {
      return "";
    }
    try (JsonParser json = JsonDecoder.at(value, envelope.source)) {
      return JsonDecoder.whole(json);
    }
  }

  private Lacking readRow(byte[] value, Envelope envelope, Part part) throws IOException {
    String member = part == Part.OLD_KEY ? "before" : "after";
    int start = part == Part.OLD_KEY ? envelope.before : envelope.after;
    if (start < 0) {
      throw SqlState.INVALID_TEXT.error("its \"%s\" has no row".formatted(member));
    }
    return readRow(
        value, start, envelope.schema == null ? null : envelope.schema.parts().get(member), part);
  }

  /** Returns the columns whose values the source has not logged. */
  private Lacking readRow(byte[] bytes, int start, @Nullable ConnectSchema row, Part part)
      throws IOException {
    boolean onlyKey = part == Part.OLD_KEY || part == Part.NEW_KEY;
    Lacking unlogged = new Lacking(new ArrayList<>(), new ArrayList<>());
    line.begin();
    nulls.clear();
    arrays.clear();
    try (JsonParser json = JsonDecoder.at(bytes, start)) {
      for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
        json.nextToken();
        int column = line.column(name);
        if (column == LineBuilder.IGNORED || onlyKey && !line.isKey(column)) {
          json.skipChildren();
          continue;
        }
        Field field = line.field(column);
        ConnectSchema schema = row == null ? null : row.parts().get(name);
        boolean isNull = json.currentToken() == JsonToken.VALUE_NULL;
        boolean lacksPlaceholder = DebeziumValues.lacksPlaceholder(field.type(), schema);
        boolean mayBeKept = part == Part.CHANGES && isNull && lacksPlaceholder;
        if (lacksPlaceholder || schema == null && isJson(field.type())) {
          if (isNull && !mayBeKept) {
            nulls.add(field);
          } else if (json.currentToken() == JsonToken.START_ARRAY) {
            arrays.add(field);
          }
        }
        if (!readValue(json, column, schema, mayBeKept)) {
          unlogged.columns.add(field.name());
        }
        if (mayBeKept) {
          unlogged.nulls.add(field.name());
        }
      }
    }
    return unlogged;
  }

  private static boolean isJson(DataType type) {
    return type.kind() == DataType.Kind.JSON || type.kind() == DataType.Kind.JSONB;
  }

  private boolean readValue(
      JsonParser json, int column, @Nullable ConnectSchema schema, boolean mayBeKept)
      throws IOException {
    try {
      String text = values.read(json, line.field(column).type(), schema);
      if (mayBeKept || DebeziumValues.UNLOGGED.equals(text)) {
        return false;
      } else if (text == null) {
        line.set(column, null);
      } else {
        line.set(column, text.toCharArray(), 0, text.length());
      }
      return true;
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
      throw SqlState.INVALID_TEXT.error(
          "column \"%s\": %s".formatted(line.field(column).name(), e.getMessage()), e);
    }
  }
}
