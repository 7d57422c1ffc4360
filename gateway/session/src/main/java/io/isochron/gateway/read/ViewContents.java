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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds what a view's query names, by planning it. It blocks. */
public final class ViewContents {
  private static final Logger LOG = LoggerFactory.getLogger(ViewContents.class);

  private ViewContents() {}

  /** What it names itself, up to any error. */
  public static Map<Tables.Reference, Tables.Relation> of(
      View view, SessionState session, CatalogState state) {
    Snapshot snapshot = new Snapshot(session, Parameters.NONE).knowing(state).ignoringRights();
    Map<Tables.Reference, Tables.Relation> found = new HashMap<>();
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
            if (view.name().equals(reference.view())) {
              found.put(reference, relation);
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
