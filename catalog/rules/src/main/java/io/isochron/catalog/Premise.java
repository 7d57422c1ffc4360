package io.isochron.catalog;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import java.util.Map;

/**
 * The state that some definitions were rehearsed on. Writes may have committed since, but no other
 * definition, so the ids that the rehearsal gave out are the real ones.
 *
 * @param lastEvent every definition raises it
 * @param lastDelta a later delta that a definition names is one that those before it make
 * @param unchangedSince for some tables, the last delta that may have changed them
 */
public record Premise(long lastEvent, long lastDelta, Map<Integer, Long> unchangedSince) {
  public boolean holdsIn(CatalogState state) {
    return state.audit().lastEvent() == lastEvent
        && unchangedSince.entrySet().stream()
            .allMatch(
                it -> {
                  Table table = state.tables().get(it.getKey());
                  return table != null && table.lastDelta() <= it.getValue();
                });
  }
}
