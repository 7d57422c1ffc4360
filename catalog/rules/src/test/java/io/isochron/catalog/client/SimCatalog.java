package io.isochron.catalog.client;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.member.CatalogServer;
import io.isochron.catalog.member.Previews;
import io.isochron.catalog.member.Replica;
import io.isochron.catalog.member.ReplicatedLog;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.catalog.wire.Replicated;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Three members over an ideal log, whose leader a test chooses, and the nodes that use them. */
final class SimCatalog {
  static final List<String> MEMBERS = List.of("catalog-1", "catalog-2", "catalog-3");
  static final Duration PATIENCE = Duration.ofMinutes(2);

  final SimWorld world;
  final SimNetwork network;
  final Map<String, SimProcess> processes = new TreeMap<>();
  private final List<byte[]> entries = new ArrayList<>();
  private final Map<String, Member> members = new TreeMap<>();
  private String leader = MEMBERS.getFirst();

  /**
   * Applies entries only while it leads, and learns that it is deposed only by trying to log one.
   */
  private final class Member implements ReplicatedLog {
    final String name;
    final SimProcess process;
    final Replica replica;
    final Network door;
    int applied;
    boolean believesItLeads;
    long term;

    Member(String name) {
      this.name = name;
      process = processes.computeIfAbsent(name, world::newProcess);
      replica = new Replica(new SimDisk(0).mount(), process);
      door = network.attach(process, name);
      new CatalogServer(name, replica, this, process::now, process).serve(door);
    }

    Outcome catchUp() {
      Outcome outcome = null;
      while (applied < entries.size()) {
        outcome = replica.apply(applied + 1, entries.get(applied++));
      }
      return outcome;
    }

    @Override
    public CompletableFuture<Outcome> append(Entry entry) {
      return process.spawn(
          () -> {
            if (!leader.equals(name)) {
              believesItLeads = false;
              throw SqlState.NODE_UNREACHABLE.error("deposed");
            }
            entries.add(entry.encode());
            Outcome outcome = catchUp();
            process.sleep(Duration.ofMillis(process.random().nextInt(4)));
            return outcome;
          });
    }

    @Override
    public boolean isOnDiskOf(String member, long index) {
      return true;
    }

    @Override
    public boolean isLeader() {
      return believesItLeads;
    }

    @Override
    public long term() {
      return term;
    }

    @Override
    public ProbeReply.Lead lead(long inTerm) {
      return believesItLeads
          ? new ProbeReply.Lead(
              applied, new ProbeReply.Electorate(1, new TreeSet<>(MEMBERS), Set.of()))
          : null;
    }

    @Override
    public Replicated replicated() {
      return new Replicated(0, name);
    }

    @Override
    public boolean isQuietAfter(long index) {
      return index == (believesItLeads ? applied : entries.size());
    }
  }

  SimCatalog(long seed) {
    world = new SimWorld(seed);
    network = new SimNetwork(world);
    List<Node> nodes =
        Stream.concat(MEMBERS.stream(), Stream.of("gateway-1", "gateway-2"))
            .map(name -> Node.of(name, name.substring(0, name.indexOf('-')), name, name))
            .toList();
    entries.add(new Entry(Instant.EPOCH, new Request.Bootstrap(SimDisk.CLUSTER, nodes)).encode());
    MEMBERS.forEach(name -> members.put(name, new Member(name)));
    elect(leader);
  }

  /** Has the leader preview every commit. */
  SimCatalog previewing(Duration patience) {
    members
        .values()
        .forEach(it -> it.replica.previewWith(new Previews(it, it.door, it.process, 0, patience)));
    return this;
  }

  /** Commits an entry that only this follower applies. */
  void commitUnappliedByTheLeader(String follower) {
    entries.add(new Entry(Instant.EPOCH, new Request.Start("gateway-2", 0, 1, 0)).encode());
    Member member = members.get(follower);
    member.term = members.get(leader).term;
    member.believesItLeads = false;
    member.catchUp();
  }

  /** The old leader finds out by itself after a second, as Raft's does. */
  void elect(String name) {
    Member old = members.get(leader);
    leader = name;
    old.process.after(Duration.ofSeconds(1), () -> old.believesItLeads = leader.equals(old.name));
    long term = old.term + 1;
    members.values().stream()
        .filter(it -> it != old || it.name.equals(name))
        .forEach(
            voter -> {
              voter.term = term;
              voter.believesItLeads = false;
            });
    members.get(name).catchUp();
    members.get(name).believesItLeads = true;
  }

  /** Gives the lead to a member that has never led, as if all had lost their last entries. */
  void forgetAllBut(int count, String leaderNow) {
    entries.subList(count, entries.size()).clear();
    elect(leaderNow);
  }

  /** Starts a run of a node at an address. */
  Catalog join(String node, String address, UUID expectedCluster) {
    SimProcess process = processes.computeIfAbsent(address, world::newProcess);
    Network door = network.attach(process, address);
    return Futures.join(
        process.spawn(() -> CatalogClient.join(door, process, MEMBERS, node, expectedCluster)));
  }

  Catalog join(String node) {
    return join(node, node, null);
  }

  static long commit(Catalog catalog, Scheduler scheduler, String label) {
    long write =
        catalog
            .submit(
                new Command.Open("ada", new Command.Claim(List.of(), null, label, false)),
                scheduler.deadline(PATIENCE))
            .index();
    return catalog
        .submit(new Command.Commit(write, List.of(), List.of(), null), scheduler.deadline(PATIENCE))
        .delta();
  }
}
