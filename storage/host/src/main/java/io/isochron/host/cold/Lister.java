package io.isochron.host.cold;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.ColdRoom;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.cold.ColdName;
import io.isochron.cold.ColdReader;
import io.isochron.cold.Listings;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.Program;
import io.isochron.nodeapi.StoredListings;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the catalog small, by moving its records of cold files to listings in the store, a range at
 * a time. Every engine node runs one, which acts while its {@link ColdDuty} leads.
 */
public final class Lister {
  private static final Logger LOG = LoggerFactory.getLogger(Lister.class);
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final Duration LONGEST_REST = Duration.ofMinutes(1);
  private static final Duration CATALOG_PATIENCE = Duration.ofSeconds(5);

  private record Due(int table, ColdRange range, long weight) {}

  private final StoredListings stored;
  private final Catalog catalog;
  private final Scheduler scheduler;
  private final ColdStore store;
  private final StoreOwnership ownership;
  private final ColdDuty duty;
  private final long keptBytes;

  /** Null unless the last try failed. */
  private @Nullable Backoff rests;

  private Lister(
      Peers peers, ColdStore store, StoreOwnership ownership, ColdDuty duty, long keptBytes) {
    stored = new StoredListings(peers);
    this.store = store;
    this.ownership = ownership;
    this.duty = duty;
    this.keptBytes = keptBytes;
    catalog = peers.catalog();
    scheduler = peers.scheduler().forRequests();
  }

  /** Starts listing all but so many bytes of records, and reading listings for other nodes. */
  public static void start(
      Peers peers,
      Network network,
      ColdStore store,
      StoreOwnership ownership,
      ColdDuty duty,
      long keptBytes) {
    Lister lister = new Lister(peers, store, ownership, duty, keptBytes);
    network.serve(
        StoredListings.READ,
        listing ->
            lister.scheduler.compute(
                Scheduler.Pool.COLD,
                () -> new Program.Files(new ColdReader(store).filesIn(listing))));
    RetryingTask.repeat(peers.scheduler(), "listing cold files", TICK, lister::listIfDue);
  }

  private void listIfDue() {
    try {
      for (Due due : duty.share().leads() ? due(catalog.state()) : List.<Due>of()) {
        list(due.table, due.range);
      }
      rests = null;
      duty.isIdle("list");
    } catch (IsochronException e) {
      LOG.warn("the records of some cold files stay in the catalog for now: {}", e.getMessage());
      rests = rests != null ? rests : new Backoff(TICK, LONGEST_REST);
      scheduler.sleep(rests.next());
    }
  }

  /** The heaviest ranges, as many as leave no more than is to be kept. */
  private List<Due> due(CatalogState state) {
    long excess = ColdRoom.listable(state) - keptBytes;
    List<Due> due = new ArrayList<>();
    if (excess > 0) {
      for (Table table : state.tables().values()) {
        table
            .history()
            .stored()
            .filter(ColdRange::isListable)
            .forEach(range -> due.add(new Due(table.id(), range, range.weight())));
      }
    }
    due.sort(Comparator.comparingLong(Due::weight).reversed());
    int count = 0;
    while (excess > 0) {
      excess -= due.get(count++).weight;
    }
    return due.subList(0, count);
  }

  private void list(int id, ColdRange range) {
    CatalogState state = catalog.state();
    Table table = state.tables().get(id);
    Node self = state.nodes().get(catalog.boot().node());
    Long filesEpoch = epochOf(state, id, range);
    if (table == null
        || self == null
        || filesEpoch == null
        || table.history().stored().noneMatch(range::equals)) {
      return;
    }
    Predicate<Node> apart = node -> node.isEngine() && !node.machine().equals(self.machine());
    if (state.nodes().values().stream().noneMatch(apart.and(Node::up))) {
      throw SqlState.UNAVAILABLE.error("no other machine is up to read a listing back");
    }
    ColdName names = new ColdName(state.clusterId(), id, table.history().compactionEpoch());
    List<ColdListing> listings = new ArrayList<>();
    for (List<ColdFile> files : Listings.cut(range.files())) {
      Listings.Encoded next =
          Listings.encode(names.listing(scheduler.random()), names.epoch(), filesEpoch, files);
      duty.attempt("list", Futures.asSupplier(() -> put(next)));
      confirm(next, apart);
      listings.add(next.listing());
    }
    try {
      catalog.submit(
          new Command.ListFiles(id, names.epoch(), range.through(), listings),
          scheduler.deadline(CATALOG_PATIENCE));
    } catch (IsochronException e) {
      if (e.state() != SqlState.ROLLED_BACK) {
        throw e;
      }
      LOG.debug("a listing of table {} came too late: {}", id, e.getMessage());
    }
  }

  private void put(Listings.Encoded encoded) {
    ownership.require();
    store.put(encoded.listing().name(), encoded.bytes(), encoded.bytes().length);
  }

  /** On another machine, since this one may have a store of its own by mistake. */
  private void confirm(Listings.Encoded encoded, Predicate<Node> witnesses) {
    ColdListing listing = encoded.listing();
    List<ColdFile> readBack;
    try {
      readBack = stored.read(listing, witnesses, LONGEST_REST);
    } catch (IsochronException e) {
      duty.hasFailed("list");
      throw e;
    }
    invariant(
        Arrays.equals(
            Listings.encode(listing.name(), listing.madeIn(), listing.epoch(), readBack).bytes(),
            encoded.bytes()),
        "a listing reads back as it was written");
  }

  /** The sweeper looks for a file only in the listings of its name's table and epoch. */
  private static @Nullable Long epochOf(CatalogState state, int table, ColdRange range) {
    List<Optional<ColdName>> groups =
        range.names().map(name -> ColdName.parse(state.clusterId(), name)).distinct().toList();
    return groups.size() > 1
        ? null
        : groups.getFirst().filter(it -> it.table() == table).map(ColdName::epoch).orElse(null);
  }
}
