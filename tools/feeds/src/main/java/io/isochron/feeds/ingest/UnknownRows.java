package io.isochron.feeds.ingest;

import io.isochron.client.wire.WireConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/**
 * Under REPLICA IDENTITY USING INDEX the source does not log a row's old key. A change of key then
 * shows only as an update of a row that the table lacks, and the old row would stay.
 */
final class UnknownRows {
  static final String WAY_OUT =
      "give --plain-identity if the source's REPLICA IDENTITY is DEFAULT or FULL";

  static final String REFUSAL =
      "it changes a row that the table lacks, which under REPLICA IDENTITY USING INDEX is one that has another key there; "
          + WAY_OUT
          + ", or else make that FULL, and change the row yourself";

  private UnknownRows() {}

  static boolean needsRow(Line line) {
    return line.event() != null && line.event().lacksOldKey();
  }

  /** Whether one of a statement's lines needs a row that is not there by its turn. */
  static boolean areAmong(WireConnection connection, TargetTable table, List<Line> run)
      throws SQLException {
    Map<String, Line.Effect> lastOfKey = new HashMap<>();
    List<String> asked = new ArrayList<>();
    for (Line line : run) {
      RowEvent event = line.event();
      if (event != null) {
        Line.Effect earlier = lastOfKey.put(event.key(), line.effect());
        if (event.lacksOldKey() && earlier == Line.Effect.DELETE) {
          return true;
        } else if (event.lacksOldKey() && earlier == null) {
          asked.add(event.key());
        }
      }
    }
    for (List<String> keys :
        asked.stream().gather(Gatherers.windowFixed(TargetTable.KEYS_A_QUERY)).toList()) {
      if (table.count(connection, keys, "") < keys.size()) {
        return true;
      }
    }
    return false;
  }
}
