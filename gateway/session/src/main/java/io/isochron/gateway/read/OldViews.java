package io.isochron.gateway.read;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.View;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.Planner;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.Statements;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works out what the views of format 1 read at past deltas, which they did not record. It blocks.
 */
public final class OldViews {
  private static final Logger LOG = LoggerFactory.getLogger(OldViews.class);

  private OldViews() {}

  /** The names of those that read any of some tables themselves. */
  public static List<String> reading(
      Collection<Integer> tables, SessionState session, CatalogState state) {
    return state.views().values().stream()
        .filter(view -> view.zone() == null)
        .filter(view -> tablesOf(view, session, state).stream().anyMatch(tables::contains))
        .map(View::name)
        .toList();
  }

  private static Set<Integer> tablesOf(View view, SessionState session, CatalogState state) {
    Snapshot snapshot = new Snapshot(session, Parameters.NONE).knowing(state).ignoringRights();
    Set<Integer> found = new HashSet<>();
    Statement.Query query =
        (Statement.Query)
            Statements.parse("TABLE public." + Statement.quoted(view.name())).getFirst();
    try {
      Planner.plan(
          query,
          List.of(),
          ZoneOffset.UTC,
          reference -> {
            Tables.Relation relation = snapshot.resolve(reference);
            if (view.name().equals(reference.view())
                && !reference.isLatest()
                && relation instanceof Tables.Stored table) {
              found.add(table.id());
            }
            return relation;
          });
    } catch (IsochronException e) {
      if (e.state() == SqlState.UNAVAILABLE || e.state() == SqlState.CANCELLED) {
        throw e;
      }
      LOG.debug("a view that no longer works gives {}", e.state());
    }
    return found;
  }
}
