package io.isochron.simulation;

import io.isochron.catalog.state.Node;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.sim.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Breaks a simulated cluster. Any nodes may crash, pause or be cut off, together. Only one, the
 * victim, ever loses what it had synced, since a commit promises no more than two disks. Where
 * there are zones, the victim's whole zone does.
 */
final class Faults {
  private final SimCluster cluster;
  private final Scheduler clock;
  private final SplittableRandom random;
  private final List<String> members;
  private final SimNode victim;
  private final Set<SimNode> restarting = new HashSet<>();
  private final List<Runnable> kinds = new ArrayList<>();
  private final Map<SimNode, SimDisk.Image> victimsPast = new LinkedHashMap<>();
  private boolean active;

  /** Whether a disk has been full, or has lost what it had synced. */
  boolean harmedDisks;

  Faults(SimCluster cluster, Scheduler clock) {
    this.cluster = cluster;
    this.clock = clock;
    random = cluster.world.random();
    members = cluster.members();
    victim = any(engines());
    rememberVictims();
    // Each run leaves out some kinds, so that the others come more often and in odd company.
    Stream.<Runnable>of(
            () -> any(cluster.nodes).crash(anyCrash()),
            () -> any(engines()).disk.crashAt(random.nextInt(1, 40), anyCrash()),
            () -> any(engines()).disk.failNextSync(any(List.of("host/", "engine/"))),
            this::cutPower,
            () -> pause(any(cluster.nodes)),
            () -> isolate(any(cluster.nodes)),
            cluster.log::elect,
            this::splitCatalog,
            () -> cluster.network.faultRate(random.nextBoolean() ? 0 : random.nextDouble(0.05)),
            () ->
                any(cluster.withRole(node -> !node.role().equals(Node.CATALOG)))
                    .setClockError(anyClockError()),
            random.nextInt(4) > 0 ? stepping(List.of(any(members))) : stepping(members),
            () -> cluster.rivalSupervisors = random.nextInt(4) > 0,
            () -> fill(any(engines())),
            this::crashAtAMessage,
            this::loseColdStore,
            cluster.cold.disk::powerLoss,
            () -> victims().forEach(it -> destroy(it, it.disk::wipe)),
            () -> victimsPast.forEach((it, past) -> destroy(it, () -> it.disk.rollBack(past))),
            this::rememberVictims,
            () -> victims().forEach(it -> IntStream.range(0, 5).forEach(_ -> it.disk.flipBit())))
        .filter(_ -> random.nextInt(3) > 0)
        .forEach(kinds::add);
    if (cluster.zones > 0) {
      kinds.add(this::loseZone);
      kinds.add(() -> cutOffZone(any(cluster.nodes).member.zone()));
    }
    RetryingTask.repeat(clock, "keeping nodes running", Duration.ofMillis(200), this::revive);
  }

  void injectFor(Duration span) {
    active = true;
    Deadline end = clock.deadline(span);
    int meanGapMillis = random.nextInt(200, 1500);
    while (!end.hasPassed()) {
      clock.sleep(Duration.ofMillis(random.nextInt(2 * meanGapMillis)));
      if (!kinds.isEmpty()) {
        any(kinds).run();
      }
    }
  }

  void heal() {
    active = false;
    cluster.rivalSupervisors = false;
    cluster.network.heal();
    cluster.cold.away = false;
    cluster.network.faultRate(0);
    cluster.network.tap((_, _, _, _) -> {});
    for (SimNode node : cluster.nodes) {
      node.disk.capacity(Long.MAX_VALUE);
      node.disk.failNextSync(null);
      node.disk.crashAt(Long.MAX_VALUE / 2, SimDisk.Crash.PROCESS);
      resume(node);
      node.setClockError(Duration.ZERO);
    }
    members.forEach(member -> cluster.log.cutOff(member, false));
  }

  /** The worst moment to lose power is just after a client was told that its write is safe. */
  void afterAcknowledgement() {
    if (active && random.nextInt(60) == 0) {
      cutPower();
      if (cluster.zones > 0) {
        loseZone();
      }
    }
  }

  private List<SimNode> engines() {
    return cluster.withRole(Node::isEngine);
  }

  private void cutPower() {
    engines().forEach(node -> node.crash(SimDisk.Crash.POWER_LOSS));
  }

  /** Steps some members' clocks together, as if they shared a machine or a time server. */
  private Runnable stepping(List<String> names) {
    return () -> {
      if (names.size() > 1) {
        cluster.referee.excuseStamps();
      }
      Duration error = anyClockError();
      cluster.withRole(it -> names.contains(it.name())).forEach(it -> it.setClockError(error));
    };
  }

  private Duration anyClockError() {
    return Duration.ofSeconds(random.nextInt(3) == 0 ? 0 : random.nextInt(-3600, 3600));
  }

