package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.BytesVector;
import io.isochron.pgvalues.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A table with a key {@code id}, as a follower's events build it. Each event must have the old
 * values that the ones before it left, so a repeat, a loss or a swap fails.
 */
final class FollowedCopy {
  private final Map<Long, Map<String, String>> rows = new TreeMap<>();
  private long ended;

  static Json parse(String text) {
    return Json.at(BytesVector.of(text.getBytes(UTF_8)), 0);
  }

  static Json field(Json object, String name) {
    return requireNonNull(object.field(name.getBytes(UTF_8)), name);
  }

  static String text(Json value) {
    return new String(value.asText(), UTF_8);
  }

  void apply(String line) {
    Json event = parse(line);
    long delta = field(event, "delta").number().longValueExact();
    assertThat(delta).as(line).isGreaterThan(ended);
    Map<String, String> before = values(field(event, "before"));
    Map<String, String> after = values(field(event, "after"));
    switch (text(field(event, "op"))) {
      case "insert" -> assertThat(rows.put(id(after), after)).as(line).isNull();
      case "update" -> assertThat(rows.put(id(after), after)).as(line).isEqualTo(before);
      case "delete" -> assertThat(rows.remove(id(before))).as(line).isEqualTo(before);
      case "columns" -> rows.replaceAll((_, row) -> under(field(event, "columns"), row));
      case "end" -> ended = delta;
      case "recovery" -> {}
      default -> throw new AssertionError(line);
    }
  }

  private static Map<String, String> under(Json columns, Map<String, String> row) {
    Map<String, String> changed = new LinkedHashMap<>();
    for (Json column : columns.elements()) {
      String name = text(field(column, "name"));
      changed.put(name, row.getOrDefault(name, values(column).getOrDefault("added_with", "null")));
    }
    return changed;
  }

  private static Map<String, String> values(Json object) {
    Map<String, String> values = new LinkedHashMap<>();
    object.members().forEach(it -> values.put(text(it.key()), text(it.value())));
    return values;
  }

  private static long id(Map<String, String> row) {
    return Long.parseLong(requireNonNull(row.get("id")));
  }

  /** The last delta whose end has come. */
  long ended() {
    return ended;
  }

  /** Each row's values as text, with bars between them. */
  List<String> rows() {
    return rows.values().stream().map(row -> String.join("|", row.values())).toList();
  }
}
