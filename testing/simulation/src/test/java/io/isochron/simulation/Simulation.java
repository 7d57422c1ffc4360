package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One seeded run: clients work while the cluster is broken in every way; then the faults stop, and
 * the cluster must heal by itself, free its stages, and have told no lie.
 */
final class Simulation {
  /** From this seed on, a cluster has two or three zones, and what loses its disks is a zone. */
  static final long FIRST_WITH_ZONES = 1_000_000_000;

  private static final Duration CHAOS = Duration.ofSeconds(20);
  private static final Duration HEALING = Duration.ofMinutes(2);

  /** What a run did, to tell a real pass from an idle one and one run from another. */
  record Summary(long deltas, long reads, long coldBytesRead, long fingerprint) {}

  private final SimWorld world;
  private final SimCluster cluster;
  private final Ledger ledger = new Ledger();
  private boolean working = true;

  /** Set in a run in which the catalog is lost and recovered. */
  private Disasters.Bug inRecoveries;

  private Disasters disasters;

  private boolean hasAilments;
  private boolean resumesWrites;
  private int resumedWrites;

  /** Whether a {@link Bookkeeper} is among the clients. */
  private boolean keepsBooks;

  private Bookkeeper bookkeeper;
  private boolean hasLeases;
  private Leaseholder leaseholder;

  private Simulation(long seed, Plant plant) {
    this(seed, plant, _ -> null);
  }

  private Simulation(long seed, Plant plant, Function<SimWorld, SimMachines> machines) {
    world = new SimWorld(seed);
    cluster =
        new SimCluster(
            world,
            plant,
            seed < FIRST_WITH_ZONES ? 0 : seed % 3 == 0 ? 2 : 3,
            machines.apply(world));
    cluster.referee.alsoRequire(new SameStates(cluster));
  }

  static Summary run(long seed, Plant plant) {
    return run(seed, new Simulation(seed, plant));
  }

  /** A run with beacons. Returns how often a node asked another to look at one. */
  static long runOnMachines(long seed, boolean showsLogsLate) {
    Simulation simulation = new Simulation(seed, Plant.NONE, SimMachines::new);
    simulation.cluster.log.showsOnlyCommitted = showsLogsLate;
    run(seed, simulation);
    return simulation.cluster.machines.looks;
  }

  /** A run with beacons in which the catalog is lost too. Returns the same. */
  static long recoverOnMachines(long seed) {
    Simulation simulation = new Simulation(seed, Plant.NONE, SimMachines::new);
    simulation.inRecoveries = Disasters.Bug.NONE;
    run(seed, simulation);
    return simulation.cluster.machines.looks;
  }

  /** A run that lists every range that it can. Returns whether it ended with a listing. */
  static boolean runWithListings(long seed) {
    Simulation simulation = new Simulation(seed, Plant.NONE);
    simulation.cluster.cold.unlistedBytes = 0;
    run(seed, simulation);
    return simulation.cluster.cold.disk.files().stream().anyMatch(name -> name.endsWith(".list"));
  }

  /** A run in which the catalog is lost too. Returns how many of its recoveries lost a delta. */
  static int runWithRecoveries(long seed, Disasters.Bug bug) {
    Simulation simulation = new Simulation(seed, Plant.NONE);
    simulation.inRecoveries = bug;
    run(seed, simulation);
    return simulation.disasters.losses;
  }

  /** A run with tags and short periods. In one of four, the catalog is lost too. */
  static Bookkeeper runWithPeriods(long seed) {
    Simulation simulation = new Simulation(seed, Plant.NONE);
    simulation.keepsBooks = true;
    simulation.cluster.cold.unlistedBytes *= seed % 3;
    simulation.inRecoveries = seed % 4 == 0 ? Disasters.Bug.NONE : null;
    run(seed, simulation);
    return simulation.bookkeeper;
  }

  /**
   * A run with read leases. In one of four, the catalog is lost too. Returns how often they served.
   */
  static long runWithLeases(long seed, boolean keepsRevokedLeases) {
    Simulation simulation = new Simulation(seed, Plant.NONE);
    simulation.hasLeases = true;
    simulation.cluster.keepsRevokedLeases = keepsRevokedLeases;
    simulation.inRecoveries = seed % 4 == 0 ? Disasters.Bug.NONE : null;
    run(seed, simulation);
    return simulation.leaseholder.served;
  }

  /** Adds a client that loads in parts. Returns how many of its writes committed after a move. */
  static int runWithResumedWrites(long seed) {
    Simulation simulation = new Simulation(seed, Plant.NONE);
    simulation.resumesWrites = true;
    run(seed, simulation);
    return simulation.resumedWrites;
  }

