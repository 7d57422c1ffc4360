package io.isochron.gateway.read;

import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.Column;
import io.isochron.sql.Planned;
import io.isochron.sql.Planner;
import io.isochron.sql.Tables;
import io.isochron.sql.bind.TimeOffsets;
import io.isochron.sql.lex.Renaming;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A view's query as SQL that means the same today, on the session's search path. It is kept as it
 * was written, so a table that has changed since is put back as it was by a WITH query.
 */
record ViewText(CatalogObjects objects, Tables tables, View view) {
  String sql() {
    Map<String, Table> changed = new TreeMap<>();
    view.tables().forEach((written, id) -> changed.put(written, objects.state().tables().get(id)));
    changed.entrySet().removeIf(it -> !hasChanged(it.getKey(), it.getValue()));
    String query =
        Renaming.ofRelations(
            Renaming.ofTypes(withOffsets(), this::type), name -> relation(name, changed.keySet()));
    if (changed.isEmpty() && namesItsColumns()) {
      return " " + query + ";";
    }
    String with =
        changed.entrySet().stream()
            .map(it -> asItWas(it.getKey(), it.getValue()))
            .collect(Collectors.joining(", ", " WITH ", ""));
    return "%s SELECT * FROM (%s) q (%s);"
        .formatted(
            changed.isEmpty() ? "" : with,
            query,
            view.columns().stream()
                .map(it -> Statement.identifier(it.name()))
                .collect(Collectors.joining(", ")));
  }

  private Optional<String> type(List<String> path) {
    if (path.size() > 1) {
      return Optional.empty();
    }
    String name = path.getFirst();
    return Optional.of(
            Namespace.storedName(view.homes().getOrDefault(name, Namespace.PUBLIC), name))
        .filter(it -> objects.state().types().containsKey(it) && !objects.isVisibleType(it))
        .map(objects::qualifiedName);
  }

  private Optional<String> relation(List<String> path, Set<String> changed) {
    String name = path.getLast();
    String stored =
        Namespace.storedName(
            path.size() > 1
                ? path.get(path.size() - 2)
                : view.homes().getOrDefault(name, Namespace.PUBLIC),
            name);
    if (changed.contains(stored)) {
      return Optional.of(Statement.identifier(name));
    }
    boolean isRead =
        view.tables().containsKey(stored)
            || view.views().containsKey(stored)
            || !view.pastTables().isEmpty() && objects.state().tableIds().containsKey(stored);
    return isRead && path.size() == 1
        ? Optional.of(changed.isEmpty() ? objects.sqlName(stored) : objects.qualifiedName(stored))
        : Optional.empty();
  }

  /** A view that uses every column may do so by {@code *}, which would now give any new one too. */
  private boolean hasChanged(String written, Table table) {
    List<Column> then = view.schemaOf(table).visibleColumns();
    List<Integer> used = view.used().getOrDefault(written, List.of());
    return !written.equals(table.name())
        || then.stream()
            .anyMatch(
                it -> used.contains(it.id()) && !nameNow(table, it).equals(Optional.of(it.name())))
        || used.size() >= then.size() && table.schema().visibleColumns().size() > then.size();
  }

  private static Optional<String> nameNow(Table table, Column column) {
    return table.schema().columns().stream()
        .filter(it -> it.id() == column.id())
        .map(Column::name)
        .findAny();
  }

  private String asItWas(String written, Table table) {
    String columns =
        view.schemaOf(table).visibleColumns().stream()
            .map(
                it ->
                    nameNow(table, it).map(Statement::identifier).orElse("NULL")
                        + " AS "
                        + Statement.identifier(it.name()))
            .collect(Collectors.joining(", "));
    return "%s AS (SELECT %s FROM %s)"
        .formatted(
            Statement.identifier(objects.state().access().bareName(written)),
            columns,
            objects.qualifiedName(table.name()));
  }

  /** Whether the query gives the view's names, and no list after CREATE VIEW did. */
  private boolean namesItsColumns() {
    try {
      return plan().names().equals(view.columns().stream().map(Column::name).toList());
    } catch (IsochronException unreadable) {
      return false; // To name them again is right either way.
    }
  }

  private String withOffsets() {
    String query = ViewStrings.queryOf(view, objects.state());
    try {
      return view.zone() == null ? query : TimeOffsets.addTo(query, view.zone(), 0, this::plan);
    } catch (IsochronException unreadable) {
      return query; // It has no meaning to keep.
    }
  }

  private Planned.Select plan() {
    TableName name = SearchPath.qualified(objects.state(), view.name());
    return (Planned.Select)
        Planner.plan(
            new Statement.Query(new Source("TABLE " + name.quoted(), 0)),
            List.of(),
            ZoneOffset.UTC,
            this::withoutOwnNames);
  }

  private Tables.Relation withoutOwnNames(Tables.Reference reference) {
    Tables.Relation found = tables.resolve(reference);
    return reference.view() == null && found instanceof Tables.View it
        ? new Tables.View(it.name(), it.query(), List.of(), it.seen(), false, it.zone(), false)
        : found;
  }
}
