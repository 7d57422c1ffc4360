package io.isochron.feeds.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** A record is one of Debezium's change events in JSON, with or without its schema. */
final class DebeziumDecoder implements Decoder {
  private static final byte[] SCHEMA_FIRST = "{\"schema\":{".getBytes(UTF_8);

  /** What stands for a large value that an update left alone, and PostgreSQL did not log. */
  private static final String UNAVAILABLE = "__debezium_unavailable_value";

  /** The same as text, as bytes, and as an array of either, of numbers or of UUIDs. */
  private static final Set<String> UNCHANGED = placeholders(UNAVAILABLE.getBytes(UTF_8));

  private final LineBuilder line;
  private final DebeziumValues values;

  /** What came before the last record's payload. Most records repeat it, and it is most of each. */
  private byte[] knownHead = {};

  private @Nullable ConnectSchema knownSchema;

  /** What the first pass over a record finds. Rows are given by where they begin, or -1. */
  private static final class Envelope {
    @Nullable ConnectSchema schema;
    String op = "";
    int before = -1;
    int after = -1;
    boolean isNull;
  }

  DebeziumDecoder(LineBuilder line, Ingest.@Nullable DecimalSpelling decimals) {
    this.line = line;
    values = new DebeziumValues(decimals);
  }

  private static Set<String> placeholders(byte[] bytes) {
    String hex = "\\x" + HexFormat.of().formatHex(bytes);
    return Set.of(
        UNAVAILABLE,
        hex,
        "{\"" + UNAVAILABLE + "\"}",
        "{\"\\" + hex + "\"}",
        "{\"" + UUID.nameUUIDFromBytes(bytes) + "\"}",
        UNAVAILABLE
            .chars()
            .mapToObj(Integer::toString)
            .collect(Collectors.joining("\",\"", "{\"", "\"}")));
  }

  @Override
  public Line decode(ConsumerRecord<byte[], byte[]> record) throws IOException {
    byte[] value = record.value();
    Envelope envelope = value == null ? null : envelope(value);
    // A tombstone follows a delete, and a message changes no table.
    if (envelope == null || envelope.isNull || envelope.op.equals("m")) {
      return Line.passing(record.partition(), record.offset());
    }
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
    readRow(value, envelope, deletes);
    return line.finish(record, deletes);
  }

  private Envelope envelope(byte[] value) throws IOException {
    Envelope envelope = new Envelope();
    int head = knownHead.length;
    boolean isKnown = head > 0 && Arrays.mismatch(knownHead, value) == head;
    int from = isKnown ? head : 0;
    envelope.schema = isKnown ? knownSchema : null;
    try (JsonParser json = JsonDecoder.JSON.createParser(value, from, value.length - from)) {
      json.nextToken();
      scan(json, value, from, envelope);
      if (!isKnown) {
        JsonDecoder.requireEnd(json);
      }
    }
    return envelope;
  }

  private void scan(JsonParser json, byte[] value, int base, Envelope envelope) throws IOException {
    envelope.isNull = json.currentToken() == JsonToken.VALUE_NULL;
    if (envelope.isNull) {
      return;
    }
    if (json.currentToken() != JsonToken.START_OBJECT) {
      throw SqlState.INVALID_TEXT.error("it is not a JSON object");
    }
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      boolean isObject = json.nextToken() == JsonToken.START_OBJECT;
      int start = isObject ? base + (int) json.currentTokenLocation().getByteOffset() : -1;
      switch (name) {
        case "op" -> envelope.op = json.getText();
        case "before" -> envelope.before = start;
        case "after" -> envelope.after = start;
        case "schema" -> envelope.schema = isObject ? ConnectSchema.read(json) : null;
        case "payload" -> {
          if (isObject
              && base == 0
              && Arrays.mismatch(SCHEMA_FIRST, value) == SCHEMA_FIRST.length) {
            knownHead = Arrays.copyOf(value, start);
            knownSchema = envelope.schema;
          }
          scan(json, value, base, envelope);
        }
        default -> {}
      }
      json.skipChildren();
    }
  }

  private void readRow(byte[] value, Envelope envelope, boolean onlyKey) throws IOException {
    String member = onlyKey ? "before" : "after";
    int start = onlyKey ? envelope.before : envelope.after;
    if (start < 0) {
      throw SqlState.INVALID_TEXT.error("its \"%s\" has no row".formatted(member));
    }
    ConnectSchema row = envelope.schema == null ? null : envelope.schema.parts().get(member);
    line.begin();
    try (JsonParser json = JsonDecoder.JSON.createParser(value, start, value.length - start)) {
      json.nextToken();
      for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
        json.nextToken();
        int column = line.column(name);
        if (column == LineBuilder.IGNORED || onlyKey && !line.isKey(column)) {
          json.skipChildren();
        } else {
          readValue(json, column, row == null ? null : row.parts().get(name));
        }
      }
    }
  }

  private void readValue(JsonParser json, int column, @Nullable ConnectSchema schema)
      throws IOException {
    try {
      String text = values.text(json, line.field(column).type(), schema);
      if (text == null) {
        line.set(column, null);
      } else if (text.length() < UNAVAILABLE.length() || !UNCHANGED.contains(text)) {
        line.set(column, text.toCharArray(), 0, text.length());
      }
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
      throw SqlState.INVALID_TEXT.error(
          "column \"%s\": %s".formatted(line.field(column).name(), e.getMessage()), e);
    }
  }
}
