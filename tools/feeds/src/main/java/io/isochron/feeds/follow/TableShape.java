package io.isochron.feeds.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.client.Sql;
import io.isochron.core.batch.BytesVector;
import io.isochron.pgvalues.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A table's name and columns at some delta, and the queries for its rows. Each gives a row's delta,
 * a letter for what happened to it, its values, and then the old values of those outside the key.
 * The letters are i, u and d, and x for a delete whose old values stand in the place of new ones.
 *
 * @param name as events give it
 * @param columnsJson as events give it
 */
record TableShape(String name, String sqlName, List<Column> columns, String columnsJson) {
  /** {@code oldName} is that of its old value in {@code changes()}. */
  record Column(String name, String type, boolean isKey, String oldName, String firstName) {}

  /** Reads what PEEK CONSUMER says of a table. */
  static TableShape parse(String description) {
    Json table = Json.at(BytesVector.of(description.getBytes(UTF_8)), 0);
    List<Json> oldNames = field(table, "old_values").elements();
    Json firstNames = table.field("first_names".getBytes(UTF_8));
    List<Column> columns = new ArrayList<>();
    for (Json column : field(table, "columns").elements()) {
      columns.add(
          new Column(
              text(field(column, "name")),
              text(field(column, "type")),
              field(column, "key").isTrue(),
              text(oldNames.get(columns.size())),
              text(
                  firstNames == null
                      ? field(column, "name")
                      : firstNames.elements().get(columns.size()))));
    }
    String schema = text(field(table, "schema"));
    String name = text(field(table, "name"));
    return new TableShape(
        schema.equals("public") ? name : schema + "." + name,
        Sql.identifier(schema) + "." + Sql.identifier(name),
        columns,
        text(field(table, "columns")));
  }

  private static Json field(Json object, String name) {
    return requireNonNull(object.field(name.getBytes(UTF_8)));
  }

  private static String text(Json value) {
    return new String(value.asText(), UTF_8);
  }

  /** The changes of each delta after one and up to another. */
  String eachChange(long after, long through) {
    return changes("sys_from", "each_change", after, through);
  }

  /** The difference of two deltas, as changes of the later. */
  String netChanges(long after, long through) {
    return changes(Long.toString(through), "changes", after, through);
  }

  private String changes(String delta, String function, long after, long through) {
    Stream<String> olds = columns.stream().filter(it -> !it.isKey).map(Column::oldName);
    return "SELECT %s, CASE WHEN sys_op = 1 THEN 'd' WHEN sys_replaced IS NULL THEN 'i' ELSE 'u' END, %s FROM %s(%s, %d, %d)"
        .formatted(
            delta,
            Sql.identifiers(Stream.concat(columns.stream().map(Column::name), olds).toList()),
            function,
            Sql.literal(sqlName),
            after,
            through);
  }

  /** The rows that it had at a delta, as inserts or deletes of that or a later one. */
  String everyRow(long at, long delta, boolean deleted) {
    return "SELECT %d, '%s', %s FROM %s FOR SYSTEM_TIME AS OF DELTA %d"
        .formatted(
            delta,
            deleted ? "x" : "i",
            Sql.identifiers(columns.stream().map(Column::name).toList()),
            sqlName,
            at);
  }
}
