package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.schema.Column;
import java.util.List;

/**
 * Gives a table another key. The engines store rows by their keys, so a new table succeeds the old
 * one under its name, and the old one keeps the earlier deltas.
 */
final class Rebuilds {
  private Rebuilds() {}

  static void rebuild(Draft draft, Command.RebuildTable command) {
    Table old = draft.livingTable(command.table());
    Writes.requireUnlocked(draft, old);
    long delta = draft.nextDelta();
    draft.put(old.droppedBy(delta));
    TableHistory history = old.history();
    int id =
        Tables.add(
            draft,
            new Command.CreateTable(
                old.name(),
                command.schema(),
                old.copies(),
                history.hotFor(),
                history.retainFor(),
                User.ADMIN,
                null));
    int highest = command.schema().columns().stream().mapToInt(Column::id).max().orElseThrow();
    int idsUsed = Math.max(old.idsUsed(), (highest - ColumnIds.FIRST_VALUE) / 2 + 1);
    Table.Columns columns = new Table.Columns(delta, command.schema(), List.of(), idsUsed);
    draft.put(draft.table(id).withIndexes(old.indexes()).withColumns(columns));
    Ownership.put(draft, Securable.table(id), draft.access.on(Securable.table(old.id())));
    Dependents.move(draft, old.id(), id, column -> column);
    for (View view : draft.views.values()) {
      if (view.allTables().anyMatch(read -> read == old.id())) {
        draft.views = draft.views.plus(view.name(), view.following(old, id));
      }
    }
  }
}
