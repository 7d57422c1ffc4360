package io.isochron.feeds.ingest;

import io.isochron.client.Sql;
import io.isochron.client.wire.WireConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the deletes that would miss their rows. Where a table's key includes its parent's, the
 * parent's {@link KeyMoves} give rows new keys, though the table's own topic may still have events
 * for the old ones. The table's history tells such a row from one that was deleted with its parent.
 */
final class CascadedKeys {
  static final String REFUSAL =
      "it removes a row to which a parent's later change of key has already given another key, by ON UPDATE CASCADE; delete that row yourself, or skip the record if the source has a row with that other key";

  /** The foreign keys by which a change of one table's key changes another's, with each column. */
  private static final String LINKS =
      """
      FROM pg_constraint f
      JOIN pg_index referred ON referred.indexrelid = f.conindid AND referred.indisprimary
      JOIN pg_class parent ON parent.oid = f.confrelid
      JOIN pg_namespace home ON home.oid = parent.relnamespace
      JOIN pg_index own ON own.indrelid = f.conrelid AND own.indisprimary
      JOIN pg_attribute a ON a.attrelid = f.conrelid
      WHERE f.confupdtype = 'c' AND f.conrelid <> f.confrelid AND a.attnum = ANY (f.conkey) AND a.attnum = ANY (own.indkey)
      """;

  /** What ends a version that is current. */
  private static final long NEVER = Long.MAX_VALUE;

  /** A row as it was from one delta until another. */
  private record Version(List<String> key, long from, long to) {}

  /** A delete, or a change of key. Keys are rows in SQL. */
  private record Removal(String key, @Nullable String newKey) {}

  private final WireConnection connection;
  private final TargetTable table;
  private final Set<String> parents = new HashSet<>();

  /** The columns of the key that a parent can change. */
  private final Set<String> inherited = new HashSet<>();

  private CascadedKeys(WireConnection connection, TargetTable table) {
    this.connection = connection;
    this.table = table;
  }

  /** Whether a change of the table's key changes that of another, which the user can see. */
  static boolean comeFrom(WireConnection connection, String sqlName) throws SQLException {
    return !links(connection, "1", "confrelid", sqlName).isEmpty();
  }

  private static List<String> links(
      WireConnection connection, String values, String end, String sqlName) throws SQLException {
    return connection.run(
        "SELECT %s %s AND f.%s = %s::regclass".formatted(values, LINKS, end, Sql.literal(sqlName)));
  }

  /**
   * Whether one of a delta's lines would miss its row. It has to be asked under the table's lock,
   * and before any change. The answer is no if the user may not read the table and its parent.
   */
  static boolean areMissedBy(WireConnection connection, TargetTable table, List<Line> lines)
      throws SQLException {
    if (table.ties() == RowTies.NONE
        || lines.stream().noneMatch(it -> it.effect() == Line.Effect.DELETE)) {
      return false;
    }
    CascadedKeys keys = new CascadedKeys(connection, table);
    keys.findParents();
    if (keys.parents.isEmpty() || !table.isReadable(connection)) {
      return false;
    }
    List<Removal> removals = keys.removalsAmong(lines);
    if (!keys.anyLivesOn(removals)) {
      return false;
    }
    // This takes a look at the history for each change of key, so it comes last.
    List<Removal> unexplained = new ArrayList<>();
    for (Removal removal : removals) {
      if (removal.newKey == null || !keys.wasGivenByCascade(removal.newKey)) {
        unexplained.add(removal);
      }
    }
    return keys.anyLivesOn(unexplained);
  }

  private void findParents() throws SQLException {
    List<String> found =
        links(connection, "nspname, relname, a.attname", "conrelid", table.sqlName());
    for (List<String> link : found.stream().gather(Gatherers.windowFixed(3)).toList()) {
      String parent = Sql.identifier(link.get(0)) + "." + Sql.identifier(link.get(1));
      if (connection
              .run("SELECT has_schema_privilege(%s, 'USAGE')".formatted(Sql.literal(link.get(0))))
              .contains("t")
          && TargetTable.isReadable(connection, parent)
          && (KeyMoves.areNeededIn(connection, parent)
              || !links(connection, "1", "conrelid", parent).isEmpty())) {
        parents.add(parent);
        inherited.add(link.get(2));
      }
    }
  }

  /** The deletes of rows that the lines have not made, and such changes to keys that are free. */
  private List<Removal> removalsAmong(List<Line> lines) throws SQLException {
    List<Removal> removals = new ArrayList<>();
    Set<List<Long>> upserted = new HashSet<>();
    for (Line line : lines) {
      List<Long> row = List.of(line.keyHash(), line.recordKeyHash());
      if (line.effect() != Line.Effect.DELETE) {
        upserted.add(row);
      } else if (!upserted.contains(row)) {
        String next =
            switch (line.keyChange()) {
              case KeyChange.Move move -> move.newKey();
              case KeyChange.From from -> from.newKey();
              case null, default -> null;
            };
        if (line.keyChange() == null || next != null && !table.has(connection, next)) {
          removals.add(new Removal(table.keyOfDelete(line), next));
        }
      }
    }
    return removals;
  }