  /**
   * Before the usual faults, and among them, a node or a zone has one {@link Ailment} after
   * another.
   */
  static Summary runWithAilments(long seed) {
    Simulation simulation = new Simulation(seed, Plant.NONE);
    simulation.hasAilments = true;
    simulation.cluster.healSoon();
    return run(seed, simulation);
  }

  private Done afflictSome(Scheduler clock, Duration span) {
    SplittableRandom random = world.random();
    Node one = cluster.nodes.get(random.nextInt(cluster.nodes.size())).member;
    List<SimNode> struck =
        cluster.withRole(it -> cluster.zones == 0 ? it.equals(one) : it.zone().equals(one.zone()));
    List<Ailment> ailments = List.of(Ailment.values());
    Ailment ailment = ailments.get(random.nextInt(ailments.size()));
    ailment.afflict(struck, clock, cluster.network, clock.deadline(span)::hasPassed);
    return Done.DONE;
  }

  private static Summary run(long seed, Simulation simulation) {
    try {
      simulation.world.run(Duration.ofMinutes(10), simulation::script);
    } catch (AssertionError e) {
      throw new AssertionError("seed %d fails: %s".formatted(seed, e.getMessage()), e);
    }
    return new Summary(
        simulation.ledger.newestSeen(),
        simulation.ledger.reads(),
        simulation.cluster.cold.disk.bytesRead(),
        simulation.world.fingerprint());
  }

  private void script(Scheduler clock) {
    SplittableRandom random = world.random();
    Sessions sessions = new Sessions(cluster, clock, ledger);
    Reader reader = new Reader(sessions, ledger, random);
    cluster.nodes.forEach(cluster::start);
    Faults faults = new Faults(cluster, clock);
    sessions.on(this::createTables);

    List<CompletableFuture<Done>> clients = new ArrayList<>();
    for (int number = 0; number < 2; number++) {
      Writer writer =
          new Writer("writer" + number, sessions, ledger, random, faults::afterAcknowledgement);
      clients.add(clock.spawn(() -> keepWorking(clock, sessions, writer::writeSomething, 400)));
      clients.add(clock.spawn(() -> keepWorking(clock, sessions, reader::readSomething, 150)));
    }
    if (resumesWrites) {
      Writer loader = new Writer("loader", sessions, ledger, random, faults::afterAcknowledgement);
      clients.add(
          clock.spawn(
              () -> keepWorking(clock, () -> resumedWrites += loader.loadInParts() ? 1 : 0, 200)));
    }
    if (hasLeases) {
      leaseholder = new Leaseholder(sessions, cluster.referee, random);
      clients.add(clock.spawn(() -> keepWorking(clock, sessions, leaseholder::setSomething, 3000)));
      for (int number = 0; number < 3; number++) {
        clients.add(clock.spawn(() -> keepWorking(clock, sessions, leaseholder::readForAWhile, 5)));
      }
    }
    Historian historian = new Historian(sessions, random);
    if (keepsBooks) {
      bookkeeper = new Bookkeeper(sessions, reader, random);
      clients.add(clock.spawn(() -> keepWorking(clock, sessions, bookkeeper::doSomething, 150)));
    } else if (random.nextInt(4) > 0) {
      int mostPauseMillis = random.nextInt(300, 4000);
      clients.add(
          clock.spawn(
              () -> keepWorking(clock, sessions, historian::moveSomething, mostPauseMillis)));
    }
    Designer designer = new Designer(sessions, ledger, random);
    if (random.nextInt(3) > 0) {
      clients.add(clock.spawn(() -> keepWorking(clock, sessions, designer::alterSomething, 2000)));
    }
    Grower grower = new Grower(cluster, sessions, random);
    if (random.nextBoolean()) {
      clients.add(clock.spawn(() -> keepWorking(clock, sessions, grower::changeSomething, 3000)));
    }
    if (hasAilments) {
      clock.sleep(Duration.ofSeconds(5));
      afflictSome(clock, Duration.ofSeconds(random.nextInt(4, 15)));
      CompletableFuture<Done> ailing = clock.spawn(() -> afflictSome(clock, CHAOS.dividedBy(2)));
      faults.injectFor(CHAOS);
      Futures.join(ailing);
    } else if (inRecoveries == null) {
      faults.injectFor(CHAOS);
    } else {
      CompletableFuture<Done> chaos =
          clock.spawn(Futures.asSupplier(() -> faults.injectFor(CHAOS)));
      disasters = new Disasters(cluster, clock, ledger, inRecoveries);
      disasters.strikeWithin(CHAOS);
      Futures.join(chaos);
    }
    faults.heal();
    if (disasters != null && faults.harmedDisks) {
      disasters.disownStoreIfNoNodeKnowsIt();
    }
    working = false;
    clients.forEach(Futures::join);

    Deadline deadline = clock.deadline(HEALING);
    Writer last = new Writer("last", sessions, ledger, random, () -> {});
    eventually("writes resume", deadline, () -> sessions.on(last::writeSomething));
    eventually(
        "the cluster settles",
        deadline,
        () -> sessions.on(gateway -> requireSettled(sessions.latest(gateway), gateway)));
    if (keepsBooks) {
      eventually("tagged deltas are read", deadline, () -> sessions.on(bookkeeper::closeTheBooks));
    }
    eventually(
        "the cold store holds only what the catalog lists",
        deadline,
        () ->
            sessions.on(
                gateway ->
                    Historian.requireNoOrphans(sessions.latest(gateway), gateway, cluster.cold)));
    eventually(
        "every copy answers",
        deadline,
        () -> sessions.on(gateway -> readEveryCopy(sessions.latest(gateway), gateway, reader)));
    ledger.check(
        sessions.on(
            gateway -> {
              sessions.latest(gateway);
              return gateway
                  .catalog()
                  .deltas(0, Integer.MAX_VALUE, gateway.process().deadline(HEALING));
            }));
  }

