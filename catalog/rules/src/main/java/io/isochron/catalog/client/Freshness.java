package io.isochron.catalog.client;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.wire.RecentChanges;
import java.util.concurrent.CompletableFuture;

/** A way to learn, resting on no clock, how far the catalog has got. */
@FunctionalInterface
interface Freshness {
  /** An index that no state reaches. */
  long UNKNOWN = Long.MAX_VALUE;

  /**
   * How far a node must follow the feed.
   *
   * @param index that of a state that holds everything committed before the check
   * @param readIndex that of one in which every table reads the same, which may be earlier
   * @param changes since a state that the node had before the check
   */
  record Proof(long index, long readIndex, RecentChanges changes) {
    Proof(long index, long readIndex) {
      this(index, readIndex, RecentChanges.ANY);
    }
  }

  /**
   * Does not block. If it cannot tell, the future fails or is abandoned, so the caller asks again
   * without waiting for it.
   */
  CompletableFuture<Proof> check();

  /**
   * Gives the node's present state if every table reads there as in the latest. It needs no leader,
   * and is otherwise like {@link #check}.
   */
  default CompletableFuture<CatalogState> checkTables() {
    return new CompletableFuture<>();
  }

  /** Whether a check that began now, on this loop, would add no packet to those that it sends. */
  default boolean canTravelWithLookup() {
    return false;
  }

  /** The read index of a proof that takes no message and no wait, or else {@link #UNKNOWN}. */
  default long readIndexNow() {
    return UNKNOWN;
  }

  /** The same for its {@link Proof#index}. */
  default long indexNow() {
    return UNKNOWN;
  }

  /** What such a proof says has changed since a state. */
  default RecentChanges changesNow(long stateIndex) {
    return RecentChanges.ANY;
  }
}