  private boolean wasGivenByCascade(String key) throws SQLException {
    return !ofParents(numbers("SELECT sys_from" + table.versionsOf(List.of(key)))).isEmpty();
  }

  private boolean anyLivesOn(List<Removal> removals) throws SQLException {
    Stream<String> all = removals.stream().map(Removal::key);
    for (List<String> keys : all.gather(Gatherers.windowFixed(TargetTable.KEYS_A_QUERY)).toList()) {
      if (anyWasTaken(keys)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a cascade took the row of one of these keys, and may have left it under another. */
  private boolean anyWasTaken(List<String> keys) throws SQLException {
    int width = table.key().size();
    List<Version> versions =
        connection
            .run(
                "SELECT %s, sys_from, sys_to%s"
                    .formatted(Sql.identifiers(table.key()), table.versionsOf(keys)))
            .stream()
            .gather(Gatherers.windowFixed(width + 2))
            .map(
                it ->
                    new Version(
                        it.subList(0, width),
                        Long.parseLong(it.get(width)),
                        it.getLast().isEmpty() ? NEVER : Long.parseLong(it.getLast())))
            .toList();
    if (versions.stream().allMatch(it -> it.to == NEVER)) {
      return false;
    }
    Set<Long> deltas =
        versions.stream()
            .flatMap(it -> Stream.of(it.from, it.to))
            .filter(it -> it != NEVER)
            .collect(Collectors.toSet());
    Set<Long> moves = unmatched(unmatched(ofParents(deltas), "from", "to"), "to", "from");
    for (Version version : takenBy(moves, versions)) {
      if (!ofParents(deltasOfRowsLike(version)).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Of each key, the last version that its own events can have made, if one of the deltas that
   * moved keys ended it.
   */
  private static List<Version> takenBy(Set<Long> moves, List<Version> versions) {
    Map<List<String>, Version> last = new HashMap<>();
    versions.stream()
        .filter(it -> !moves.contains(it.from))
        .forEach(it -> last.merge(it.key, it, (one, other) -> one.from > other.from ? one : other));
    return last.values().stream().filter(it -> moves.contains(it.to)).toList();
  }

  /** Those of some deltas that wrote a row of a parent, as none of the table's own does. */
  private Set<Long> ofParents(Set<Long> deltas) throws SQLException {
    Set<Long> found = new HashSet<>();
    for (String parent : deltas.isEmpty() ? Set.<String>of() : parents) {
      found.addAll(
          numbers(
              "SELECT DISTINCT sys_from FROM %s FOR SYSTEM_TIME ALL WHERE sys_from IN (%s)"
                  .formatted(parent, list(deltas))));
    }
    return found;
  }

  /** Those of some deltas that are at one end of a key's version, and at the other end of none. */
  private Set<Long> unmatched(Set<Long> deltas, String end, String otherEnd) throws SQLException {
    String ends = "SELECT sys_%s AS sys_end, %s FROM %s FOR SYSTEM_TIME ALL WHERE sys_%1$s IN (%s)";
    String key = Sql.identifiers(table.key());
    return deltas.isEmpty()
        ? deltas
        : numbers(
            "SELECT DISTINCT sys_end FROM (%s EXCEPT %s) AS unmatched"
                .formatted(
                    ends.formatted(end, key, table.sqlName(), list(deltas)),
                    ends.formatted(otherEnd, key, table.sqlName(), list(deltas))));
  }

  /** Those that made the present rows which a version can have become. */
  private Set<Long> deltasOfRowsLike(Version version) throws SQLException {
    StringBuilder query =
        new StringBuilder(
            "SELECT DISTINCT sys_from FROM %s WHERE sys_from >= %d"
                .formatted(table.sqlName(), version.to));
    for (int place = 0; place < version.key.size(); place++) {
      String column = table.key().get(place);
      if (!inherited.contains(column)) {
        query.append(
            " AND %s = %s".formatted(Sql.identifier(column), Sql.literal(version.key.get(place))));
      }
    }
    return numbers(query.toString());
  }

  private Set<Long> numbers(String query) throws SQLException {
    return connection.run(query).stream().map(Long::valueOf).collect(Collectors.toSet());
  }

  private static String list(Collection<Long> deltas) {
    return deltas.stream().map(String::valueOf).collect(Collectors.joining(", "));
  }
}
