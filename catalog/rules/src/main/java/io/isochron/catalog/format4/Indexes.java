package io.isochron.catalog.format4;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Index;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.stream.Stream;

/** Secondary indexes. They change no answer, so they take neither a delta nor a lock. */
final class Indexes {
  private static final int MOST_COLUMNS = 32;

  private Indexes() {}

  static void create(Draft draft, Command.CreateIndex create) {
    Table table = draft.livingTable(create.table());
    if (draft.before.hasRelation(create.name())) {
      throw SqlState.DUPLICATE_TABLE.error(
          "relation \"%s\" already exists".formatted(create.name()));
    }
    if (table.indexes().size() >= Index.MOST_A_TABLE || create.columns().size() > MOST_COLUMNS) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "a table can have at most %d indexes, each of at most %d columns"
              .formatted(Index.MOST_A_TABLE, MOST_COLUMNS));
    }
    List<Integer> columns = create.columns().stream().map(it -> table.column(it).id()).toList();
    Index index = new Index(create.name(), columns, create.where());
    draft.put(
        table.withIndexes(Stream.concat(table.indexes().stream(), Stream.of(index)).toList()));
  }

  static void drop(Draft draft, Command.DropIndexes drop) {
    for (String name : drop.names()) {
      Table table = draft.table(draft.before.indexed(name).id());
      draft.put(
          table.withIndexes(
              table.indexes().stream().filter(it -> !it.name().equals(name)).toList()));
    }
  }
}
