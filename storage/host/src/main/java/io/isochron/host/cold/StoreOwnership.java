package io.isochron.host.cold;

import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdClaims;
import io.isochron.catalog.state.ColdClaims.Mark;
import io.isochron.catalog.state.Node;
import io.isochron.cold.ClusterStore;
import io.isochron.cold.ColdName;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.host.follow.FollowedLog;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * Keeps a copy of a cluster, which has the same id, from changing the original's cold store.
 *
 * <p>The owner records random marks in its catalog and leaves the latest in the store. A cluster
 * whose catalog lacks that mark has forked from the owner. A copy of a cluster that has been down
 * ever since still knows the mark, so each start must be followed by a new one, which only a node
 * whose data folder is not itself a copy may make.
 */
public final class StoreOwnership {
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  /** A snapshot of the running machines is known for a fork once it is this old. */
  private static final Duration RENEWAL = Duration.ofMinutes(1);

  /** The mark before the latest stays, so that a listing during a renewal finds one. */
  private static final int MARKS_STORED = 2;

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final ColdStore store;
  private final ColdDuty duty;
  private final StoreProbe probe;
  private final FollowedLog followed;
  private final long place;
  private volatile Deadline nextRenewal;

  /** Until then this node adds files without looking at the marks again. */
  private volatile Deadline checked;

