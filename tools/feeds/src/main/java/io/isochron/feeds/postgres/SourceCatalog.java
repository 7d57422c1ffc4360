package io.isochron.feeds.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.postgres.SourceTable.Column;
import io.isochron.feeds.postgres.SourceTable.Heap;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The source's definitions at the snapshot, from the queries in {@code source.sql}. */
final class SourceCatalog {
  private static final int OLDEST_VERSION = 120_000;

  /**
   * A definition.
   *
   * @param subject how a message names it
   * @param table the one that it belongs to, or empty
   * @param objection why it must be left out, or empty
   */
  record Step(String subject, String table, String sql, String objection) {}

  /** An enum, with its labels as a list in SQL. */
  record Enumeration(String name, String labels) {}

  private final Snapshot snapshot;
  private final String with;

  /** Begins the snapshot. No schemas stands for all. */
  SourceCatalog(Snapshot snapshot, List<String> schemas, List<String> excluded) {
    this.snapshot = snapshot;
    if (Integer.parseInt(snapshot.rows("SHOW server_version_num").getFirst().getFirst())
        < OLDEST_VERSION) {
      throw SqlState.NOT_SUPPORTED.error("the source must be PostgreSQL 12 or later");
    }
    try (InputStream in = requireNonNull(getClass().getResourceAsStream("source.sql"))) {
      with =
          "WITH RECURSIVE given (schemas, excluded) AS (VALUES (%s, %s)),%n%s"
              .formatted(array(schemas), array(excluded), new String(in.readAllBytes(), UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    snapshot.begin(with + "SELECT * FROM locked");
  }

  private static String array(List<String> values) {
    return values.stream().map(Sql::literal).collect(joining(", ", "ARRAY[", "]::text[]"));
  }

  private List<List<String>> rows(String query) {
    return snapshot.rows(with + "SELECT * FROM " + query);
  }

  private List<String> values(String query) {
    return rows(query).stream().map(List::getFirst).toList();
  }

  private <T> Map<String, List<T>> byTable(String query, Function<List<String>, T> reading) {
    return rows(query).stream().collect(groupingBy(List::getFirst, mapping(reading, toList())));
  }

  /** As SQL, with {@code public} first. */
  List<String> schemas() {
    return values(
        "(SELECT quote_ident(nspname) FROM chosen ORDER BY nspname <> 'public', nspname) AS named");
  }

  List<String> obstacles() {
    return values("obstacles");
  }

  List<String> differences() {
    return values("differences");
  }

  List<Enumeration> enums() {
    return rows("enums").stream().map(it -> new Enumeration(it.get(0), it.get(1))).toList();
  }

  List<SourceTable> tables() {
    Map<String, List<Column>> columns =
        byTable(
            "columns", it -> new Column(it.get(1), it.get(2), it.get(3).equals("t"), it.get(4)));
    Map<String, List<Heap>> heaps =
        byTable(
            "heaps",
            it ->
                new Heap(
                    it.get(1),
                    Long.parseLong(it.get(2)),
                    Long.parseLong(it.get(3)),
                    Long.parseLong(it.get(4)),
                    it.get(5)));
    return rows("keys").stream()
        .filter(it -> columns.containsKey(it.get(0)))
        .map(
            it ->
                new SourceTable(
                    it.get(0),
                    requireNonNull(columns.get(it.get(0))),
                    it.get(1),
                    heaps.getOrDefault(it.get(0), List.of())))
        .toList();
  }

  /** What is defined after the rows. No sequence's position is older than the snapshot. */
  List<Step> finishingSteps() {
    List<Step> steps = new ArrayList<>();
    for (List<String> sequence : rows("numberings")) {
      String name = sequence.getFirst();
      List<String> position =
          snapshot.rows("SELECT last_value, is_called::text FROM " + name).getFirst();
      snapshot.requireSame(name, sequence.get(3));
      String sql =
          "%s; SELECT setval(%s, %s, %s)"
              .formatted(
                  sequence.get(2),
                  Sql.literal(name),
                  Sql.literal(position.get(0)),
                  position.get(1));
      steps.add(new Step("sequence " + name, sequence.get(1), sql, ""));
    }
    rows("steps").forEach(it -> steps.add(new Step(it.get(0), it.get(1), it.get(2), it.get(3))));
    return steps;
  }
}
