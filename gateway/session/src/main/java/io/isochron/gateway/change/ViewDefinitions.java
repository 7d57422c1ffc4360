package io.isochron.gateway.change;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.View;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.gateway.read.Expansions;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.Snapshot;
import io.isochron.gateway.read.ViewStrings;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.Planned;
import io.isochron.sql.Planner;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.Operand;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import io.isochron.sql.statement.TableStatements;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** CREATE VIEW, and DROP of either kind of view, which take no delta. They block. */
public final class ViewDefinitions {
  /** A view is one entry in the catalog's log. */
  private static final int MAX_CHARACTERS = 1_000_000;

  private ViewDefinitions() {}

  public static Result create(SessionState session, Statement.CreateView statement) {
    Snapshot snapshot = new Snapshot(session, Parameters.NONE);
    Command.CreateView command = command(session, snapshot, statement, false);
    if (!snapshot.state().views().containsKey(command.view().name())) {
      IndexDefinitions.requireNoIndex(snapshot.state(), command.view().name());
    } else if (statement.replace()) {
      requireAsRead(session, snapshot.state(), statement.view(), command.view().name());
    }
    Definitions.submit(session, command);
    return new Result.Completed("CREATE VIEW");
  }

  private static void requireAsRead(
      SessionState session, CatalogState state, TableName name, String stored) {
    View view = requireNonNull(state.views().get(stored));
    ReadRules.requireAsRead(session, state, name, Securable.view(view.id()));
  }

