package io.isochron.gateway.read;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.View;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Schema;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.Planner;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.Statements;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds what a view's query names, by planning it. It blocks. */
public final class ViewContents {
  private static final Logger LOG = LoggerFactory.getLogger(ViewContents.class);

  private ViewContents() {}

  /** What it names itself, up to any error. */
  public static Map<Tables.Reference, Tables.Relation> of(
      View view, SessionState session, CatalogState state) {
    Map<Tables.Reference, Tables.Relation> found = new HashMap<>();
    plan(
            view,
            session,
            state,
            (reference, relation) -> {
              found.put(reference, relation);
              return relation;
            })
        .ifPresent(it -> LOG.debug("a view that no longer works gives {}", it));
    return found;
  }

  /** Whether it selects a column that its groups no longer determine. */
  public static boolean lacksKey(View view, SessionState session, CatalogState state) {
    return plan(view, session, state, (_, it) -> it).equals(Optional.of(SqlState.GROUPING_ERROR));
  }

  /**
   * The ids of the tables on whose primary keys it relies, to select columns that it does not group
   * by.
   */
  static List<Integer> keysNeeded(View view, SessionState session, CatalogState state) {
    List<Integer> all = view.tables().values().stream().distinct().toList();
    return view.query().toLowerCase(Locale.ROOT).contains("group")
            && needsKeys(view, all, session, state)
        ? all.stream().filter(id -> needsKeys(view, List.of(id), session, state)).toList()
        : List.of();
  }

  private static boolean needsKeys(
      View view, List<Integer> tables, SessionState session, CatalogState state) {
    return plan(
            view,
            session,
            state,
            (_, relation) ->
                relation instanceof Tables.Stored(int id, String name, Schema schema, _)
                        && tables.contains(id)
                        && !schema.hasHiddenKey()
                    ? new Tables.Stored(
                        id,
                        name,
                        HiddenKeys.of(schema, requireNonNull(state.tables().get(id)).idsUsed()))
                    : relation)
        .equals(Optional.of(SqlState.GROUPING_ERROR));
  }

  /** Whether it names a column that is gone. */
  public static boolean lacksColumn(View view, SessionState session, CatalogState state) {
    return plan(view, session, state, (_, it) -> it).equals(Optional.of(SqlState.UNDEFINED_COLUMN));
  }

  /**
   * Returns the error, if any. The function is shown what the view names itself, and may replace
   * it.
   */
  private static Optional<SqlState> plan(
      View view,
      SessionState session,
      CatalogState state,
      BiFunction<Tables.Reference, Tables.Relation, Tables.Relation> own) {
    Snapshot snapshot = new Snapshot(session, Parameters.NONE).knowing(state).ignoringRights();
    Statement.Query query =
        (Statement.Query)
            Statements.parse("TABLE " + SearchPath.qualified(state, view.name()).quoted())
                .getFirst();
    try {
      Planner.plan(
          query,
          List.of(),
          ZoneOffset.UTC,
          reference -> {
            Tables.Relation relation = snapshot.resolve(reference);
            return view.name().equals(reference.view()) ? own.apply(reference, relation) : relation;
          });
    } catch (IsochronException e) {
      if (e.state() == SqlState.UNAVAILABLE || e.state() == SqlState.CANCELLED) {
        throw e;
      }
      return Optional.of(e.state());
    }
    return Optional.empty();
  }
}
