package io.isochron.coordinator.supervise;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.coordinator.history.Policies;
import io.isochron.core.run.Chore;
import io.isochron.core.run.Scheduler;
import io.isochron.protocol.HealthCalls;
import io.isochron.protocol.Peers;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Watches the nodes, releases stages, replaces lost copies, balances the nodes, compares the
 * copies, and carries out the tables' history policies.
 *
 * <p>Every catalog member runs one, and the leader's acts. Two acting at once, as after a change of
 * leader, waste work but do no harm: each command is safe on what the nodes themselves reported.
 */
public final class Supervisor {
  private static final Duration TICK = Duration.ofMillis(250);

  private Supervisor() {}

  public static void start(
      SupervisorSettings settings,
      Catalog catalog,
      Network network,
      Scheduler scheduler,
      BooleanSupplier isLeader) {
    HealthCalls.answerPings(network, catalog);
    Peers peers = new Peers(catalog, network, scheduler);
    Watch watch = new Watch(peers);
    Consumer<Command> submit =
        command -> catalog.submit(command, scheduler.deadline(Duration.ofSeconds(2)));
    Releases releases = new Releases(settings, scheduler, watch);
    Sizes sizes = new Sizes(peers);
    Repairs repairs =
        new Repairs(
            settings.replaceAfter(),
            watch,
            sizes,
            new Pace(scheduler, settings.moveBytesPerSecond()));
    Scrub scrub = new Scrub(peers);
    Policies.start(peers, isLeader);

    Chore.repeat(
        scheduler,
        "watching the nodes",
        TICK,
        () -> {
          if (isLeader.getAsBoolean()) {
            watch.poll(catalog.state());
            watch.marks(catalog.state()).forEach(submit);
          } else {
            watch.forget();
          }
        });
    // One loop, so that a release and a move are never both decided from the same reports.
    Chore.repeat(
        scheduler,
        "releasing stages and placing copies",
        TICK.multipliedBy(2),
        () -> {
          if (isLeader.getAsBoolean()) {
            releases.due(catalog.state()).forEach(submit);
            repairs.due(catalog.state()).forEach(submit);
          }
        });
    Chore.repeat(
        scheduler,
        "weighing copies",
        TICK,
        () -> {
          if (isLeader.getAsBoolean()) {
            sizes.refresh(catalog.state().nodes());
          }
        });
    Chore.repeat(
        scheduler,
        "scrubbing",
        settings.scrubPause(),
        () -> {
          if (isLeader.getAsBoolean()) {
            scrub.compareNextShard();
          }
        });
  }
}