  static Command.CreateView command(
      SessionState session,
      Snapshot snapshot,
      Statement.CreateView statement,
      boolean materialized) {
    if (statement.query().source().text().length() > MAX_CHARACTERS) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "a view's query can have at most " + MAX_CHARACTERS + " characters; split it up");
    }

    ZoneId zone = session.settings().zone();
    Planned.Select query;
    try (Expansions views =
        new Expansions(snapshot, session.memory(), session.cancellation()::check)) {
      query = (Planned.Select) Planner.plan(statement.query(), List.of(), zone, views);
    }
    if (!query.parameterTypes().isEmpty()) {
      throw SqlState.UNDEFINED_PARAMETER.error("a view cannot have parameters");
    }
    Map<String, Integer> tables = new TreeMap<>();
    Map<String, Integer> views = new TreeMap<>();
    Map<String, Long> tags = new TreeMap<>();
    Map<String, String> homes = new TreeMap<>();
    Map<String, String> found = new TreeMap<>();
    Set<Integer> pastTables = new TreeSet<>();
    Set<String> types = new TreeSet<>();
    query
        .resolved()
        .forEach(
            (reference, relation) -> {
              if (reference.view() != null) {
                return;
              }
              String home = snapshot.state().access().schemaOf(relation.name());
              if (reference.name().schema() == null) {
                settle(found, reference.name().name(), home);
              }
              if (reference.name().schema() == null && !home.equals(Namespace.PUBLIC)) {
                homes.put(reference.name().name(), home);
              }
              for (Operand argument : reference.arguments()) {
                if (argument instanceof Operand.Tag(String tag)) {
                  tags.put(tag, snapshot.state().tag(tag).delta());
                } else if (argument instanceof Operand.ReadDelta) {
                  throw SqlState.NOT_SUPPORTED.error(
                      "a view cannot read a table AS OF DELTA read_delta(); name the table alone");
                }
              }
              if (relation instanceof Tables.Stored table && reference.isLatest()) {
                ReadRules.requireAsRead(
                    session, snapshot.state(), reference.name(), Securable.table(table.id()));
                tables.put(table.name(), table.id());
              } else if (relation instanceof Tables.Stored table) {
                pastTables.add(table.id());
              } else if (relation instanceof Tables.View view
                  && snapshot.state().views().containsKey(view.name())) {
                if (reference.isLatest()) {
                  requireAsRead(session, snapshot.state(), reference.name(), view.name());
                }
                views.put(view.name(), view.columns().size());
              } else if (relation instanceof Tables.Type && snapshot.state().formatVersion() >= 4) {
                types.add(relation.name());
              }
            });
    ViewStrings.requireNamed(
        statement.query().source().text(), ViewStrings.Holder.VIEW, snapshot.state(), session);
    Map<String, Integer> sequences = sequencesRead(query, snapshot.state());
    ViewStrings.note(
        statement.query().source().text(),
        snapshot.state(),
        session.searchPath(),
        (name, home) -> {
          settle(found, name, home);
          homes.put(name, home);
        },
        sequences,
        table -> {
          // Engine nodes take each table of a materialized view for the one that it groups.
          if (!materialized
              && snapshot.state().formatVersion() >= 4
              && !Namespace.isTemporary(table.name())
              && session.rights(snapshot.state()).sees(table)) {
            tables.putIfAbsent(table.name(), table.id());
          }
        });
    View view =
        new View(
            0,
            place(session, snapshot.state(), statement.view(), query),
            statement.query().source().text().strip(),
            columns(statement.columns(), query),
            snapshot.committed().lastDelta(),
            tables,
            Planner.namedColumns(statement.query(), zone, snapshot),
            views,
            List.copyOf(pastTables),
            zone.getId(),
            tags,
            Map.of(),
            homes,
            materialized,
            sequences,
            List.copyOf(types),
            0);
    Map<String, List<Column>> planned = new TreeMap<>();
    views
        .keySet()
        .forEach(
            name ->
                planned.put(name, requireNonNull(snapshot.state().views().get(name)).columns()));
    return new Command.CreateView(view, statement.replace(), planned);
  }

  /** Those that a query names in FROM, as {@link View#sequences} has them. */
  private static Map<String, Integer> sequencesRead(Planned.Select query, CatalogState state) {
    Map<String, Integer> ids = new TreeMap<>();
    query
        .resolved()
        .forEach(
            (reference, relation) -> {
              Sequence sequence = state.sequences().byName().get(relation.name());
              if (sequence != null
                  && relation instanceof Tables.View
                  && reference.view() == null
                  && state.formatVersion() >= 4) {
                ids.put(View.inFrom(sequence.name()), sequence.id());
              }
            });
    return ids;
  }

  /** A view keeps one schema for each bare name, which may have had another at an older delta. */
  private static void settle(Map<String, String> found, String name, String home) {
    if (!found.computeIfAbsent(name, _ -> home).equals(home)) {
      throw SqlState.AMBIGUOUS_ALIAS.error(
          "\"%s\" means things in two schemas in this view; name the schemas".formatted(name));
    }
  }

  /** A view that reads anything temporary is temporary itself. */
  private static String place(
      SessionState session, CatalogState state, TableName name, Planned.Select query) {
    boolean temporary =
        query.resolved().values().stream()
            .map(Tables.Relation::name)
            .anyMatch(Namespace::isTemporary);
    String stored =
        session
            .searchPath()
            .place(
                state,
                temporary && name.schema() == null
                    ? new TableName(TableName.TEMPORARY, name.name())
                    : name);
    if (temporary && !Namespace.isTemporary(stored)) {
      throw SqlState.INVALID_TABLE_DEFINITION.error(
          "cannot create temporary relation in non-temporary schema");
    }
    return stored;
  }

  static List<Column> columns(List<String> given, Planned.Select query) {
    if (given.size() > query.names().size()) {
      throw SqlState.SYNTAX_ERROR.error("the statement specifies more column names than columns");
    }
    List<String> names =
        Stream.concat(given.stream(), query.names().stream().skip(given.size())).toList();
    TableStatements.requireDistinct(names);
    return new Planned.Select(
            query.plan(), names, query.declaredTypes(), null, Map.of(), List.of(), Map.of())
        .columns();
  }

  private static String kind(boolean materialized) {
    return materialized ? "MATERIALIZED VIEW" : "VIEW";
  }

  public static Result drop(SessionState session, Statement.DropView statement) {
    String what = "DROP " + kind(statement.materialized());
    CatalogState state = session.fresh();
    List<String> names = new ArrayList<>();
    List<String> absent = new ArrayList<>();
    for (TableName view : statement.views()) {
      String name = session.searchPath().find(state, view);
      View found = state.views().get(name);
      if (found != null && found.materialized() == statement.materialized()) {
        requireAsRead(session, state, view, name);
        names.add(name);
      } else if (found != null || state.table(name, state.lastDelta()).isPresent()) {
        throw SqlState.WRONG_OBJECT_TYPE.error(
            "\"%s\" is not a %s; use DROP %s"
                .formatted(
                    name,
                    kind(statement.materialized()).toLowerCase(Locale.ROOT),
                    found == null ? "TABLE" : kind(found.materialized())));
      } else if (state.hasRelation(name)) {
        throw SqlState.WRONG_OBJECT_TYPE.error("\"%s\" is not a view".formatted(name));
      } else if (!statement.ifExists()) {
        throw SqlState.UNDEFINED_TABLE.error("view \"" + name + "\" does not exist");
      } else {
        absent.add(name);
      }
    }
    session
        .definitions()
        .submit(
            names.isEmpty()
                ? List.of()
                : List.of(new Command.DropViews(names, statement.cascade())),
            absent);
    return new Result.Completed(what);
  }
}