  /** {@code place} identifies this node's data folder. */
  public StoreOwnership(
      Catalog catalog,
      Scheduler scheduler,
      ColdStore store,
      ColdDuty duty,
      StoreProbe probe,
      FollowedLog followed,
      long place) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.store = store;
    this.duty = duty;
    this.probe = probe;
    this.followed = followed;
    this.place = place;
    checked = scheduler.deadline(Duration.ZERO);
    nextRenewal = scheduler.deadline(RENEWAL);
  }

  /** Starts keeping the claim fresh. The copies must hold no delta that a recovery has lost. */
  public void start() {
    RetryingTask.repeat(scheduler, "claiming the cold store", TICK, this::renewIfDue);
  }

  private void renewIfDue() {
    CatalogState state = catalog.state();
    ColdClaims claims = claims(state);
    boolean hasFiles = hasFiles(state);
    boolean someoneWaits =
        state.nodes().values().stream()
            .filter(Node::isEngine)
            .anyMatch(node -> !claims.isRenewedSince(node.currentBoot()));
    boolean due =
        someoneWaits
            || !isInPlace(claims)
            || hasFiles && nextRenewal.hasPassed() && duty.share().leads();
    if (due && (hasFiles || !claims.marks().isEmpty())) {
      scheduler.run(
          Scheduler.Pool.COLD,
          () -> {
            // A store that shows nothing has nothing to guard, and gets its mark when it is used.
            if (hasFiles || ClusterStore.isPresent(store, state.clusterId())) {
              renew();
            }
          });
    }
  }

  private static boolean hasFiles(CatalogState state) {
    return state.tables().values().stream().anyMatch(table -> !table.history().cold().isEmpty());
  }

  /** Throws unless this cluster may add files to the store. */
  void require() {
    // To find the marks in a folder takes as long as to list all its files.
    if (!checked.hasPassed()) {
      return;
    }
    List<String> stored = storedMarks();
    // A node that renewed for each mark it had yet to hear of would make the others do the same.
    if (!mayAdd(stored, claims(catalog.state())) && !mayAdd(stored, freshClaims())) {
      renew();
    }
    checked = scheduler.deadline(TICK);
  }

  private boolean mayAdd(List<String> stored, ColdClaims claims) {
    return !stored.isEmpty() && claims.isRenewedSince(catalog.boot()) && isOurs(stored, claims);
  }

  /**
   * Leaves a new mark, or throws if the store is not this cluster's. Of two clusters that do so at
   * once, one sees the other's mark from then on.
   */
  void renew() {
    long latest = awaitRight();
    if (latest == 0) {
      latest = mark(0); // One to spare.
    }
    mark(latest);
    List<String> stored = storedMarks();
    if (!isOurs(stored, freshClaims())) {
      throw notOurs();
    }
    stored.subList(0, Math.max(0, stored.size() - MARKS_STORED)).forEach(store::delete);
    nextRenewal = scheduler.deadline(RENEWAL);
  }

  /** Records a mark and leaves it in the store. Returns its index. */
  private long mark(long latest) {
    long token = scheduler.random().nextLong();
    Command claim = new Command.ClaimColdStore(token, latest, place);
    long index = catalog.submit(claim, scheduler.deadline(PATIENCE)).index();
    String name = prefix(store, catalog.state().clusterId()) + ending(new Mark(index, token));
    followed.noteUnlessFull();
    try {
      store.put(name, Bytes.EMPTY, 0);
    } catch (IsochronException e) {
      // Nothing can be deleted from a full store without a new mark, so the older one makes room.
      List<String> stored = storedMarks();
      if (stored.size() < MARKS_STORED || !isOurs(stored, freshClaims())) {
        throw e;
      }
      store.delete(stored.getFirst());
      store.put(name, Bytes.EMPTY, 0);
    }
    return index;
  }

  /** Returns the index of the store's mark. A new node waits for an old one to vouch for it. */
  private long awaitRight() {
    Deadline deadline = scheduler.deadline(PATIENCE);
    while (true) {
      List<String> stored = storedMarks();
      if (stored.isEmpty()) {
        requireUnmarkedStore();
        return 0;
      }
      ColdClaims claims = freshClaims();
      if (!isOurs(stored, claims) || deadline.hasPassed()) {
        throw notOurs();
      }
      if (isInPlace(claims) || claims.isRenewedSince(catalog.boot()) || nobodyCanVouch(claims)) {
        return latestIfOurs(stored, claims).orElseThrow().index();
      }
      scheduler.sleep(TICK.dividedBy(4));
    }
  }

  /** A mark on an empty mount point would make it pass for the store. */
  private void requireUnmarkedStore() {
    CatalogState state = catalog.state();
    if (state.coldClaims() == null && store instanceof ClusterStore seen) {
      seen.requireClaimable();
    }
    if (hasFiles(state)) {
      ClusterStore.requirePresent(store, state.clusterId());
    } else if (!ClusterStore.isPresent(store, state.clusterId())) {
      probe.requireShared();
    }
  }

  /** Every node that ever made a mark has been removed, so waiting for one would never end. */
  private boolean nobodyCanVouch(ColdClaims claims) {
    return claims.places().keySet().stream().noneMatch(catalog.state().nodes()::containsKey);
  }

  private static boolean isOurs(List<String> stored, ColdClaims claims) {
    return stored.isEmpty() || latestIfOurs(stored, claims).isPresent();
  }

  /** The store's latest mark, if it is one of this cluster's. */
  private static Optional<Mark> latestIfOurs(List<String> stored, ColdClaims claims) {
    return claims.marks().stream()
        .filter(mark -> stored.getLast().endsWith(ending(mark)))
        .findFirst();
  }

  private boolean isInPlace(ColdClaims claims) {
    return Long.valueOf(place).equals(claims.places().get(catalog.boot().node()));
  }

  private ColdClaims freshClaims() {
    return claims(Futures.join(catalog.fresh(PATIENCE)));
  }

  private ColdClaims claims(CatalogState state) {
    return followed.coldClaims().plus(state.coldClaims());
  }

  /** Oldest first. Marks that were copied here with a whole store have another prefix. */
  private List<String> storedMarks() {
    return storedMarks(store, catalog.state().clusterId());
  }

  private static List<String> storedMarks(ColdStore store, UUID cluster) {
    return store.list(prefix(store, cluster)).stream()
        .filter(name -> name.endsWith(".mark"))
        .sorted()
        .toList();
  }

  private static String prefix(ColdStore store, UUID cluster) {
    return ColdName.markPrefix(cluster) + "%x_".formatted(store.identity());
  }

  /** Whether a cluster made a store's latest mark, and has one of these folders as it had then. */
  public static boolean isOwner(ColdStore store, CatalogState state, Set<Long> places) {
    ColdClaims claims = requireNonNullElse(state.coldClaims(), ColdClaims.NONE);
    return !Collections.disjoint(claims.places().values(), places)
        && isOurs(storedMarks(store, state.clusterId()), claims);
  }

  private static String ending(Mark mark) {
    return "%016x_%016x.mark".formatted(mark.index(), mark.token());
  }

  private IsochronException notOurs() {
    return SqlState.IO_ERROR.error(
        ("the cold store belongs to another copy of this cluster, so this one only reads it; give"
                + " this one a copy of the store, or, if the other is gone for good, delete the"
                + " store's files .owner_%s_*")
            .formatted(catalog.state().clusterId()));
  }
}
