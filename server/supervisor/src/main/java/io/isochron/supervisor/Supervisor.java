package io.isochron.supervisor;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.client.Detours;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.coordinator.capacity.Sizes;
import io.isochron.coordinator.history.Policies;
import io.isochron.coordinator.read.Scrub;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Watches the nodes, releases stages, replaces lost copies, balances the nodes, compares the
 * copies, and carries out the tables' history policies.
 *
 * <p>Every catalog member runs one, and the leader's acts. Two may act at once, as after a change
 * of leader. A release and a move are each safe only if the other has not happened meanwhile, so
 * the catalog refuses whichever comes second.
 */
public final class Supervisor {
  private static final Duration TICK = Watch.TICK;

  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** A machine's nodes fail together, and their healing waits for the last mark. */
  private static final int MARKS_AT_ONCE = 16;

  private Supervisor() {}

  public static void start(
      SupervisorSettings settings,
      Catalog catalog,
      Network network,
      Scheduler scheduler,
      InstantSource clock,
      BooleanSupplier isLeader) {
    start(settings, catalog, network, scheduler, clock, isLeader, Optional::empty);
  }

  /** The same, beside a member that says why it cannot vote, whenever it cannot. */
  public static void start(
      SupervisorSettings settings,
      Catalog catalog,
      Network network,
      Scheduler scheduler,
      InstantSource clock,
      BooleanSupplier isLeader,
      Supplier<Optional<String>> unfitness) {
    HealthCalls.answerPings(network, catalog, unfitness);

    Peers peers = new Peers(catalog, network, scheduler);
    // A node that only this member cannot reach is not down.
    Peers anyWay =
        new Peers(
            catalog,
            new Detours(
                network,
                scheduler,
                () -> CatalogMethods.Members.among(catalog.state().nodes()).addresses()),
            scheduler);
    Watch watch = new Watch(anyWay);
    Health health = new Health(settings.healing(), scheduler, watch);
    Consumer<Command> submit = command -> catalog.submit(command, scheduler.deadline(PATIENCE));
    Releases releases = new Releases(settings, scheduler, watch);
    Sizes sizes = new Sizes(anyWay, Duration.ofMinutes(1));
    Repairs repairs = new Repairs(settings, scheduler, watch, health, sizes, releases);
    Scrub scrub = new Scrub(peers);
    Policies.start(peers, clock, isLeader);

    // Apart from what is submitted, so that a slow log is not taken for silence.
    RetryingTask.repeat(
        scheduler,
        "watching the nodes",
        TICK,
        () -> {
          if (isLeader.getAsBoolean()) {
            health.poll(catalog.state());
          } else {
            health.forget();
          }
        });
    RetryingTask.repeat(
        scheduler,
        "ending stranded writes",
        TICK.dividedBy(2),
        () -> {
          if (isLeader.getAsBoolean()) {
            StrandedWrites.due(catalog.state(), health, anyWay).forEach(submit);
          }
        });
    RetryingTask.repeat(
        scheduler,
        "marking nodes up and down",
        TICK.dividedBy(2),
        () -> {
          if (isLeader.getAsBoolean()) {
            Futures.inParallel(scheduler, health.marks(catalog.state()), MARKS_AT_ONCE, submit);
            takeBacks(catalog.state()).forEach(submit);
            scrub.resumeFences();
          }
        });

    AtomicLong rounds = new AtomicLong();
    RetryingTask.repeat(
        scheduler,
        "releasing stages and placing copies",
        TICK,
        () -> {
          if (isLeader.getAsBoolean()) {
            if (rounds.incrementAndGet() % 2 == 0) {
              carryOut(releases::due, catalog, scheduler);
            }
            carryOut(repairs::due, catalog, scheduler);
          } else {
            repairs.forget();
          }
        });
    RetryingTask.repeat(
        scheduler,
        "weighing copies",
        TICK.dividedBy(2),
        () -> {
          if (isLeader.getAsBoolean()) {
            sizes.refresh(catalog.state().nodes());
          } else {
            sizes.forget();
          }
        });
    RetryingTask.repeat(
        scheduler,
        "scrubbing",
        settings.scrubPause(),
        () -> {
          if (isLeader.getAsBoolean()) {
            scrub.compareNextShard();
          }
        });
  }

  /**
   * Rolls back the transactions that a cluster of format 2 stopped in, if they left definitions.
   */
  private static List<Command> takeBacks(CatalogState state) {
    return state.writes().values().stream()
        .filter(write -> write.undo().due())
        .<Command>map(write -> new Command.Abort(write.id()))
        .toList();
  }

  private static void carryOut(
      Function<CatalogState, List<Command>> decide, Catalog catalog, Scheduler scheduler) {
    CatalogState state = catalog.state();
    long known = state.index();
    for (Command command : decide.apply(state)) {
      known =
          catalog.submit(new Command.Decided(known, command), scheduler.deadline(PATIENCE)).index();
    }
  }
}
