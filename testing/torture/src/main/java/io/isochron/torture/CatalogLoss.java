package io.isochron.torture;

import io.isochron.catalog.raft.Recovery;
import io.isochron.torture.clients.Auditor;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Traffic;
import io.isochron.torture.clients.Trial;
import io.isochron.torture.faults.Rig;
import io.isochron.torture.history.Event;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * One catalog member dies under the whole workload. Later every node loses power, the other members
 * lose their disks, and the catalog is recovered from the first.
 */
final class CatalogLoss {
  private static final int DELTAS_A_PHASE = 60;
  private static final Map<String, Integer> MINIMUMS =
      Map.of(
          "writes committed", 50,
          "reads of a named delta", 20,
          "writes lost by a recovery", 10,
          "refusals of skipped numbers", 10);

  private final Run run;
  private final Rig rig;

  private CatalogLoss(Run run) throws IOException {
    this.run = run;
    rig = run.start(run.options.nodes, false);
  }

  static void play(Run run) throws IOException, SQLException {
    CatalogLoss loss = new CatalogLoss(run);
    run.check(loss.rig.settings(), loss.rig.patience(), MINIMUMS, loss::strikeRepeatedly);
  }

  private void strikeRepeatedly(Trial trial, Auditor auditor) {
    long end = System.nanoTime() + Duration.ofSeconds(run.options.seconds).toNanos();
    do {
      strike(trial, auditor);
    } while (System.nanoTime() - end < 0);
    try (var _ = Traffic.all(trial, run.random)) {
      awaitCommits(trial);
    }
  }

  private void strike(Trial trial, Auditor auditor) {
    List<String> members = rig.nodes(Rig.CATALOG);
    String survivor = members.get(run.random.nextInt(members.size()));
    long since;
    long certain;
    try (var _ = Traffic.all(trial, run.random)) {
      awaitCommits(trial);
      // A member that starts copies the leader's log, so it has all that had committed by then.
      since = run.history.now();
      certain = trial.newest();
      rig.kill(survivor);
      rig.start(survivor);
      rig.awaitServing(survivor);
      rig.kill(survivor);
      awaitCommits(trial);
      rig.killAll();
    }
    long lastSeen = trial.newest();
    Rig.except(members, List.of(survivor)).forEach(rig::wipe);

    Recovery plan = rig.recover();
    Broken.unless(plan.lastDelta() >= certain, "the recovery lost delta " + certain);
    Broken.unless(!plan.seenLater().isEmpty(), "the plan did not warn: " + plan.describe());
    long next = Long.parseLong(rig.ask("SELECT read_delta()").getFirst());
    trial.recovered(
        new Event.Recovery(
            since, run.history.now(), plan.confirmedDelta(), plan.lastDelta(), next));
    auditor.awaitHealed();
    auditor.examine(plan.confirmedDelta());
    for (long lost = lastSeen; lost > Math.max(plan.confirmedDelta(), lastSeen - 10); lost--) {
      auditor.examine(lost);
    }
  }

  private void awaitCommits(Trial trial) {
    long enough = trial.newest() + DELTAS_A_PHASE;
    rig.patience().until("writes commit", () -> trial.newest() >= enough);
  }
}
