package io.isochron.catalog.format4;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Backfill;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;

/** Changes to a table's columns. Those of one write make one schema, from its delta on. */
final class Columns {
  /** A node that starts gets the whole state in one message, so schemas may not crowd that. */
  private static final int MOST_SCHEMA_BYTES = 16 << 20;

  private Columns() {}

  /** Refuses a command after which the tables' schemas, old ones included, would be too large. */
  static void requireRoom(Draft draft) {
    long bytes = 0;
    for (Table table : draft.tables.values()) {
      for (Table.Columns columns : table.schemas()) {
        bytes +=
            draft.schemaBytes.computeIfAbsent(
                columns, it -> encodedSize(it, Math.max(3, draft.entryFormat)));
      }
    }
    if (bytes > MOST_SCHEMA_BYTES) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "the definitions of all tables, past ones included, would take over 16 MB; use shorter defaults, or purge dropped tables");
    }
  }

  private static int encodedSize(Table.Columns columns, int format) {
    ByteSink encoded = new ByteSink();
    Codec.of(Table.Columns.class).inFormat(format).write(columns, encoded);
    return encoded.size();
  }

  static void change(Draft draft, Command.ChangeColumns command) {
    Writes.requireFreeLabel(draft, command.label(), command.user());
    Table table = draft.livingTable(command.table());
    Writes.requireUnlocked(draft, table);
    List<Column> columns = new ArrayList<>(table.schema().columns());
    List<Backfill> backfills = new ArrayList<>(table.schemas().getLast().backfills());
    switch (command.change()) {
      case ColumnChange.Add add -> {
        Column column = added(table, add);
        columns.add(column);
        if (add.backfill() != null) {
          backfills.add(new Backfill(column.id(), draft.nextDelta(), add.backfill()));
        }
      }
      case ColumnChange.Drop(String name, _) -> {
        Column column = droppable(table, name);
        columns.remove(column);
        backfills.removeIf(backfill -> backfill.column() == column.id());
      }
      case ColumnChange.Redefine(
              String name,
              DataType type,
              boolean notNull,
              String defaultValue) -> {
        Column old = table.column(name);
        if (!type.equals(old.type())) {
          Views.requireUnused(draft, table, old);
        }
        columns.set(columns.indexOf(old), new Column(old.id(), name, type, notNull, defaultValue));
      }
      case ColumnChange.Rename(String from, String to) -> {
        Column old = table.column(from);
        requireFreeName(table, to);
        columns.set(
            columns.indexOf(old),
            new Column(old.id(), to, old.type(), old.notNull(), old.defaultValue()));
      }
      default -> throw Rules.later(command.change());
    }
    Schema schema = table.schema().withColumns(List.copyOf(columns));
    if (command.change() instanceof ColumnChange.Add add && add.filling() != null) {
      schema = schema.withFilling(columns.getLast(), add.filling());
    }
    int idsUsed = draft.isInBranch() ? table.idsUsed() : table.schemas().getLast().idsUsed();
    if (idsUsed > 0 && command.change() instanceof ColumnChange.Add) {
      idsUsed++;
    }
    draft.put(
        table.withColumns(
            new Table.Columns(draft.nextDelta(), schema, List.copyOf(backfills), idsUsed)));
    requireRoom(draft);
    draft.makeDelta(draft.index, command.label(), command.user(), List.of(table.name()), 0, null);
  }

  private static Column added(Table table, ColumnChange.Add add) {
    requireFreeName(table, add.name());
    if (add.emptyAt() != null && table.lastDelta() > add.emptyAt()) {
      throw SqlState.ROLLED_BACK.error(
          "table \"%s\" was changed by delta %d while the column was being added; try again"
              .formatted(table.name(), table.lastDelta()));
    }
    int everHad = table.idsUsed();
    if (everHad >= Schema.MAX_COLUMNS) {
      throw SqlState.TOO_MANY_COLUMNS.error(
          "tables can have at most " + Schema.MAX_COLUMNS + " columns, counting dropped ones");
    }
    return new Column(
        ColumnIds.of(everHad, add.type().holdsBytes()),
        add.name(),
        add.type(),
        add.notNull(),
        add.defaultValue());
  }

  private static Column droppable(Table table, String name) {
    Column column = table.column(name);
    if (table.schema().isKey(column)) {
      throw SqlState.NOT_SUPPORTED.error(
          "column \"%s\" is in the primary key of \"%s\", which cannot change"
              .formatted(name, table.name()));
    }
    return column;
  }

  private static void requireFreeName(Table table, String name) {
    if (table.schema().column(name).isPresent()) {
      throw SqlState.DUPLICATE_COLUMN.error(
          "column \"%s\" of relation \"%s\" already exists".formatted(name, table.name()));
    }
  }
}
