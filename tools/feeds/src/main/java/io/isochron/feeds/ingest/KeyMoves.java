package io.isochron.feeds.ingest;

import io.isochron.client.Sql;
import io.isochron.client.wire.WireConnection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Changes of key that have to be updates. As deletes they would set off actions on rows for which
 * the source sends no event.
 */
final class KeyMoves {
  /** For the earlier half of each change, the update that is to precede it. */
  private final IdentityHashMap<Line, String> updates = new IdentityHashMap<>();

  /** Finds the changes whose halves are both among some lines, with neither key touched between. */
  KeyMoves(TargetTable table, List<Line> lines) {
    Map<String, Integer> begun = new HashMap<>();
    for (int at = 0; table.movesKeys() && at < lines.size(); at++) {
      Line later = lines.get(at);
      KeyChange half = later.keyChange();
      Integer start = half == null ? null : begun.put(half.id(), at);
      if (start != null) {
        Line earlier = lines.get(start);
        if (lines.subList(start + 1, at).stream().noneMatch(it -> parts(earlier, it, later))) {
          add(table, earlier, earlier, later);
          add(table, earlier, later, earlier);
        }
      }
    }
  }

  /** A tombstone may repeat the delete, which does no harm. */
  private static boolean parts(Line earlier, Line between, Line later) {
    boolean repeats =
        earlier.effect() == Line.Effect.DELETE && between.effect() == earlier.effect();
    return between.hasRow()
        && (between.keyHash() == later.keyHash()
            || (between.keyHash() == earlier.keyHash() && !repeats));
  }

  private void add(TargetTable table, Line earlier, Line delete, Line create) {
    if (delete.keyChange() instanceof KeyChange.From from
        && create.keyChange() instanceof KeyChange.To to) {
      updates.put(
          earlier,
          "UPDATE %s SET (%s) = ROW%s WHERE (%2$s) = %s AND NOT EXISTS (SELECT 1%s)"
              .formatted(
                  table.sqlName(),
                  Sql.identifiers(table.key()),
                  to.key(),
                  from.key(),
                  table.rowsOf(List.of(to.key()))));
    }
  }

  /** Whether a delete's actions reach further than the rows that refer to the table's key. */
  static boolean areNeededIn(WireConnection connection, String sqlName) throws SQLException {
    // A gateway of format 3 does not tell, so there any action that the user can see counts.
    boolean tells =
        connection.describe("SELECT * FROM pg_catalog.isochron_relations").stream()
            .anyMatch(it -> it.name().equals("deletes_reach_far"));
    String found =
        tells
            ? "pg_catalog.isochron_relations WHERE deletes_reach_far AND oid"
            : "pg_constraint WHERE confdeltype IN ('c', 'n', 'd') AND confrelid";
    return !connection
        .run("SELECT 1 FROM %s = %s::regclass".formatted(found, Sql.literal(sqlName)))
        .isEmpty();
  }

  /** Gives a row its new key, if a line begins that change. Its delete then finds no row. */
  void precede(WireConnection connection, Line line) throws SQLException {
    String update = updates.get(line);
    if (update != null) {
      connection.run(update);
    }
  }
}