  private Done createTables(SimNode.Gateway gateway) {
    for (int number = world.random().nextInt(1, 3); number > 0; number--) {
      List<String> engines = Designer.anyEngines(world.random());
      ledger.saw(
          gateway
              .writes()
              .run(
                  new Command.CreateTable("t" + number, Rows.SCHEMA, engines, "owner", null),
                  HEALING)
              .delta());
    }
    return Done.DONE;
  }

  private Done keepWorking(
      Scheduler clock,
      Sessions sessions,
      Function<SimNode.Gateway, Done> step,
      int mostPauseMillis) {
    return keepWorking(clock, () -> sessions.on(step), mostPauseMillis);
  }

  private Done keepWorking(Scheduler clock, Runnable step, int mostPauseMillis) {
    while (working) {
      try {
        step.run();
      } catch (IsochronException e) {
        assertThat(e.state())
            .as(e.getMessage())
            .isIn(
                SqlState.NODE_UNREACHABLE,
                SqlState.UNAVAILABLE,
                SqlState.TABLE_BUSY,
                SqlState.ROLLED_BACK,
                SqlState.OUTCOME_UNKNOWN,
                SqlState.UNIQUE_VIOLATION);
      }
      clock.sleep(Duration.ofMillis(world.random().nextInt(mostPauseMillis)));
    }
    return Done.DONE;
  }

  private Done requireSettled(CatalogState state, SimNode.Gateway gateway) {
    gateway.progress().awaitApplied(state, state.lastDelta(), Sessions.MAX_WAIT, () -> {});
    require(state.writes().isEmpty(), "writes are open: " + state.writes().keySet());
    require(state.stages().isEmpty(), "stages are not released: " + state.stages().keySet());
    for (Table table : state.tables().values()) {
      require(Designer.isPlaced(table, state), table.name() + " is not in exactly its engines");
    }
    require(Grower.hasFinished(state), "copies are still moving");
    for (SimNode node : cluster.nodes) {
      if (node.mayBeOutside && !state.nodes().containsKey(node.name())) {
        continue;
      }
      require(state.nodes().get(node.name()).up(), node.name() + " is marked down");
      require(
          node.disk.files().stream()
              .noneMatch(
                  file ->
                      file.startsWith("host/")
                          && !file.matches("host/(lineage|followed)(\\.new)?")),
          node.name() + " keeps stages or fences");
    }
    return Done.DONE;
  }

  private Done readEveryCopy(CatalogState state, SimNode.Gateway gateway, Reader reader) {
    for (Table table : state.tables().values()) {
      for (int shard = 0; shard < Rows.SHARDS; shard++) {
        for (String holder : table.shards().get(shard).holders()) {
          reader.scan(
              gateway,
              table,
              shard,
              table.floor(),
              state.lastDelta(),
              node -> node.name().equals(holder),
              Sessions.MAX_WAIT);
        }
      }
    }
    return Done.DONE;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw SqlState.UNAVAILABLE.error(otherwise);
    }
  }

  static void eventually(String goal, Deadline deadline, Runnable attempt) {
    while (true) {
      try {
        attempt.run();
        return;
      } catch (IsochronException e) {
        if (deadline.hasPassed()) {
          throw new AssertionError(
              "with no fault left, it is not so that " + goal + ": " + e.getMessage(), e);
        }
        deadline.clock().sleep(Duration.ofMillis(500));
      }
    }
  }
}
