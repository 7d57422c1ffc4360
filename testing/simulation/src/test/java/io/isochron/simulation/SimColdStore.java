package io.isochron.simulation;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.cold.ClusterStore;
import io.isochron.cold.ColdReader;
import io.isochron.cold.store.ColdStore;
import io.isochron.cold.store.FolderStore;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import io.isochron.host.HostSettings;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** The cluster's cold store: one disk that all nodes share, which is slow and may be away. */
final class SimColdStore {
  final SimDisk disk;
  boolean away;

  /** The nodes that cannot reach it, and those whose calls never return. */
  Predicate<String> awayFor = _ -> false;

  Predicate<String> hangsFor = _ -> false;

  /** The nodes that each see an empty folder of their own in its place. */
  final Map<String, SimDisk> bareMounts = new HashMap<>();

  /** How many files it has room for, however small. */
  int mostFiles = Integer.MAX_VALUE;

  /** Whether the nodes' data folders look like copies. */
  boolean foldersAreCopies;

  Predicate<String> undeletable = _ -> false;

  /** The weight of the records of files that the nodes leave in the catalog. */
  long unlistedBytes = HostSettings.UNLISTED_BYTES;

  /** What each call takes at least. */
  Duration latency = Duration.ZERO;

  /** The nodes that have opened a Parquet file, and those that have deleted one. */
  final Set<String> readers = new HashSet<>();

  final Set<String> deleters = new HashSet<>();

  SimColdStore(long seed) {
    disk = new SimDisk(seed);
  }

  /** Each call takes time, in which other nodes move on and this one may die. */
  ColdStore seenBy(Scheduler process) {
    String node = ((SimProcess) process).name();
    ColdStore store =
        new FolderStore(
            () -> {
              process.sleep(latency.plusMillis(process.random().nextInt(20)));
              while (hangsFor.test(node)) {
                process.sleep(Duration.ofSeconds(1));
              }
              if (away || awayFor.test(node)) {
                throw new UncheckedIOException(new IOException("the mount is away"));
              }
              Disk mounted = guarded(bareMounts.getOrDefault(node, disk).mount());
              mounted = noting(noting(mounted, "open", readers, node), "delete", deleters, node);
              return mostFiles == Integer.MAX_VALUE ? mounted : withFewNames(mounted);
            });
    ClusterStore ours = new ClusterStore(store, SimDisk.CLUSTER);
    return foldersAreCopies
        ? ours.seenFromCopy(() -> Optional.of("identity"))
        : bareMounts.containsKey(node) ? ours : store;
  }

  /** A listing's files, with no delay. None if it is gone. */
  List<ColdFile> filesIn(ColdListing listing) {
    return disk.files().contains(listing.name())
        ? new ColdReader(new FolderStore(disk::mount)).filesIn(listing)
        : List.of();
  }

  private static Disk noting(Disk mounted, String method, Set<String> callers, String node) {
    return Plant.intercept(
        Disk.class,
        mounted,
        method,
        (call, arguments) -> {
          if (((String) arguments[0]).endsWith(".parquet")) {
            callers.add(node);
          }
          return call.get();
        });
  }

  private Disk guarded(Disk mounted) {
    return Plant.intercept(
        Disk.class,
        mounted,
        "delete",
        (delete, arguments) -> {
          if (undeletable.test((String) arguments[0])) {
            throw new UncheckedIOException(new IOException("not permitted"));
          }
          return delete.get();
        });
  }

  private Disk withFewNames(Disk mounted) {
    return Plant.intercept(
        Disk.class,
        mounted,
        "create",
        (create, _) -> {
          if (disk.files().size() >= mostFiles) {
            throw SqlState.DISK_FULL.error("no room for another file");
          }
          return create.get();
        });
  }
}
