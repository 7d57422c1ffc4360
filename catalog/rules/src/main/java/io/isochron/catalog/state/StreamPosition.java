package io.isochron.catalog.state;

import java.time.Instant;
import java.util.UUID;

/**
 * A place in one cluster's stream of deltas.
 *
 * @param delta the last delta before it
 * @param event the last of that cluster's events before it
 * @param stampedAt no earlier than the stamp of either, and earlier than that of any other write
 *     that a recovery or a copy of the cluster could give their numbers to
 */
public record StreamPosition(UUID cluster, long delta, long event, Instant stampedAt) {
  /** The place after all that a state has. */
  public static StreamPosition of(CatalogState state) {
    return new StreamPosition(
        state.clusterId(), state.lastDelta(), state.audit().lastEvent(), state.stampedAt());
  }

  /** Whether this is in the same stream as another place, and no earlier. */
  public boolean covers(StreamPosition other) {
    return cluster.equals(other.cluster) && delta >= other.delta && event >= other.event;
  }

  public boolean isAt(StreamPosition other) {
    return covers(other) && other.covers(this);
  }
}
