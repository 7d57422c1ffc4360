package io.isochron.feeds.ingest;

import io.isochron.client.Sql;
import io.isochron.client.wire.WireConnection.Field;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Tells once of each column that Debezium's events lack. One thread at a time. */
final class AbsentColumns {
  private final Consumer<String> notes;
  private final Set<String> told = new HashSet<>();

  AbsentColumns(Consumer<String> notes) {
    this.notes = notes;
  }

  void noteAmong(List<Line> lines, TargetTable table) {
    List<String> lists =
        lines.stream()
            .filter(it -> it.hasRow() && it.unlogged() == null)
            .map(Line::columns)
            .distinct()
            .toList();
    for (String list : lists) {
      for (Field column : table.columns()) {
        String name = Sql.identifier(column.name());
        if (!(", " + list + ", ").contains(", " + name + ", ") && told.add(name)) {
          notes.accept(
              "events lack the column %s, so it is NULL or its default in new rows; Debezium leaves out generated columns, and types that it does not know, such as INTERVAL[]"
                  .formatted(name));
        }
      }
    }
  }
}