  private List<SimNode> victims() {
    return cluster.zones == 0
        ? List.of(victim)
        : cluster.withRole(it -> it.isEngine() && it.zone().equals(victim.member.zone()));
  }

  private void rememberVictims() {
    victims().forEach(it -> victimsPast.put(it, it.disk.image()));
  }

  private void destroy(SimNode node, Runnable damage) {
    harmedDisks = true;
    node.process.kill();
    damage.run();
  }

  /** The log of the simulation keeps a member's entries, so only the engines' disks go. */
  private void loseZone() {
    victims().forEach(it -> destroy(it, it.disk::wipe));
    cluster
        .withRole(it -> it.zone().equals(victim.member.zone()))
        .forEach(it -> it.crash(SimDisk.Crash.POWER_LOSS));
  }

  private void cutOffZone(String zone) {
    for (SimNode inside : cluster.withRole(it -> it.zone().equals(zone))) {
      for (SimNode outside : cluster.withRole(it -> !it.zone().equals(zone))) {
        cluster.network.cut(inside.name(), outside.name());
        cluster.network.cut(outside.name(), inside.name());
      }
      if (members.contains(inside.name())) {
        cluster.log.cutOff(inside.name(), true);
        later(() -> cluster.log.cutOff(inside.name(), false));
      }
    }
    later(cluster.network::heal);
  }

  /** Kills the sender or the receiver of one of the next messages of a write, as it arrives. */
  private void crashAtAMessage() {
    String step =
        any(
            List.of(
                "stage",
                "seal",
                "stage-and-seal",
                "fetch",
                "catalog.submit",
                "open-scan",
                "next-page"));
    AtomicInteger left = new AtomicInteger(random.nextInt(1, 6));
    cluster.network.tap(
        (from, to, method, _) -> {
          if (method.name().equals(step) && left.decrementAndGet() == 0) {
            String name = random.nextBoolean() ? from : to;
            cluster.nodes.stream()
                .filter(node -> node.name().equals(name))
                .forEach(node -> node.crash(anyCrash()));
          }
        });
  }

  private void pause(SimNode node) {
    node.paused = true;
    node.process.pause();
    later(() -> resume(node));
  }

  private void resume(SimNode node) {
    node.paused = false;
    node.process.resume();
  }

  private void isolate(SimNode node) {
    boolean outward = random.nextInt(3) > 0;
    boolean inward = !outward || random.nextBoolean();
    for (SimNode other : cluster.nodes) {
      boolean cut = other != node && random.nextInt(5) > 0;
      if (cut && outward) {
        cluster.network.cut(node.name(), other.name());
      }
      if (cut && inward) {
        cluster.network.cut(other.name(), node.name());
      }
    }
    later(cluster.network::heal);
  }

  /**
   * Cuts a member off from the others, mostly the leader. One gateway loses that member, and so
   * moves on, while the other keeps hearing from it and may hear from nobody else.
   */
  private void splitCatalog() {
    String leader = cluster.log.leader();
    String stranded = leader != null && random.nextInt(3) > 0 ? leader : any(members);
    cluster.log.cutOff(stranded, true);
    later(() -> cluster.log.cutOff(stranded, false));
    List<SimNode> gateways = cluster.withRole(node -> node.role().equals(Node.GATEWAY));
    cluster.network.cut(gateways.getFirst().name(), stranded);
    for (String member : members) {
      if (!member.equals(stranded) && random.nextBoolean()) {
        cluster.network.cut(gateways.getLast().name(), member);
      }
    }
    later(cluster.network::heal);
  }

  private void fill(SimNode node) {
    harmedDisks = true;
    node.disk.capacity(node.disk.usedBytes() + random.nextInt(5000));
    later(() -> node.disk.capacity(Long.MAX_VALUE));
  }

  private void loseColdStore() {
    cluster.cold.away = true;
    later(() -> cluster.cold.away = false);
  }

  private void revive() {
    cluster.log.tick();
    for (SimNode node : cluster.nodes) {
      if (!node.isAlive() && restarting.add(node)) {
        clock.after(
            active ? outage() : Duration.ZERO,
            () -> {
              restarting.remove(node);
              node.disk.crash(SimDisk.Crash.PROCESS);
              cluster.start(node);
            });
      }
    }
  }

  private void later(Runnable undo) {
    clock.after(outage(), undo);
  }

  /** Mostly brief, and now and then long enough for the node to be given up on. */
  private Duration outage() {
    return Duration.ofMillis(random.nextInt(random.nextInt(4) == 0 ? 9000 : 800));
  }

  private SimDisk.Crash anyCrash() {
    return any(List.of(SimDisk.Crash.values()));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
