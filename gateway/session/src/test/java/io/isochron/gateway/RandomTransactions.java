package io.isochron.gateway;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Draws the statements of transactions over a few names, in which {@code #} stands for a prefix.
 * Most fit what exists, and some are meant to fail. No value depends on the order of rows.
 */
final class RandomTransactions {
  /** A COPY, whose rows follow this mark. */
  private static final String DATA = " FROM STDIN (FORMAT csv)\n";

  private static final List<String> TABLES = List.of("#_a", "#_b", "#_c");
  private static final List<String> COLUMNS = List.of("p", "q", "r", "s");
  private static final List<String> SAVEPOINTS = List.of("x", "y", "z");

  private final SplittableRandom random;

  /** COPY replaces a row where PostgreSQL refuses it, so it is given keys that were never used. */
  private int freshKey = 100_000;

  RandomTransactions(SplittableRandom random) {
    this.random = random;
  }

  String begin() {
    return pick(
        List.of(
            "BEGIN",
            "BEGIN",
            "BEGIN ISOLATION LEVEL READ COMMITTED",
            "START TRANSACTION ISOLATION LEVEL REPEATABLE READ"));
  }

  String end() {
    return chance(80) ? "COMMIT" : "ROLLBACK";
  }

  /** What a client might send after an error in a block. */
  String afterError(List<String> savepoints) {
    return chance(85) && !savepoints.isEmpty()
        ? "ROLLBACK TO " + pick(savepoints)
        : pick(List.of("SELECT 1", "SAVEPOINT x", "RELEASE x", "ROLLBACK TO y"));
  }

  String savepoint(List<String> savepoints) {
    String known = savepoints.isEmpty() || chance(3) ? pick(SAVEPOINTS) : pick(savepoints);
    int roll = savepoints.isEmpty() && chance(95) ? 0 : random.nextInt(10);
    return roll < 5
        ? "SAVEPOINT " + pick(SAVEPOINTS)
        : roll < 8 ? "ROLLBACK TO SAVEPOINT " + known : "RELEASE SAVEPOINT " + known;
  }

  /**
   * Any other statement.
   *
   * @param tables those that exist, each with its columns but the key
   */
  String statement(Map<String, List<String>> tables, boolean mayCopy) {
    if (tables.isEmpty() || chance(6)) {
      return create(tables);
    }
    String table = chance(2) ? pick(TABLES) : pick(List.copyOf(tables.keySet()));
    List<String> columns = tables.getOrDefault(table, List.of());
    int roll = random.nextInt(100);
    if (roll < 30 || columns.isEmpty()) {
      return definition(table, columns);
    }
    if (roll < 38) {
      return pick(
          List.of(
              "SELECT 1 / 0",
              "INSERT INTO " + table + " (id) VALUES (NULL)",
              "UPDATE " + table + " SET " + pick(columns) + " = 1 / (id - " + key() + ")",
              "SET lock_timeout = " + random.nextInt(1, 900),
              "SET LOCAL lock_timeout = " + random.nextInt(1, 900),
              "SHOW lock_timeout",
              "SHOW lock_timeout"));
    }
    if (roll >= 85) {
      return query(table, pick(columns), pick(List.copyOf(tables.keySet())));
    }
    return roll < 44 && mayCopy
        ? copy(table, columns)
        : change(table, columns, pick(columns), pick(List.copyOf(tables.keySet())));
  }

  private String query(String table, String column, String other) {
    return switch (random.nextInt(7)) {
      case 0 -> "TABLE " + table;
      case 1 -> "SELECT * FROM %s WHERE id IN (%d, %d)".formatted(table, key(), key());
      case 2 -> "SELECT * FROM %s WHERE %s = %d".formatted(table, column, key());
      case 3 -> "SELECT count(%s), sum(%1$s), max(id) FROM %s".formatted(column, table);
      case 4 -> "SELECT * FROM %s WHERE id > %d ORDER BY id LIMIT 5".formatted(table, key());
      case 5 ->
          "SELECT count(*) FROM %s a JOIN %s b ON a.%s = b.id".formatted(table, other, column);
      default -> "TABLE #_v";
    };
  }

  private String create(Map<String, List<String>> tables) {
    List<String> free = TABLES.stream().filter(it -> !tables.containsKey(it)).toList();
    return "CREATE TABLE %s%s (id INT PRIMARY KEY, p INT, q INT%s)"
        .formatted(
            free.isEmpty() && chance(70) ? "IF NOT EXISTS " : "",
            pick(free.isEmpty() ? TABLES : free),
            pick(List.of("", " DEFAULT 5", " NOT NULL DEFAULT 6")));
  }

  private String definition(String table, List<String> columns) {
    List<String> free = COLUMNS.stream().filter(it -> !columns.contains(it)).toList();
    String added = pick(free.isEmpty() || chance(4) ? COLUMNS : free);
    String column = pick(columns.isEmpty() || chance(4) ? COLUMNS : columns);
    String alter = "ALTER TABLE " + table;
    String cascade = chance(75) ? " CASCADE" : "";
    return switch (random.nextInt(14)) {
      case 0, 1 -> "DROP TABLE " + (chance(30) ? "IF EXISTS " : "") + table + cascade;
      case 2, 3, 4, 5 ->
          alter
              + " ADD COLUMN "
              + added
              + " INT"
              + pick(
                  List.of("", " DEFAULT " + value(), " NOT NULL DEFAULT " + value(), " NOT NULL"));
      case 6, 7 -> alter + " DROP COLUMN " + column + cascade;
      case 8, 9 -> alter + " RENAME COLUMN " + column + " TO " + added;
      case 10 ->
          "CREATE INDEX %s#_i%d ON %s (%s)"
              .formatted(chance(70) ? "IF NOT EXISTS " : "", random.nextInt(2), table, column);
      case 11 -> "DROP INDEX " + (chance(80) ? "IF EXISTS " : "") + "#_i" + random.nextInt(2);
      case 12 -> "CREATE OR REPLACE VIEW #_v AS SELECT id, " + column + " AS shown FROM " + table;
      default -> "DROP VIEW " + (chance(80) ? "IF EXISTS " : "") + "#_v";
    };
  }

  private String change(String table, List<String> columns, String column, String other) {
    // Unlike PostgreSQL, and on purpose, a proposed row that is not written may lack a NOT NULL
    // value.
    List<String> rest = columns.stream().filter(it -> !it.equals(column)).toList();
    String intoAll =
        "INSERT INTO %s (id, %s%s) "
            .formatted(
                table, column, rest.stream().map(it -> ", " + it).collect(Collectors.joining()));
    String zeros = ", 0".repeat(rest.size());
    String into = "INSERT INTO %s (id, %s) ".formatted(table, column);
    String returning = chance(50) ? " RETURNING *" : "";
    return switch (random.nextInt(14)) {
      case 0, 1, 2 -> into + "VALUES (%d, %d)".formatted(key(), value()) + returning;
      case 3 ->
          intoAll
              + "VALUES (%d, %d%s) ON CONFLICT (id) DO UPDATE SET %s = excluded.%4$s + 1"
                  .formatted(key(), value(), zeros, column)
              + returning;
      case 4, 5 ->
          intoAll
              + "SELECT g, g%s FROM generate_series(%d, %d) g ON CONFLICT DO NOTHING"
                  .formatted(zeros, key(), size());
      case 6 ->
          intoAll
              + "SELECT id + 1, id%s FROM %s WHERE id < 50 ON CONFLICT DO NOTHING"
                  .formatted(zeros, other);
      case 7, 8 ->
          "UPDATE %s SET %s = %d WHERE id = %d".formatted(table, column, value(), key())
              + returning;
      case 9, 10 ->
          "UPDATE %s SET %s = %2$s + 1 WHERE id %% 3 = %d".formatted(table, column, key() % 3)
              + returning;
      case 11 -> "DELETE FROM " + table + " WHERE id = " + key() + returning;
      case 12 -> "DELETE FROM %s WHERE %s > %d".formatted(table, column, value()) + returning;
      default -> chance(30) ? "TRUNCATE " + table : "DELETE FROM " + table + " WHERE id > 10";
    };
  }

  /** One with a bad line names every column, so that it has no second fault to report first. */
  private String copy(String table, List<String> columns) {
    boolean bad = chance(15);
    List<String> named = bad || chance(50) ? columns : List.of(pick(columns));
    int first = freshKey;
    freshKey += size();
    return "COPY %s (id, %s)%s".formatted(table, String.join(", ", named), DATA)
        + IntStream.range(first, freshKey)
            .mapToObj(id -> id + ("," + id % 100).repeat(named.size()) + "\n")
            .collect(Collectors.joining())
        + (bad ? "bad" + ",1".repeat(named.size()) + "\n" : "");
  }

  /** Most fit in a commit's entry, some in one message, and a few are staged in chunks. */
  private int size() {
    return chance(92) ? random.nextInt(1, 30) : chance(85) ? 3_000 : 40_000;
  }

  private int key() {
    return random.nextInt(1, 40);
  }

  private int value() {
    return random.nextInt(100);
  }

  boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
