package io.isochron.gateway;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.read.CompiledPlan;
import io.isochron.gateway.read.ViewStrings;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.lex.RelationStrings;
import io.isochron.sql.statement.TableName;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * What the names of relations meant when a portal was bound. A run looks them up anew, where
 * PostgreSQL keeps them. It never waits.
 */
final class BoundNames {
  /** The id is that of a table or a sequence, or else 0. */
  private record Meaning(String stored, int id) {}

  private final SessionState session;
  private final Map<TableName, Meaning> meant = new HashMap<>();

  BoundNames(SessionState session, String text, CompiledPlan plan) {
    this.session = session;
    plan.planned().resolved().keySet().stream()
        .filter(it -> it.isLatest() && !it.ofType() && it.view() == null)
        .forEach(it -> note(it.name()));
    if (RelationStrings.mayBeIn(text)) {
      RelationStrings.in(text)
          .all()
          .forEach(it -> ViewStrings.nameIn(it.text()).ifPresent(this::note));
    }
  }

  private void note(TableName name) {
    meaningOf(name).ifPresent(it -> meant.put(name, it));
  }

  void requireSame() {
    if (session.transaction().hasFailed()) {
      return;
    }
    meant.forEach(
        (name, then) -> {
          if (!meaningOf(name).equals(Optional.of(then))) {
            throw SqlState.NOT_SUPPORTED.error(
                "\"%s\" no longer names the relation that it did when the portal was bound; bind it again"
                    .formatted(name));
          }
        });
  }

  private Optional<Meaning> meaningOf(TableName name) {
    try {
      CatalogState state = session.definitions().known().state();
      String stored = session.searchPath().find(state, name, it -> ViewStrings.exists(state, it));
      int id =
          Optional.ofNullable(state.sequences().byName().get(stored))
              .map(Sequence::id)
              .or(() -> state.table(stored, state.lastDelta()).map(Table::id))
              .orElse(0);
      return Optional.of(new Meaning(stored, id)).filter(_ -> ViewStrings.exists(state, stored));
    } catch (IsochronException _) {
      return Optional.empty(); // A built-in one, or one for which the run raises this.
    }
  }
}
