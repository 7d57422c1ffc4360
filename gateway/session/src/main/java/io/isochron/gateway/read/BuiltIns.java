package io.isochron.gateway.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Sequence;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
      Map.of(
          "sys.deltas",
          8,
          "sys.recent_deltas",
          8,
          "sys.tables",
          12,
          "sys.nodes",
          6,
          "sys.writes",
          7);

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
    for (Statement statement :
        Statements.parse(resource("catalogs.sql") + resource("information_schema.sql"))) {
      Statement.CreateView view = (Statement.CreateView) statement;
      String name = view.view().toString();
      all.put(name, new Tables.View(name, view.query().source().text(), List.of()));
    }
    resource("empty-catalogs.txt")
        .lines()
        .filter(line -> !line.startsWith("#"))
        .map(BuiltIns::empty)
        .forEach(it -> all.put(it.name(), it));
    return all;
  }

  private static String resource(String name) {
    try (InputStream file = requireNonNull(BuiltIns.class.getResourceAsStream(name))) {
      return new String(file.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Tables.View empty(String line) {
    List<List<String>> groups =
        Stream.of(line.split(", ", -1)).map(it -> List.of(it.split(" ", -1))).toList();
    String name = groups.getFirst().getFirst();
    String oid = groups.getFirst().getLast();
    String query =
        groups.stream()
            .skip(1)
            .flatMap(
                words ->
                    words.stream()
                        .skip(1)
                        .map(column -> "null::" + words.getFirst() + " as " + column))
            .collect(
                Collectors.joining(
                    ", ",
                    oid.equals("0") ? "select " : "select " + oid + "::oid as tableoid, ",
                    " where false"));
    return new Tables.View(name.contains(".") ? name : "pg_catalog." + name, query, List.of());
  }

  /** A name without a schema may be one of {@code pg_catalog}, since no user's begins so. */
  static Tables.@Nullable Relation find(TableName name) {
    if (name.schema() == null) {
      return name.name().startsWith("pg_") ? BY_NAME.get("pg_catalog." + name.name()) : null;
    }
    return BY_NAME.get(name.toString());
  }

  /** A sequence as a query reads it. */
  static Tables.View ofSequence(Sequence sequence) {
    return new Tables.View(
        sequence.name(),
        "select last_value, 0::int8 as log_cnt, is_called from pg_catalog.isochron_sequences where oid = "
            + CatalogObjects.sequenceOid(sequence.id()),
        List.of());
  }

  /** The first call plans the views. */
  static List<CatalogRelation> relations() {
    return Planning.RELATIONS;
  }

  private static final class Planning {
    /** Those that have no oid in PostgreSQL are numbered from here. */
    private static final long FIRST_OID = 12_000;

    private static final Pattern TABLE_OID = Pattern.compile("select (\\d+)::oid as tableoid");
    static final List<CatalogRelation> RELATIONS = plan();

    private static List<CatalogRelation> plan() {
      List<CatalogRelation> relations = new ArrayList<>();
      BY_NAME.forEach(
          (name, relation) -> {
            Statement.Query query = new Statement.Query(new Source("TABLE " + name, 0));
            Planned plan =
                Planner.plan(
                    query, List.of(), ZoneOffset.UTC, it -> requireNonNull(find(it.name())));
            Matcher given =
                TABLE_OID.matcher(relation instanceof Tables.View view ? view.query() : "");
            long oid =
                given.lookingAt() ? Long.parseLong(given.group(1)) : FIRST_OID + relations.size();
            String[] parts = name.split("\\.", -1);
            relations.add(
                new CatalogRelation(
                    oid,
                    parts[0],
                    parts[1],
                    ((Planned.Select) plan).columns(),
                    new CatalogRelation.BuiltIn()));
          });
      return relations;
    }
  }
}
