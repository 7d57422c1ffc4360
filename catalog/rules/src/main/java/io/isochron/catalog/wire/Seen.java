package io.isochron.catalog.wire;

import io.isochron.catalog.state.CatalogState;
import java.time.Instant;

/**
 * What a running node has of the catalog's log in its memory, for a recovery.
 *
 * @param keptAfter the oldest state from which the node can relay every later entry
 */
public record Seen(CatalogMethods.Known latest, CatalogMethods.Known keptAfter, Followed followed) {
  public static Seen of(CatalogState state, long keptAfter, Instant keptAfterStamp) {
    return new Seen(
        new CatalogMethods.Known(state.clusterId(), state.index(), state.stampedAt()),
        new CatalogMethods.Known(state.clusterId(), keptAfter, keptAfterStamp),
        Followed.NOTHING.upTo(state));
  }
}
