package io.isochron.torture;

import static io.isochron.torture.faults.Rig.CATALOG;
import static io.isochron.torture.faults.Rig.except;

import io.isochron.config.ClusterConfig;
import io.isochron.torture.clients.Auditor;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Traffic;
import io.isochron.torture.clients.Trial;
import io.isochron.torture.faults.PowerSupply;
import io.isochron.torture.faults.Rig;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Power cuts that lose unsynced writes, under the whole workload and with five catalog members. The
 * cluster must serve again with a member away, and with another on an old disk.
 */
final class PowerCuts {
  private static final Map<String, Integer> MINIMUMS =
      Map.of("writes committed", 50, "reads of the latest delta", 100);

  private final Run run;
  private final Rig rig;
  private final PowerSupply power;
  private final Trial trial;

  private PowerCuts(Run run, Rig rig, PowerSupply power, Trial trial) {
    this.run = run;
    this.rig = rig;
    this.power = power;
    this.trial = trial;
  }

  static void play(Run run) throws IOException, SQLException {
    Map<String, Integer> nodes = new HashMap<>(Map.of(CATALOG, 5));
    nodes.putAll(run.options.nodes);
    Rig rig = run.layOut(nodes, true, node -> node);
    try (PowerSupply power = new PowerSupply(rig)) {
      power.mountDisks();
      rig.up();
      run.check(
          rig.settings(),
          rig.patience(),
          MINIMUMS,
          (trial, auditor) -> new PowerCuts(run, rig, power, trial).strikeRepeatedly(auditor));
      Broken.unless(power.hasLostWrites(), "no power cut lost a write");
    }
  }

  private void strikeRepeatedly(Auditor auditor) {
    List<Runnable> faults =
        List.of(
            this::cutAllAndLoseAMember,
            this::cutTwoBesideAPausedLeader,
            this::cutTheLeaderBesideADeadMember,
            this::cutSome);
    rig.run("CREATE TABLE IF NOT EXISTS probe (k INT PRIMARY KEY)");
    long end = System.nanoTime() + Duration.ofSeconds(run.options.seconds).toNanos();
    try (var _ = Traffic.all(trial, run.random)) {
      awaitCommits();
      cutAllAndRollBackTwo();
      rig.mend();
      auditor.awaitHealed();
      power.forgetLostWrites();
      // The first of the faults starts every member anew.
      rig.reconfigure(ClusterConfig::startingWithMemberAbsent);
      int turn = 0;
      do {
        awaitCommits();
        faults.get(turn++ % faults.size()).run();
        rig.mend();
        auditor.awaitHealed();
      } while (System.nanoTime() - end < 0);
    }
  }

  /** By default a start waits for every member, and so outlives two old disks. */
  private void cutAllAndRollBackTwo() {
    String old = withSavedDisk(anyVoterBut());
    List<String> two = List.of(old, withSavedDisk(anyVoterBut(old)));
    power.cut(rig.nodes());
    two.forEach(power::rollBack);
    requireWritesOnceStarted("all", rig.nodes());
  }

  private void cutAllAndLoseAMember() {
    String absent = run.random.nextBoolean() ? rig.leader() : anyVoterBut();
    String old = withSavedDisk(anyVoterBut(absent));
    power.cut(rig.nodes());
    power.rollBack(old);
    requireWritesOnceStarted("all but " + absent, except(rig.nodes(), List.of(absent)));
  }

  /** The leader wakes still counting what the old disk has forgotten. */
  private void cutTwoBesideAPausedLeader() {
    String leader = rig.leader();
    String old = withSavedDisk(anyVoterBut(leader));
    List<String> two = List.of(old, anyVoterBut(leader, old));
    rig.pause(leader);
    power.cut(two);
    power.rollBack(old);
    requireWritesOnceStarted("two members beside a paused one", two);
  }

  private void cutTheLeaderBesideADeadMember() {
    String leader = rig.leader();
    power.cut(List.of(anyVoterBut(leader), leader));
    requireWritesOnceStarted("one member beside a dead one", List.of(leader));
  }

  private void cutSome() {
    power.cut(
        Stream.generate(() -> any(rig.nodes())).limit(rig.nodes().size()).distinct().toList());
  }

  private void requireWritesOnceStarted(String what, List<String> nodes) {
    long began = System.nanoTime();
    nodes.forEach(rig::start);
    rig.run("UPSERT INTO probe VALUES (1)");
    run.note(
        "writes are back %.1f s after the start of %s"
            .formatted((System.nanoTime() - began) / 1e9, what));
    awaitCommits();
  }

  private String withSavedDisk(String member) {
    power.save(member);
    awaitCommits();
    return member;
  }

  private void awaitCommits() {
    long enough = trial.newest() + 20;
    rig.patience().until("writes commit", () -> trial.newest() >= enough);
  }

  private String anyVoterBut(String... others) {
    return any(
        except(rig.ask("SELECT name FROM sys.nodes WHERE votes ORDER BY name"), List.of(others)));
  }

  private String any(List<String> nodes) {
    return nodes.get(run.random.nextInt(nodes.size()));
  }
}
