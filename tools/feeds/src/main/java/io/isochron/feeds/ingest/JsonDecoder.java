package io.isochron.feeds.ingest;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.io.IOException;
import java.io.StringWriter;
import java.util.StringJoiner;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** A record is one JSON object, with a member for each column that it sets. */
final class JsonDecoder implements Decoder {
  static final JsonFactory JSON = new JsonFactory();

  private final LineBuilder line;

  JsonDecoder(LineBuilder line) {
    this.line = line;
  }

  @Override
  public Line decode(ConsumerRecord<byte[], byte[]> record) throws IOException {
    boolean deletes = record.value() == null;
    line.begin();
    try (JsonParser json =
        JSON.createParser(
            deletes ? requireNonNullElse(record.key(), Bytes.EMPTY) : record.value())) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw SqlState.INVALID_TEXT.error(
            deletes
                ? "it has no value, and its key is not a JSON object that names a row to delete"
                : "it is not a JSON object");
      }
      for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
        json.nextToken();
        if (name.equals("sys_op")) {
          deletes |= isDelete(json.getText());
        } else {
          read(json, line.column(name));
        }
      }
      requireEnd(json);
    }
    return line.finish(record, deletes);
  }

  /** A parser at the value that begins at an offset. */
  static JsonParser at(byte[] bytes, int start) throws IOException {
    JsonParser json = JSON.createParser(bytes, start, bytes.length - start);
    json.nextToken();
    return json;
  }

  static void requireEnd(JsonParser json) throws IOException {
    if (json.nextToken() != null) {
      throw SqlState.INVALID_TEXT.error("something follows its JSON object");
    }
  }

  private static boolean isDelete(String op) {
    return switch (op) {
      case "0", "null" -> false;
      case "1" -> true;
      default -> throw SqlState.INVALID_TEXT.error("sys_op must be 0 to upsert or 1 to delete");
    };
  }

  private void read(JsonParser json, int column) throws IOException {
    if (column == LineBuilder.IGNORED) {
      json.skipChildren();
      return;
    }
    DataType type = line.field(column).type();
    if (json.currentToken() == JsonToken.VALUE_NULL
        || !json.currentToken().isScalarValue()
        || isJson(type)) {
      line.set(column, text(json, type));
    } else {
      line.set(column, json.getTextCharacters(), json.getTextOffset(), json.getTextLength());
    }
  }

  private static @Nullable String text(JsonParser json, DataType type) throws IOException {
    JsonToken token = json.currentToken();
    if (token == JsonToken.VALUE_NULL) {
      return null;
    }
    if (token == JsonToken.START_ARRAY && type.isArray()) {
      return array(json, () -> text(json, type.element()));
    }
    return token.isScalarValue() && !isJson(type) ? json.getText() : whole(json);
  }

  private static boolean isJson(DataType type) {
    return type.kind() == DataType.Kind.JSON || type.kind() == DataType.Kind.JSONB;
  }

  /** Gives the text of the value that a parser is at. */
  interface Element {
    @Nullable String text() throws IOException;
  }

  /** The JSON array that a parser is at, as PostgreSQL writes an array. */
  static String array(JsonParser json, Element element) throws IOException {
    StringJoiner array = new StringJoiner(",", "{", "}");
    while (json.nextToken() != JsonToken.END_ARRAY) {
      String text = element.text();
      array.add(
          text == null ? "NULL" : '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"');
    }
    return array.toString();
  }

  /** The value that a parser is at, as JSON, with its numbers as they were written. */
  static String whole(JsonParser json) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator copy = JSON.createGenerator(text)) {
      int depth = 0;
      do {
        JsonToken token = json.currentToken();
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        if (token.isNumeric()) {
          copy.writeNumber(json.getText());
        } else {
          copy.copyCurrentEvent(json);
        }
      } while (depth > 0 && json.nextToken() != null);
    }
    return text.toString();
  }
}
