package io.isochron.gateway.read;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.View;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.Tables;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Works out what the views of format 1 read at past deltas, which they did not record. It blocks.
 */
public final class OldViews {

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
    Set<Integer> found = new HashSet<>();
    ViewContents.of(view, session, state)
        .forEach(
            (reference, relation) -> {
              if (!reference.isLatest() && relation instanceof Tables.Stored table) {
                found.add(table.id());
              }
            });
    return found;
  }
}
