package io.isochron.catalog.wire;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdClaims;
import io.isochron.catalog.state.Lineage;
import io.isochron.core.bytes.Since;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * How far a node has followed the catalog's log. An engine node keeps this on its disk, and a
 * recovery compares it with the log that is left.
 *
 * @param recoveries all that the node has followed, even those that a later one gave up
 * @param lastDelta the last that the node has heard of
 * @param deletedBy the index of the last state by which the node deleted data, or 0. A log that
 *     ends before it may name that data.
 * @param coldClaims those of all the states that it has followed, since a recovery may lose the
 *     entry of the mark that is in the store
 */
public record Followed(
    Lineage lineage,
    Set<Long> recoveries,
    @Since(3) long lastDelta,
    @Since(3) long deletedBy,
    @Since(3) ColdClaims coldClaims,
    @Since(4) Role role) {
  /** That of a node which has followed nothing. */
  public static final Followed NOTHING = of(Lineage.NONE);

  /**
   * The cluster's last role, which is not noted before version 4.
   *
   * @param since the index of the entry that gave it
   * @param primary null if the cluster takes writes
   */
  public record Role(long since, @Nullable UUID primary) {}

  public Followed {
    // Format 2 stored no delta, but each stretch names the one that it follows.
    if (!lineage.stretches().isEmpty()) {
      lastDelta = Math.max(lastDelta, lineage.stretches().getLast().afterDelta());
    }
  }

  /** That of a node of which only the lineage is known. */
  public static Followed of(Lineage lineage) {
    return new Followed(lineage, lineage.recoveries(), 0, 0, ColdClaims.NONE, new Role(0, null));
  }

  /** This, once the node has followed the log to a state. */
  public Followed upTo(CatalogState state) {
    Set<Long> all = new TreeSet<>(recoveries);
    all.addAll(state.lineage().recoveries());
    ColdClaims claims = coldClaims.plus(state.coldClaims());
    Role now =
        state.formatVersion() < 4
            ? role
            : new Role(state.site().roleSince(), state.site().primary());
    return new Followed(state.lineage(), all, state.lastDelta(), deletedBy, claims, now);
  }

  /** An index that the log has reached. */
  public long highestIndex() {
    long marked = coldClaims.marks().isEmpty() ? 0 : coldClaims.marks().getLast().index();
    return Math.max(Math.max(marked, deletedBy), lineage.termBeganAt());
  }

  /** This, once the node has deleted data by the state of an index. */
  public Followed havingDeletedBy(long index) {
    return new Followed(
        lineage, recoveries, lastDelta, Math.max(deletedBy, index), coldClaims, role);
  }

  /** Whether the node has followed every recovery of a state, and so is of its time or later. */
  public boolean knowsRecoveriesOf(CatalogState state) {
    return recoveries.containsAll(state.lineage().recoveries());
  }

  /**
   * Whether too many elections lie between this and a catalog to tell which deltas they share. A
   * node hears only of entries that have committed, so one that is merely old shares all of its
   * own.
   */
  public boolean isTooFarFrom(Lineage catalog) {
    return lineage.hasForgottenPartingFrom(catalog)
        || catalog.hasForgottenPartingFrom(lineage) && lineage.firstNotIn(catalog) != null;
  }

  /** The last delta that a state and this node both have, as one and the same. */
  public long lastDeltaSharedWith(CatalogState state) {
    return Math.min(lastDelta, state.lastDeltaSharedWith(lineage));
  }

  /** Whether the node has deleted data by an entry that a state lacks. */
  public boolean hasDeletedBeyond(CatalogState state) {
    return deletedBy > Math.min(state.index(), lineage.lastSharedIndex(state.lineage()));
  }
}
