package io.isochron.feeds.ingest;

import io.isochron.client.Sql;
import io.isochron.client.wire.WireConnection;
import io.isochron.client.wire.WireConnection.Field;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * NULLs that are stored unless the row has an array there. Only that shows that a JSON column's
 * source is an array, or that the event's old row is just an index's columns.
 *
 * @param doubted the columns that an update gives NULL, and no old value
 * @param given those that the event gives an array
 * @param needsCheck unless the event is known to be of REPLICA IDENTITY FULL
 */
record NullArrays(Set<Field> doubted, Set<Field> given, boolean needsCheck) {
  static final NullArrays NONE = new NullArrays(Set.of(), Set.of(), false);

  static final String REFUSAL =
      "it gives NULL and no old value for an array that the row has, as Debezium also does for a large one that was left alone; give the source REPLICA IDENTITY FULL, and copy the row yourself";

  static final String AFTER_GAP =
      "it gives NULL and no old value for what may be a large array that was left alone, and "
          + Unlogged.COMPACTED
          + "; give the source REPLICA IDENTITY FULL and ingest --plain-identity, and copy the row yourself if the source did not have that yet";

  static NullArrays of(Line line) {
    return line.event() == null ? NONE : line.event().arrays();
  }

  /** Whether one of a statement's lines would put a doubted NULL in an array's place. */
  static boolean replaceAny(WireConnection connection, TargetTable table, List<Line> run)
      throws SQLException {
    Map<String, NullArrays> lastOfKey = new HashMap<>();
    Map<Set<Field>, List<String>> asked = new HashMap<>();
    for (Line line : run) {
      RowEvent event = line.event();
      if (event != null) {
        Set<Field> doubted = event.arrays().doubted;
        NullArrays earlier = lastOfKey.put(event.key(), event.arrays());
        if (earlier != null && !Collections.disjoint(earlier.given, doubted)) {
          return true;
        } else if (earlier == null && !doubted.isEmpty()) {
          asked.computeIfAbsent(doubted, _ -> new ArrayList<>()).add(event.key());
        }
      }
    }
    for (var alike : asked.entrySet()) {
      String hasArray =
          alike.getKey().stream()
              .map(NullArrays::isArray)
              .collect(Collectors.joining(" OR ", " AND (", ")"));
      for (List<String> keys :
          alike.getValue().stream()
              .gather(Gatherers.windowFixed(TargetTable.KEYS_A_QUERY))
              .toList()) {
        if (table.count(connection, keys, hasArray) > 0) {
          return true;
        }
      }
    }
    return false;
  }

  private static String isArray(Field field) {
    String column = Sql.identifier(field.name());
    return field.type().isArray()
        ? column + " IS NOT NULL"
        : "CAST(" + column + " AS TEXT) LIKE '[%'";
  }
}
