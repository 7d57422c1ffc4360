package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Index;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Schema;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * Gives a table another key, or a column values that lie differently. No engine changes a stored
 * row, so a new table succeeds the old one under its name, and the old one keeps the earlier
 * deltas.
 */
final class Rebuilds {
  private Rebuilds() {}

  static void rebuild(Draft draft, Command.RebuildTable command) {
    Table old = draft.livingTable(command.table());
    Writes.requireUnlocked(draft, old);
    retyped(old.schema(), command.schema())
        .forEach(it -> Views.requireUnused(draft, old, old.column(it.name())));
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
                null,
                history.passesTags()));
    int highest = command.schema().columns().stream().mapToInt(Column::id).max().orElseThrow();
    int idsUsed = Math.max(old.idsUsed(), (highest - ColumnIds.FIRST_VALUE) / 2 + 1);
    Table.Columns columns = new Table.Columns(delta, command.schema(), List.of(), idsUsed);
    IntUnaryOperator renumbered =
        column ->
            command
                .schema()
                .column(old.schema().column(column).name())
                .map(Column::id)
                .orElse(column);
    List<Index> indexes = old.indexes().stream().map(it -> it.withColumns(renumbered)).toList();
    draft.put(draft.table(id).succeeding(old).withIndexes(indexes).withColumns(columns));
    Ownership.put(draft, Securable.table(id), draft.access.on(Securable.table(old.id())));
    Dependents.move(draft, old.id(), id, renumbered);
    IntPredicate lasts =
        it -> draft.tables.containsKey(it) && LogicalTable.holdsAnyDelta(draft.table(it));
    for (View view : draft.views.values()) {
      if (view.allTables().anyMatch(read -> read == old.id())) {
        draft.views = draft.views.plus(view.name(), view.following(old, id, lasts));
      }
    }
  }

  private static Stream<Column> retyped(Schema old, Schema now) {
    return now.columns().stream()
        .filter(
            it ->
                old.column(it.name())
                    .filter(was -> was.id() != it.id() || !was.type().equals(it.type()))
                    .isPresent());
  }

  /** For {@code sys.events}. */
  static String words(Schema old, Schema now) {
    return retyped(old, now)
        .map(it -> "rewrite column " + it.name() + " as " + it.type())
        .findAny()
        .orElse(
            old.shards() == now.shards()
                ? "change the primary key"
                : "change the shards from %d to %d".formatted(old.shards(), now.shards()));
  }
}
