package io.isochron.catalog.wire;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.state.Table;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far a node has followed the catalog, for a recovery to compare with the log that it has.
 *
 * @param keptAfter the oldest state from which the node can relay every later entry
 * @param tables by id
 */
public record Seen(
    CatalogMethods.Known latest,
    CatalogMethods.Known keptAfter,
    long lastDelta,
    Lineage lineage,
    Map<Integer, Hold> tables) {
  /** What of a table's history the engines and the cold store may have let go. */
  public record Hold(long oldestHot, long epoch) {}

  public static Seen of(CatalogState state, long keptAfter, Instant keptAfterStamp) {
    Map<Integer, Hold> tables = new TreeMap<>();
    state
        .tables()
        .forEach(
            (id, it) -> tables.put(id, new Hold(it.history().oldestHot(), it.history().epoch())));
    return new Seen(
        new CatalogMethods.Known(state.clusterId(), state.index(), state.stampedAt()),
        new CatalogMethods.Known(state.clusterId(), keptAfter, keptAfterStamp),
        state.lastDelta(),
        state.lineage(),
        tables);
  }

  /** Whether data that a table of an earlier state needs may have been deleted since. */
  public boolean mayHaveLetGo(Table earlier) {
    Hold now = tables.get(earlier.id());
    return now == null
        || now.oldestHot() > earlier.history().oldestHot()
        || now.epoch() > earlier.history().epoch() && !earlier.history().cold().isEmpty();
  }
}
