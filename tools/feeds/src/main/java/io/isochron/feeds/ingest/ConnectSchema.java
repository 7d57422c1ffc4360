package io.isochron.feeds.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A schema as Kafka Connect's JSON converter writes it.
 *
 * @param name its logical type's, without the package; empty if it has none
 * @param scale that of a decimal
 * @param length that of a string of bits
 * @param usual the JSON of its default
 * @param parts a struct's fields by name, or an array's elements under {@link #ITEMS}
 */
record ConnectSchema(
    String field,
    String type,
    String name,
    int scale,
    int length,
    boolean optional,
    @Nullable String usual,
    Map<String, ConnectSchema> parts) {
  static final String ITEMS = "";

  /** What the converter may write in place of a NULL. */
  @Nullable String forNull() {
    return optional ? usual : null;
  }

  /** Reads the schema that a parser is at. */
  static ConnectSchema read(JsonParser json) throws IOException {
    if (json.currentToken() != JsonToken.START_OBJECT) {
      throw SqlState.INVALID_TEXT.error("its schema is not one of Kafka Connect's");
    }
    String field = ITEMS;
    String type = "";
    String name = "";
    int scale = 0;
    int length = 0;
    boolean optional = false;
    String usual = null;
    Map<String, ConnectSchema> parts = new HashMap<>();
    for (String member = json.nextFieldName(); member != null; member = json.nextFieldName()) {
      JsonToken token = json.nextToken();
      switch (member) {
        case "field" -> field = json.getText();
        case "type" -> type = json.getText();
        case "name" -> name = json.getText().substring(json.getText().lastIndexOf('.') + 1);
        case "optional" -> optional = token == JsonToken.VALUE_TRUE;
        case "default" -> usual = token == JsonToken.VALUE_NULL ? null : JsonDecoder.whole(json);
        case "items" -> parts.put(ITEMS, read(json));
        case "fields" -> {
          while (json.nextToken() != JsonToken.END_ARRAY) {
            ConnectSchema part = read(json);
            parts.put(part.field, part);
          }
        }
        case "parameters" -> {
          while (token == JsonToken.START_OBJECT && json.nextValue() != JsonToken.END_OBJECT) {
            scale = "scale".equals(json.currentName()) ? json.getValueAsInt() : scale;
            length = "length".equals(json.currentName()) ? json.getValueAsInt() : length;
            json.skipChildren();
          }
        }
        default -> {}
      }
      json.skipChildren();
    }
    return new ConnectSchema(field, type, name, scale, length, optional, usual, parts);
  }
}
