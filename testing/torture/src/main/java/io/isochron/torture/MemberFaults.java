package io.isochron.torture;

import static io.isochron.torture.faults.Rig.CATALOG;
import static io.isochron.torture.faults.Rig.except;

import io.isochron.torture.clients.Auditor;
import io.isochron.torture.clients.Patience;
import io.isochron.torture.clients.Traffic;
import io.isochron.torture.clients.Trial;
import io.isochron.torture.faults.MemberHarm;
import io.isochron.torture.faults.Rig;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Faults of the catalog's members that it must get over unaided, under the whole workload. The
 * times are printed, and not judged.
 */
final class MemberFaults {
  private static final Map<String, Integer> MINIMUMS =
      Map.of("writes committed", 50, "reads of the latest delta", 100);

  /** Lets a leader's followers forget how slow the last start was. */
  private static final Duration CALM = Duration.ofSeconds(12);

  private static final Duration OUTAGE = Duration.ofSeconds(3);

  /** One round of a case. */
  interface Script {
    void play(MemberFaults faults) throws SQLException;
  }

  private final Run run;
  private final Rig rig;
  private final MemberHarm harm;
  private final Trial trial;
  private final List<String> members;

  private MemberFaults(Run run, Rig rig, Trial trial) {
    this.run = run;
    this.rig = rig;
    this.trial = trial;
    harm = new MemberHarm(rig);
    members = rig.nodes(CATALOG);
  }

  static void play(Run run, Script script) throws IOException, SQLException {
    Rig rig = run.start(run.options.nodes, false);
    run.check(
        rig.settings(),
        rig.patience(),
        MINIMUMS,
        (trial, auditor) -> new MemberFaults(run, rig, trial).repeat(script, auditor));
  }

  private void repeat(Script script, Auditor auditor) throws SQLException {
    rig.run("CREATE TABLE IF NOT EXISTS probe (k INT PRIMARY KEY)");
    long end = System.nanoTime() + Duration.ofSeconds(run.options.seconds).toNanos();
    try (var _ = Traffic.all(trial, run.random)) {
      do {
        awaitCommits();
        script.play(this);
        rig.mend();
        auditor.awaitHealed();
      } while (System.nanoTime() - end < 0);
    }
  }

  /**
   * One member stays dead while the others restart in turn, also after a reboot or on an old disk.
   */
  void deathAndRestart() {
    String dead = pick(members);
    rig.kill(dead);
    for (int turn = 0; turn < 3; turn++) {
      awaitCommits();
      String other = pick(except(members, List.of(dead)));
      if (turn % 2 == 0) {
        rig.kill(other);
      } else {
        rig.stop(other);
        harm.eraseMemory(other);
      }
      comeBack(other);
    }
    String leader = rig.leader();
    String follower = pick(except(members, List.of(dead, leader)));
    harm.rollBack(follower, this::awaitCommits);
    comeBack(follower);
  }

  /** One member stays dead until it has lost its vote. Then each of the others loses everything. */
  void longAbsence() {
    String dead = pick(members);
    rig.kill(dead);
    Patience.sleep(Duration.ofMinutes(1));
    awaitVoters(members.size() - 1);
    for (String other : except(members, List.of(dead))) {
      awaitCommits();
      rig.wipe(other);
      harm.eraseMemory(other);
      comeBack(other);
    }
    long began = System.nanoTime();
    rig.start(dead);
    awaitVoters(members.size());
    note(dead + " votes again", began);
    rig.kill(pick(except(members, List.of(dead))));
    awaitCommits();
  }

  private void awaitVoters(int count) {
    rig.patience()
        .until(
            count + " members vote",
            () -> rig.ask("SELECT name FROM sys.nodes WHERE votes").size() == count);
    awaitCommits();
  }

  private void comeBack(String member) {
    long began = System.nanoTime();
    rig.start(member);
    rig.run("UPSERT INTO probe VALUES (1)");
    note("writes are back", began);
  }

  /** The leader is killed, and the next one freezes. */
  void lostLeader() throws SQLException {
    try (var reads = new LongestWait(rig, "SELECT k FROM probe WHERE k = 1");
        var commits = new LongestWait(rig, "UPSERT INTO probe VALUES (1)")) {
      for (Consumer<String> fault : List.<Consumer<String>>of(rig::kill, rig::pause)) {
        Patience.sleep(CALM);
        String leader = rig.leader();
        var _ = reads.seconds() + commits.seconds();
        fault.accept(leader);
        Patience.sleep(OUTAGE);
        awaitCommits();
        run.note(
            "the longest read took %.2f s, and the longest commit %.2f s"
                .formatted(reads.seconds(), commits.seconds()));
        rig.mend();
        rig.awaitServing(leader);
      }
    }
  }

  /** The leader runs a third of the time, in long spells and then in short; then all members do. */
  void slowLeader() {
    for (Duration spell : List.of(Duration.ofMillis(100), Duration.ofMillis(15))) {
      Patience.sleep(CALM);
      String leader = rig.leader();
      try (var _ = harm.stutter(leader, spell)) {
        long began = System.nanoTime();
        rig.patience().until("another member leads", () -> !rig.leader().equals(leader));
        note("another member leads", began);
        awaitCommits();
      }
    }
    List<MemberHarm.Stutter> all =
        members.stream().map(member -> harm.stutter(member, Duration.ofMillis(40))).toList();
    try {
      int changes = 0;
      String leader = rig.leader();
      long end = System.nanoTime() + 2 * CALM.toNanos();
      for (; System.nanoTime() - end < 0; Patience.sleep(Duration.ofMillis(200))) {
        String now = rig.leader();
        changes += now.equals(leader) ? 0 : 1;
        leader = now;
      }
      run.note("with every member slow, the lead changed hands %d times".formatted(changes));
      awaitCommits();
    } finally {
      all.forEach(MemberHarm.Stutter::close);
    }
  }

  private String pick(List<String> from) {
    return from.get(run.random.nextInt(from.size()));
  }

  private void awaitCommits() {
    long enough = trial.newest() + 20;
    rig.patience().until("writes commit", () -> trial.newest() >= enough);
  }

  private void note(String what, long since) {
    run.note("%s after %.1f s".formatted(what, (System.nanoTime() - since) / 1e9));
  }
}
