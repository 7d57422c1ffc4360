package io.isochron.catalog;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import java.util.Map;
import java.util.TreeMap;

/**
 * Only in a log of format 2: the state that some definitions were rehearsed on. Writes may have
 * committed since, but no other definition, so the ids that the rehearsal gave out are the real
 * ones.
 *
 * @param lastEvent every definition raises it
 * @param lastDelta a later delta that a definition names is one that those before it make
 * @param unchangedSince for some tables, the last delta that may have changed them
 * @param write the open write that commits with them, or 0
 * @param nextTable the id that their first new table gets
 */
public record Precondition(
    long lastEvent, long lastDelta, Map<Integer, Long> unchangedSince, long write, int nextTable) {
  /** That of definitions which were rehearsed on a state. */
  public static Precondition of(CatalogState state, Map<Integer, Long> unchangedSince, long write) {
    return new Precondition(
        state.audit().lastEvent(),
        state.lastDelta(),
        new TreeMap<>(unchangedSince),
        write,
        state.nextTableId(write));
  }

  public boolean holdsIn(CatalogState state) {
    return state.audit().lastEvent() == lastEvent
        && state.nextTableId(write) == nextTable
        && unchangedSince.entrySet().stream()
            .allMatch(
                it -> {
                  Table table = state.tables().get(it.getKey());
                  return table != null && table.lastDelta() <= it.getValue();
                });
  }
}
