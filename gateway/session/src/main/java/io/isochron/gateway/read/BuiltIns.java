package io.isochron.gateway.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.core.schema.Column;
import io.isochron.sql.Planned;
import io.isochron.sql.Planner;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.Statements;
import io.isochron.sql.statement.TableName;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The relations that every cluster has: {@code sys}, {@code pg_catalog}, {@code
 * information_schema}.
 */
final class BuiltIns {
  private static final Map<String, Tables.Relation> BY_NAME = read();

  /** How many columns those had in format 1 that have gained some since. */
  private static final Map<String, Integer> WIDTHS_IN_FORMAT_1 =
      Map.of("sys.deltas", 8, "sys.recent_deltas", 8, "sys.tables", 12, "sys.nodes", 6);

  private BuiltIns() {}

  /** Those relations as a view of format 1 knows them, by name. */
  static Map<String, Tables.Relation> inFormat1() {
    Map<String, Tables.Relation> old = new TreeMap<>();
    WIDTHS_IN_FORMAT_1.forEach(
        (name, width) -> {
          Tables.SystemView now = (Tables.SystemView) requireNonNull(BY_NAME.get(name));
          old.put(name, new Tables.SystemView(name, now.columns().subList(0, width)));
        });
    return old;
  }

  private static Map<String, Tables.Relation> read() {
    Map<String, Tables.Relation> all = new TreeMap<>();
    Stream.concat(
            Stream.of(SysView.values()).map(SysView::relation),
            Stream.of(CatalogTable.values()).map(CatalogTable::relation))
        .forEach(it -> all.put(it.name(), it));
    try (InputStream file = requireNonNull(BuiltIns.class.getResourceAsStream("catalogs.sql"))) {
      for (Statement statement : Statements.parse(new String(file.readAllBytes(), UTF_8))) {
        Statement.CreateView view = (Statement.CreateView) statement;
        String name = view.view().toString();
        all.put(name, new Tables.View(name, view.query().source().text(), List.of()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return all;
  }

  /** A name without a schema may be one of {@code pg_catalog}, since no user's begins so. */
  static Tables.@Nullable Relation find(TableName name) {
    if (name.schema() == null) {
      return name.name().startsWith("pg_") ? BY_NAME.get("pg_catalog." + name.name()) : null;
    }
    return BY_NAME.get(name.toString());
  }

  /** The columns of each, by its name with its schema. The first call plans the views. */
  static Map<String, List<Column>> columns() {
    return Planning.COLUMNS;
  }

  private static final class Planning {
    static final Map<String, List<Column>> COLUMNS = plan();

    private static Map<String, List<Column>> plan() {
      Map<String, List<Column>> columns = new TreeMap<>();
      for (String name : BY_NAME.keySet()) {
        Statement.Query query = new Statement.Query(new Source("TABLE " + name, 0));
        Planned plan =
            Planner.plan(query, List.of(), ZoneOffset.UTC, it -> requireNonNull(find(it.name())));
        columns.put(name, ((Planned.Select) plan).columns());
      }
      return columns;
    }
  }
}
