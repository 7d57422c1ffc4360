package io.isochron.catalog.format4;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import java.util.List;
import org.pcollections.TreePVector;

/** Renames tables. A table keeps its id, and each delta the name that it gave the table. */
final class Renames {
  private Renames() {}

  static void rename(Draft draft, Command.RenameTable rename) {
    Table table = draft.livingTable(rename.table());
    if (draft.before.hasRelation(rename.name())) {
      throw SqlState.DUPLICATE_TABLE.error(
          "relation \"%s\" already exists".formatted(rename.name()));
    }
    draft.put(named(draft, table, rename.name()));
    // A new schema, though an equal one, ends the plans and the writes that rest on the old name.
    Constraints.reshape(draft, table.id(), table.schema());
  }

  /** A table under a name from the draft's delta on. The caller puts it into the draft. */
  static Table named(Draft draft, Table table, String name) {
    if (table.name().equals(name)) {
      return table;
    }
    List<Integer> left =
        requireNonNull(draft.tableIds.get(table.name())).stream()
            .filter(id -> id != table.id())
            .toList();
    draft.tableIds =
        (left.isEmpty()
                ? draft.tableIds.minus(table.name())
                : draft.tableIds.plus(table.name(), left))
            .plus(
                name,
                TreePVector.from(draft.tableIds.getOrDefault(name, List.of())).plus(table.id()));
    return table.renamedBy(draft.nextDelta(), name);
  }
}
