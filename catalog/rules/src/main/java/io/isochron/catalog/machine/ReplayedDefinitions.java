package io.isochron.catalog.machine;

import io.isochron.catalog.state.Branch;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.stream.Commit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Follows a stream of deltas with no cluster. Only the tables' definitions, the tags and the delta
 * numbers of the states that it gives are of any use.
 */
public final class ReplayedDefinitions {
  private ReplayedDefinitions() {}

  public static CatalogState after(CatalogState before, Commit commit) {
    DeltaRecord delta = commit.delta();
    CatalogState state = before;
    if (commit.gap() != null) {
      Draft draft = draftOf(state);
      draft.lineage = draft.lineage.plus(commit.gap());
      state = draft.state();
    }
    if (commit.definitions().length > 0) {
      Redefinition change = Redefinition.ofCompressed(commit.definitions());
      state =
          state.site().upstream() != null
              ? state
              : Sites.following(state, StreamPosition.of(state));
      Draft draft = draftOf(delta == null ? state : withLastDelta(state, delta.delta() - 1));
      Diffs.apply(draft, new Branch(0, change.edits(), List.of(), List.of(), change.created(), 0));
      state = draft.state();
    }
    return delta == null ? state : withLastDelta(state, delta.delta());
  }

  /** With each table's history as a backup holds it. */
  public static CatalogState withHistories(
      CatalogState state, Function<Integer, TableHistory> histories) {
    Map<Integer, Table> tables = new TreeMap<>(state.tables());
    tables.replaceAll((id, table) -> table.withHistory(histories.apply(id)));
    return state.withDefinitions(state.lastDelta(), tables, state.tags(), state.views(), state);
  }

  private static CatalogState withLastDelta(CatalogState state, long delta) {
    return state.withDefinitions(delta, state.tables(), state.tags(), state.views(), state);
  }

  private static Draft draftOf(CatalogState state) {
    return new Draft(state, state.index(), state.stampedAt(), Labels.NONE);
  }
}
