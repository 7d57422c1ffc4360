package io.isochron.supervisor;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.TypeChange;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.UserType;
import io.isochron.catalog.wire.UpgradeMethods;
import io.isochron.catalog.wire.UpgradeOutlook;
import io.isochron.core.run.Done;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Raises the cluster's version once every node has run this release for long enough. Every catalog
 * member counts that time, and the leader acts.
 */
public final class Upgrades {
  private static final Duration TICK = Duration.ofSeconds(1);

  private final Catalog catalog;
  private final Network network;
  private final Scheduler scheduler;
  private final Map<String, Integer> standbys = new ConcurrentHashMap<>();

  /** When it first saw every node on this release; null while one is not. */
  private volatile @Nullable Long allSince;

  private Upgrades(Catalog catalog, Network network, Scheduler scheduler) {
    this.catalog = catalog;
    this.network = network;
    this.scheduler = scheduler;
  }

  /**
   * Starts on a catalog member.
   *
   * @param wait how long every node must have run the release, or empty if the version is held
   *     back. It is asked each time, and may block.
   */
  public static void start(
      Supplier<Optional<Duration>> wait,
      Catalog catalog,
      Network network,
      Scheduler scheduler,
      BooleanSupplier isLeader) {
    Upgrades upgrades = new Upgrades(catalog, network, scheduler);
    network.serve(UpgradeMethods.STANCE, _ -> scheduler.spawn(() -> upgrades.stance(wait.get())));
    network.serve(UpgradeMethods.STANDBY_IS_AT, upgrades::note);
    RetryingTask.repeat(
        scheduler,
        "raising the version",
        TICK,
        () -> {
          upgrades.count();
          if (isLeader.getAsBoolean()) {
            upgrades.act();
          }
        });
  }

  private CompletableFuture<Done> note(UpgradeMethods.StandbyVersion standby) {
    standbys.put(standby.consumer(), standby.version());
    standbys.keySet().retainAll(catalog.state().consumers().keySet());
    return CompletableFuture.completedFuture(Done.DONE);
  }

  private void count() {
    if (!UpgradeOutlook.behind(catalog.state()).isEmpty()) {
      allSince = null;
    } else if (allSince == null) {
      allSince = scheduler.nanoTime();
    }
  }

  private UpgradeMethods.Stance stance(Optional<Duration> wait) {
    Long since = allSince;
    long run = since == null ? 0 : scheduler.nanoTime() - since;
    return new UpgradeMethods.Stance(
        wait.isEmpty(), wait.orElse(Duration.ZERO).minusNanos(run), Map.copyOf(standbys));
  }

  private void act() {
    CatalogState state = catalog.state();
    UpgradeOutlook outlook = UpgradeOutlook.of(state, network);
    if (outlook.stage() == UpgradeOutlook.Stage.DUE) {
      submit(new Command.Upgrade(outlook.release()));
    }
    for (String type : UserType.toRenumber(state)) {
      submit(new Command.As(User.ADMIN, new Command.ChangeType(type, new TypeChange.Renumber())));
    }
  }

  private void submit(Command command) {
    catalog.submit(command, scheduler.deadline(UpgradeMethods.TIMEOUT));
  }
}
