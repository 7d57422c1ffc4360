package io.isochron.feeds.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.isochron.core.bytes.Hash;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What a first pass over a change event finds. Objects are given by where they begin, or -1. */
final class Envelope {
  @Nullable ConnectSchema schema;
  String op = "";
  int before = -1;
  int after = -1;
  int source = -1;
  boolean isNull;

  /** Of the rows as they were sent; 0 for none. */
  long beforeHash;

  long afterHash;

  /** When Debezium made the event; 0 if it does not say. */
  long madeMillis;

  long madeNanos;

  /** One thread. */
  static final class Reader {
    private static final byte[] SCHEMA_FIRST = "{\"schema\":{".getBytes(UTF_8);

    /** What came before the last payload. Most records repeat it, and it is most of each. */
    private byte[] knownHead = {};

    private @Nullable ConnectSchema knownSchema;

    Envelope read(byte[] value) throws IOException {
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

    private void scan(JsonParser json, byte[] value, int base, Envelope envelope)
        throws IOException {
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
          case "before" -> {
            envelope.before = start;
            envelope.beforeHash = isObject ? hashOfObject(json, value, base) : 0;
          }
          case "after" -> {
            envelope.after = start;
            envelope.afterHash = isObject ? hashOfObject(json, value, base) : 0;
          }
          case "source" -> envelope.source = start;
          case "ts_ms" -> envelope.madeMillis = json.getValueAsLong();
          case "ts_ns" -> envelope.madeNanos = json.getValueAsLong();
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

    private static long hashOfObject(JsonParser json, byte[] value, int base) throws IOException {
      int start = (int) json.currentTokenLocation().getByteOffset();
      json.skipChildren();
      return Hash.of(
          value, base + start, (int) json.currentTokenLocation().getByteOffset() - start);
    }
  }
}
