package io.isochron.gateway.read;

import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.View;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.Planner;
import io.isochron.sql.Tables;
import io.isochron.sql.bind.Restatement;
import io.isochron.sql.bind.TimeOffsets;
import io.isochron.sql.lex.Renaming;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;

/**
 * A view's query as SQL that means the same today, on the session's search path.
 *
 * @param latest the tables among the objects, whatever delta and rights the session has
 */
public record ViewText(CatalogObjects objects, Snapshot latest, View view)
    implements Restatement.Naming {
  public static String of(View view, SessionState session, CatalogObjects objects) {
    Snapshot latest =
        new Snapshot(session, Parameters.NONE).knowing(objects.state()).ignoringRights().atLatest();
    ViewText text = new ViewText(objects, latest, view);
    return " " + Renaming.ofTypes(text.restated(), text::type) + ";";
  }

  private String restated() {
    String query = ViewStrings.queryOf(view, objects.state());
    try {
      return Restatement.of(withQuery(withOffsets(query)), latest, this);
    } catch (IsochronException e) {
      if (e.state() == SqlState.UNAVAILABLE || e.state() == SqlState.CANCELLED) {
        throw e;
      }
      return query; // A view that cannot be read has no meaning to keep.
    }
  }

  @Override
  public TableName nameOf(Tables.Relation relation, TableName written) {
    return BuiltIns.find(written) != null
        ? written
        : SearchPath.qualified(objects.state(), relation.name());
  }

  @Override
  public boolean isVisible(TableName name) {
    return name.schema() == null || objects.isVisible(name.schema(), name.name());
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

  private String withOffsets(String query) {
    return view.zone() == null
        ? query
        : TimeOffsets.addTo(query, view.zone(), 0, () -> plan(query));
  }

  private void plan(String query) {
    var _ =
        Planner.plan(
            new Statement.Query(new Source("TABLE itself", 0)),
            List.of(),
            ZoneOffset.UTC,
            it -> it.view() == null ? withQuery(query) : latest.resolve(it));
  }

  private Tables.View withQuery(String query) {
    ZoneId zone = view.zone() == null ? null : ZoneId.of(view.zone());
    return new Tables.View(
        view.name(), query, view.columns(), latest.seenBy(view, null), false, zone, false);
  }
}
