package io.isochron.catalog.client;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.Seating;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.SmallFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog's members as a node last saw them, kept on its own disk. Old and empty disks can hide
 * from the first members that others were added, or that spares have taken their votes, and they
 * would then go on from an older delta.
 */
public final class KnownMembers {
  private static final Logger LOG = LoggerFactory.getLogger(KnownMembers.class);
  private static final FileKind KIND = new FileKind("MEMB");
  private static final FileKind SEATING_KIND = new FileKind("SEAT");
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(200);

  /** Addresses by name, and every recovery that the node has followed. */
  private record Roster(Map<String, String> members, Set<Long> recoveries) {
    static final Roster NONE = new Roster(Map.of(), Set.of());

    Roster following(CatalogState state) {
      Map<String, String> members = new TreeMap<>();
      state.nodes().values().stream()
          .filter(node -> node.role().equals(Node.CATALOG))
          .forEach(node -> members.put(node.name(), node.address()));
      Set<Long> followed = new TreeSet<>(recoveries);
      followed.addAll(state.lineage().recoveries());
      return new Roster(members, followed);
    }
  }

  private final Network network;
  private final Scheduler scheduler;
  private final SmallFile<Roster> file;
  private final SmallFile<Seating> seatingFile;
  private Roster stored;
  private volatile Seating seating;

  /** Reads what the node's folder has, and from then on tells the members that ask. */
  public KnownMembers(Disk disk, Network network, Scheduler scheduler) {
    this.network = network;
    this.scheduler = scheduler;
    file = new SmallFile<>(disk, "members", KIND, Codec.of(Roster.class));
    seatingFile = new SmallFile<>(disk, "spares", SEATING_KIND, Codec.of(Seating.class));
    stored = ifIntact(file).orElse(Roster.NONE);
    seating = ifIntact(seatingFile).orElse(Seating.none(disk.clusterId()));
    network.serve(CatalogMethods.SEATING, _ -> CompletableFuture.completedFuture(seating));
  }

  private static <T> Optional<T> ifIntact(SmallFile<T> file) {
    try {
      return file.read();
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      LOG.warn("The list of the catalog's members will be written again: {}", e.getMessage());
      return Optional.empty();
    }
  }

  /** Tells the members of each other for as long as it takes to join them. */
  public Catalog introducing(Supplier<Catalog> join) {
    var introduction = new CatalogMethods.Introduction(file.disk().clusterId(), stored.members());
    CompletableFuture<Catalog> joined = scheduler.spawn(join);
    do {
      for (String address : stored.members().values()) {
        Futures.bestEffort(
            network.call(address, CatalogMethods.INTRODUCE, introduction, BETWEEN_LOOKS),
            "introducing the catalog's members");
      }
    } while (!scheduler.awaitDone(joined, BETWEEN_LOOKS));
    return Futures.join(joined);
  }

  /** Refuses a catalog that lacks a change of members that this node saw. Else keeps up with it. */
  public void follow(Catalog catalog) {
    CatalogState state = catalog.state();
    Set<String> strangers = new TreeSet<>(stored.members().keySet());
    strangers.removeAll(state.nodes().keySet());
    state.audit().formerNodes().forEach(strangers::remove);
    if (!strangers.isEmpty() && stored.recoveries().containsAll(state.lineage().recoveries())) {
      throw oldCatalog("has never had the members %s, whom this node knew".formatted(strangers));
    }
    if (seating.isLostIn(state)) {
      throw oldCatalog(
          "lacks an entry at which this node saw the spares %s".formatted(seating.spares()));
    }
    RetryingTask.repeat(
        scheduler, "noting the catalog's members", BETWEEN_LOOKS, () -> note(catalog.state()));
  }

  private static IsochronException oldCatalog(String sign) {
    return SqlState.BAD_CONFIGURATION.error(
        ("the catalog %s, so it has started from old disks and lacks deltas; stop its members, set"
                + " their folders aside, start all members and run `cluster recover`; or, to give"
                + " those deltas up, empty this node's data folder")
            .formatted(sign));
  }

  private void note(CatalogState state) {
    Roster now = stored.following(state);
    if (!now.equals(stored)) {
      scheduler.run(Scheduler.Pool.SYNC, () -> file.write(now));
      stored = now;
    }
    Seating seen = seating.upTo(state);
    if (!seen.equals(seating)) {
      scheduler.run(Scheduler.Pool.SYNC, () -> seatingFile.write(seen));
      seating = seen;
    }
  }
}
