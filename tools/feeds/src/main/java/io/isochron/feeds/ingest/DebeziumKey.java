package io.isochron.feeds.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A record's key, as Kafka Connect's JSON converter writes the source's primary key.
 *
 * @param start where the object with its values begins
 */
record DebeziumKey(Set<String> names, int start, @Nullable ConnectSchema schema) {
  /** Null if the source has no key, or another converter has written it. */
  static @Nullable DebeziumKey of(byte @Nullable [] key) throws IOException {
    if (key == null || key.length == 0 || key[0] != '{') {
      return null;
    }
    Map<String, Integer> members = members(key, 0);
    if (!members.keySet().equals(Set.of("schema", "payload"))) {
      return new DebeziumKey(members.keySet(), 0, null);
    }
    int schema = members.getOrDefault("schema", -1);
    int payload = members.getOrDefault("payload", -1);
    if (schema < 0 || payload < 0) {
      return null;
    }
    try (JsonParser json = JsonDecoder.at(key, schema)) {
      return new DebeziumKey(members(key, payload).keySet(), payload, ConnectSchema.read(json));
    }
  }

  /** Where each member of an object begins, or -1 if it is no object. */
  private static Map<String, Integer> members(byte[] key, int start) throws IOException {
    Map<String, Integer> members = new LinkedHashMap<>();
    try (JsonParser json = JsonDecoder.at(key, start)) {
      for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
        boolean isObject = json.nextToken() == JsonToken.START_OBJECT;
        members.put(
            name, isObject ? start + (int) json.currentTokenLocation().getByteOffset() : -1);
        json.skipChildren();
      }
    }
    return members;
  }
}
