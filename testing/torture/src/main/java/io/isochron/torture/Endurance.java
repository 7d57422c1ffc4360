package io.isochron.torture;

import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Patience;
import io.isochron.torture.clients.Traffic;
import io.isochron.torture.faults.Rig;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The cases in which a trouble lasts, and the cluster has to carry on while it does. */
final class Endurance {
  private static final long SLOW_ROWS_A_SECOND = 1000;
  private static final Duration LOOK_INTERVAL = Duration.ofSeconds(5);
  private static final Map<String, Integer> MINIMUMS =
      Map.of("writes committed", 50, "reads of the latest delta", 100);

  private Endurance() {}

  /** Writes may be held up or refused. No node may stop, and all must catch up afterwards. */
  static void overload(Run run) throws IOException, SQLException {
    Rig rig = run.start(run.options.nodes, false);
    List<String> engines = rig.engineNodes();
    String away = engines.get(run.random.nextInt(engines.size()));
    List<String> slow = Rig.except(engines, List.of(away));
    run.check(
        rig.settings(),
        rig.patience(),
        MINIMUMS,
        (trial, _) -> {
          rig.restartCapped(slow, SLOW_ROWS_A_SECOND);
          rig.kill(away);
          long end = System.nanoTime() + Duration.ofSeconds(run.options.seconds).toNanos();
          try (var _ = Traffic.flood(trial, run.random)) {
            long enough = trial.newest() + 100;
            rig.patience().until("writes commit", () -> trial.newest() >= enough);
            do {
              Patience.sleep(LOOK_INTERVAL);
              rig.requireNoneStopped();
              run.note("the newest delta seen is " + trial.newest());
            } while (System.nanoTime() - end < 0);
          }
          List<String> behind =
              rig.ask("SELECT DISTINCT node FROM sys.shards WHERE state = 'lagging'");
          Broken.unless(behind.containsAll(slow), "only " + behind + " had fallen behind");
          rig.start(away);
          rig.restartCapped(slow, 0);
        });
  }

  /** The gateways and an engine node cannot reach the leader, but do reach the other members. */
  static void cutLink(Run run) throws IOException, SQLException {
    Rig rig = run.start(run.options.nodes, true);
    run.check(
        rig.settings(),
        rig.patience(),
        MINIMUMS,
        (trial, auditor) -> {
          try (var _ = Traffic.all(trial, run.random)) {
            String leader = rig.leader();
            rig.nodes(Rig.GATEWAY).forEach(gateway -> rig.cutLink(leader, gateway));
            rig.cutLink(leader, rig.engineNodes().getFirst());
            Patience.sleep(LOOK_INTERVAL);
            long enough = trial.newest() + 50;
            rig.patience().until("writes commit past the cuts", () -> trial.newest() >= enough);
            auditor.awaitCurrent();
            rig.mend();
          }
        });
  }
}
