package io.isochron.gateway.change;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Schema;
import io.isochron.gateway.read.PastEvents;
import io.isochron.gateway.session.SessionState;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Tells whether a delta put a table or a column in the place of another, as a rebuild by hand does.
 * It blocks.
 */
record Takeovers(SessionState session, CatalogState state, DeltaRecord write) {
  /**
   * Whether the table, or a view that shows it, got a name which was another table's until then.
   */
  boolean include(Table table) {
    return wasAnothers(table.nameAt(write.delta()), table)
        || table.createdAt() == write.delta()
            && state.views().values().stream()
                .filter(it -> shows(it, table) && state.table(it.name(), write.delta()).isEmpty())
                .anyMatch(it -> wasAnothers(it.name(), table));
  }

  /** A column that the delta added as it dropped another, whose values it may have taken. */
  Optional<Column> columnOf(Table table) {
    if (table.createdAt() == write.delta()) {
      return Optional.empty();
    }
    Schema before = table.schemaAt(state.gaps().before(write.delta(), 1));
    Schema after = table.schemaAt(write.delta());
    return onlyIn(before, after).flatMap(_ -> onlyIn(after, before));
  }

  private static Optional<Column> onlyIn(Schema one, Schema other) {
    return one.columns().stream()
        .filter(column -> other.columns().stream().noneMatch(it -> it.id() == column.id()))
        .findFirst();
  }

  private boolean shows(View view, Table table) {
    return view.tables().containsValue(table.id())
        || view.views().keySet().stream()
            .flatMap(it -> Stream.ofNullable(state.views().get(it)))
            .anyMatch(it -> shows(it, table));
  }

  private boolean wasAnothers(String name, Table table) {
    return state
        .table(name, state.gaps().before(write.delta(), 1))
        .map(it -> it.id() != table.id())
        .orElseGet(() -> eventsFree(name));
  }

  /** Only the events remember a table that has been purged. */
  boolean eventsFree(String name) {
    return new PastEvents(session, state)
        .firstFrom(write.delta(), it -> endsSearch(it, name) || it.action().freesNameOfTable(name))
        .filter(it -> !endsSearch(it, name))
        .isPresent();
  }

  private boolean endsSearch(EventRecord event, String name) {
    return event.happenedAt().isAfter(write.committedAt()) || event.action().givesNameToTable(name);
  }
}
