package io.isochron.backup;

import io.isochron.backup.BackupMethods.Begin;
import io.isochron.backup.BackupMethods.Delivery;
import io.isochron.backup.BackupMethods.Stored;
import io.isochron.cold.ClusterStore;
import io.isochron.cold.ColdReader;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.host.copy.RestoreFiles;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An engine node's part in a restore: it stores files while it waits for its cluster to be formed.
 */
public final class Receiver {
  private record Restoring(UUID cluster, RestoreFiles seeds, ColdStore cold) {}

  private final String node;
  private final BooleanSupplier isEmpty;
  private final Function<UUID, Disk> hostFolder;
  private final Function<UUID, ColdStore> coldStore;
  private volatile @Nullable Restoring current;

  /** The two functions open the host's folder and the cold store for a cluster. */
  public Receiver(
      String node,
      BooleanSupplier isEmpty,
      Function<UUID, Disk> hostFolder,
      Function<UUID, ColdStore> coldStore) {
    this.node = node;
    this.isEmpty = isEmpty;
    this.hostFolder = hostFolder;
    this.coldStore = coldStore;
  }

  public void serve(Network network, Scheduler scheduler) {
    obey(network, scheduler, BackupMethods.BEGIN, this::begin);
    obey(network, scheduler, BackupMethods.DELIVER, this::store);
    obey(network, scheduler, BackupMethods.READ_BACK, this::readBack);
    obey(
        network,
        scheduler,
        BackupMethods.SEAL,
        it -> restoring(it.cluster()).seeds().seal(it.copy(), it.seed()));
  }

  private static <Q> void obey(
      Network network, Scheduler scheduler, Method<Q, Done> method, Consumer<Q> handler) {
    network.serve(
        method,
        request ->
            scheduler.compute(
                Scheduler.Pool.COLD, Futures.asSupplier(() -> handler.accept(request))));
  }

  private void begin(Begin begin) {
    if (!begin.node().equals(node)) {
      throw SqlState.BAD_CONFIGURATION.error(node + " answers at its address");
    }
    if (!isEmpty.getAsBoolean()) {
      throw SqlState.DUPLICATE_OBJECT.error(
          "it already belongs to a cluster; a restore needs nodes with empty data folders");
    }
    RestoreFiles seeds = new RestoreFiles(hostFolder.apply(begin.cluster()));
    seeds.clear();
    current = new Restoring(begin.cluster(), seeds, coldStore.apply(begin.cluster()));
  }

  private void store(Delivery file) {
    Restoring now = restoring(file.cluster());
    if (!file.name().matches("\\w[\\w.-]*")) {
      throw SqlState.DAMAGED.error("the backup names a file outside its folder");
    }
    (file.copy() == null ? now.cold() : now.seeds().store(file.copy()))
        .put(file.name(), file.bytes(), file.bytes().length);
  }

  /** From the bare store, since it is no sign of an outage if that has none of the files yet. */
  private void readBack(Stored stored) {
    ColdStore cold = restoring(stored.cluster()).cold();
    new ColdReader(cold instanceof ClusterStore it ? it.store() : cold).verify(stored.file());
  }

  private Restoring restoring(UUID cluster) {
    Restoring now = current;
    if (now == null || !now.cluster().equals(cluster)) {
      throw SqlState.ROLLED_BACK.error(
          "it was restarted during the restore, or another restore has begun; run it again");
    }
    return now;
  }
}
