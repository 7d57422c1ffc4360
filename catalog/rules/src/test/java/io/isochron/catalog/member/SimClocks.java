package io.isochron.catalog.member;

import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Machine;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.catalog.wire.Replicated;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Catalog members with clocks that a test moves, and one log whose leader it chooses. */
final class SimClocks {
  final SimWorld world;
  final SimNetwork network;
  final Map<String, SimProcess> processes = new TreeMap<>();
  final Map<String, SimDisk> disks = new TreeMap<>();
  final Map<String, ClusterClock> clocks = new TreeMap<>();
  final List<Node> nodes;
  List<String> voters;
  String leader;

  private final Map<String, Long> slews = new TreeMap<>();
  private final Replica replica;
  private long index;

  private final class Log implements ReplicatedLog {
    private final String name;

    Log(String name) {
      this.name = name;
    }

    @Override
    public CompletableFuture<Outcome> append(Entry entry) {
      return CompletableFuture.completedFuture(apply(entry));
    }

    @Override
    public boolean isLeader() {
      return leader.equals(name);
    }

    @Override
    public long term() {
      return 1;
    }

    @Override
    public ProbeReply.Lead lead(long term) {
      return null;
    }

    @Override
    public boolean isOnDiskOf(String member, long entry) {
      return true;
    }

    @Override
    public Replicated replicated() {
      throw new UnsupportedOperationException("no node deletes anything here");
    }

    @Override
    public boolean isQuietAfter(long committed) {
      return false;
    }
  }

  SimClocks(long seed, List<String> names) {
    world = new SimWorld(seed);
    network = new SimNetwork(world);
    voters = names;
    leader = names.getFirst();
    nodes = names.stream().map(name -> Node.of(name, Node.CATALOG, name, name)).toList();
    replica = new Replica(new SimDisk(0).mount(), world.newProcess("log"));
    apply(Entry.untimed(new Request.Bootstrap(SimDisk.CLUSTER, nodes)));
  }

  private Outcome apply(Entry entry) {
    return replica.apply(++index, entry.encode());
  }

  CatalogState state() {
    return replica.state();
  }

  /** Goes on from another state, as after a restore. */
  void replace(CatalogState state) {
    index = state.index();
    replica.restore(
        new Replica.Image(new Machine.Image(state, Map.of()), replica.snapshot().history()), null);
  }

  /** Has the leader log an entry, and gives its stamp. */
  Instant stamp() {
    apply(clocks.get(leader).stamp(new Request.ReadClocks()));
    return state().stampedAt();
  }

  boolean doubts(Instant stamp, Instant time) {
    return state().clocks().mayMisorder(stamp, time);
  }

  void step(List<String> names, Duration by) {
    names.forEach(name -> processes.get(name).stepClock(by));
  }

  /** Moves both the time of day and the monotonic clock, as NTP does. */
  void slew(List<String> names, Duration by) {
    step(names, by);
    names.forEach(name -> slews.merge(name, by.toNanos(), Long::sum));
  }

  private static Scheduler slewed(SimProcess process, LongSupplier slew) {
    return (Scheduler)
        Proxy.newProxyInstance(
            Scheduler.class.getClassLoader(),
            new Class<?>[] {Scheduler.class},
            (_, method, arguments) -> {
              try {
                return method.getName().equals("nanoTime")
                    ? process.nanoTime() + slew.getAsLong()
                    : method.invoke(process, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  void play(Consumer<Scheduler> test) {
    world.run(
        Duration.ofHours(1),
        truth -> {
          voters.forEach(name -> start(name, Duration.ZERO));
          truth.sleep(Duration.ofSeconds(3));
          test.accept(truth);
        });
  }

  void restartAll(List<String> wrong, Duration error) {
    processes.values().forEach(SimProcess::kill);
    disks.values().forEach(SimDisk::powerLoss);
    voters.forEach(name -> start(name, wrong.contains(name) ? error : Duration.ZERO));
  }

  void start(String name, Duration error) {
    SimProcess process = world.newProcess(name);
    process.stepClock(error);
    Network door = network.attach(process, name);
    ClusterClock clock =
        new ClusterClock(
            door,
            slewed(process, () -> slews.getOrDefault(name, 0L)),
            () -> slews.getOrDefault(name, 0L),
            () -> Optional.of(voters.stream().filter(it -> !it.equals(name)).toList()));
    SimDisk disk = disks.computeIfAbsent(name, _ -> new SimDisk(1));
    new CatalogServer(name, replica, new Log(name), clock, process)
        .awaiting(Format2Doubts.handOver(disk.mount(), door, process, () -> List.of(leader)))
        .serve(door);
    clock.start();
    processes.put(name, process);
    clocks.put(name, clock);
  }
}
