package io.isochron.feeds.ingest;

import io.isochron.client.Sql;
import io.isochron.client.wire.WireConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The ways in which a change to one row of a table can bear on other rows. They decide which lines
 * may share a statement, or change places, and still do what they would one by one.
 */
enum RowTies {
  /** Only the lines of one key depend on each other. */
  NONE,
  /** A delete may set off a foreign key's action, which may come back to this table. */
  BY_DELETES,
  /** So may an update, but that action stays in other tables. */
  BY_UPDATES,
  /** Any line may change any row. */
  ALL;

  static RowTies of(WireConnection connection, String sqlName) throws SQLException {
    // The user may not see the tables that refer to this one. An action can come back only through
    // those that it refers to, so it does not if all of those can be seen, and none refers to it.
    return valueOf(
        connection
            .run(
                """
                WITH RECURSIVE above (parent) AS (
                  SELECT confrelid FROM pg_constraint WHERE conrelid = %1$s AND confupdtype IN ('c', 'n', 'd')
                  UNION SELECT confrelid FROM pg_constraint JOIN above ON conrelid = parent WHERE confupdtype IN ('c', 'n', 'd'))
                SELECT CASE
                  WHEN NOT (SELECT relhastriggers FROM pg_class WHERE oid = %1$s) THEN 'NONE'
                  WHEN NOT EXISTS (SELECT 1 FROM pg_index WHERE indrelid = %1$s AND indisunique AND NOT indisprimary) THEN 'BY_DELETES'
                  WHEN EXISTS (SELECT 1 FROM pg_constraint JOIN pg_index ON indexrelid = conindid
                      WHERE confrelid = %1$s AND confupdtype IN ('c', 'n', 'd') AND NOT indisprimary)
                    AND EXISTS (SELECT 1 FROM pg_constraint WHERE conrelid = %1$s AND confupdtype IN ('c', 'n', 'd')) THEN 'ALL'
                  WHEN EXISTS (SELECT 1 FROM above WHERE parent NOT IN (SELECT oid FROM pg_class)) THEN 'ALL'
                  ELSE 'BY_UPDATES' END
                """
                    .formatted(Sql.literal(sqlName) + "::regclass"))
            .getFirst());
  }

  /** Sorts lines into as few statements as will do. */
  List<List<Line>> runs(List<Line> lines) {
    List<List<Line>> runs = new ArrayList<>();
    List<Line> group = new ArrayList<>();
    Set<Long> keys = new HashSet<>();
    for (Line line : lines) {
      if (!line.hasRow()) {
        continue;
      }
      if (!group.isEmpty() && (separates(group.getLast(), line) || keys.contains(line.keyHash()))) {
        runs.addAll(byColumns(group));
        group = new ArrayList<>();
        keys = new HashSet<>();
      }
      group.add(line);
      if (this == BY_UPDATES && line.keyHash() != Line.ANY_KEY) {
        keys.add(line.keyHash());
      }
    }
    runs.addAll(byColumns(group));
    return runs;
  }

  private boolean separates(Line earlier, Line later) {
    // These are checked against all that came before them.
    if ((earlier.doubtfulKey() == null) != (later.doubtfulKey() == null)
        || later.beginsAnotherSnapshot()) {
      return true;
    }
    return switch (this) {
      case NONE -> false;
      case BY_DELETES, BY_UPDATES ->
          earlier.effect() == Line.Effect.ANY
              || later.effect() == Line.Effect.ANY
              || (earlier.effect() == Line.Effect.DELETE) != (later.effect() == Line.Effect.DELETE);
      case ALL -> true;
    };
  }

  /**
   * As few runs of like columns as keep each key's lines in order, and those that take numbers. A
   * feed that leaves out its NULLs changes columns at nearly every record.
   */
  private static List<List<Line>> byColumns(List<Line> rows) {
    if (rows.stream().allMatch(it -> it.columns().equals(rows.getFirst().columns()))) {
      return rows.isEmpty() ? List.of() : List.of(rows);
    }
    boolean keepsOrder =
        rows.stream()
            .anyMatch(it -> it.keyHash() == Line.ANY_KEY || it.effect() == Line.Effect.NUMBERED);
    record Place(int round, String columns) {}
    Map<Long, Place> lastOfKey = new HashMap<>();
    List<Map<String, List<Line>>> rounds = new ArrayList<>();
    for (Line line : rows) {
      long key = keepsOrder ? Line.ANY_KEY : line.keyHash();
      Place last = lastOfKey.get(key);
      int round =
          last == null ? 0 : last.columns.equals(line.columns()) ? last.round : last.round + 1;
      lastOfKey.put(key, new Place(round, line.columns()));
      if (round == rounds.size()) {
        rounds.add(new LinkedHashMap<>());
      }
      rounds.get(round).computeIfAbsent(line.columns(), _ -> new ArrayList<>()).add(line);
    }
    return rounds.stream().flatMap(round -> round.values().stream()).toList();
  }
}
