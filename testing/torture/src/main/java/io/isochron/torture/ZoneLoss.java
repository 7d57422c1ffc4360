package io.isochron.torture;

import io.isochron.config.NodeConfig;
import io.isochron.torture.clients.Auditor;
import io.isochron.torture.clients.Patience;
import io.isochron.torture.clients.Traffic;
import io.isochron.torture.clients.Trial;
import io.isochron.torture.faults.Fault;
import io.isochron.torture.faults.Nemesis;
import io.isochron.torture.faults.Rig;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One zone of three falls silent under the whole workload, and loses its disks. The others must go
 * on, and make every engine whole, before it comes back empty.
 */
final class ZoneLoss {
  private static final int ZONES = 3;
  private static final Map<String, Integer> MINIMUMS =
      Map.of("writes committed", 50, "reads of the latest delta", 100);

  private final Run run;
  private final Rig rig;

  private ZoneLoss(Run run) throws IOException {
    this.run = run;
    Map<String, Integer> nodes = new HashMap<>();
    Trial.ENGINES.forEach(engine -> nodes.put(engine, 2));
    nodes.putAll(run.options.nodes);
    rig = run.start(nodes, true, ZoneLoss::inItsZone);
  }

  /** The nodes of a role go round the zones, and each engine begins in another. */
  private static NodeConfig inItsZone(NodeConfig node) {
    int number = Integer.parseInt(node.name().substring(node.role().length() + 1));
    return node.inZone("z" + (number + Trial.ENGINES.indexOf(node.role()) + 1) % ZONES);
  }

  static void play(Run run) throws IOException, SQLException {
    ZoneLoss loss = new ZoneLoss(run);
    run.check(loss.rig.settings(), loss.rig.patience(), MINIMUMS, loss::strikeRepeatedly);
  }

  private void strikeRepeatedly(Trial trial, Auditor auditor) {
    rig.run("CREATE TABLE IF NOT EXISTS probe (k INT PRIMARY KEY)");
    Nemesis nemesis = new Nemesis(rig, trial, auditor, run.random.split());
    long end = System.nanoTime() + Duration.ofSeconds(run.options.seconds).toNanos();
    try (var _ = Traffic.all(trial, run.random)) {
      loseForGood(rig.zoneOf(rig.leader()), trial, auditor);
      while (System.nanoTime() - end < 0) {
        List<String> zone = rig.zoneOf(rig.nodes().get(run.random.nextInt(rig.nodes().size())));
        switch (run.random.nextInt(3)) {
          case 0 -> loseForGood(zone, trial, auditor);
          case 1 -> returnWhileHealing(zone, auditor);
          default -> nemesis.run(List.of(anyFault()), Duration.ZERO);
        }
      }
    }
  }

  private Fault anyFault() {
    List<Fault> kinds = new ArrayList<>(List.of(Fault.values()));
    // A node that is added would have no zone.
    kinds.removeAll(List.of(Fault.REPLACE_ENGINE, Fault.REPLACE_CATALOG));
    return kinds.get(run.random.nextInt(kinds.size()));
  }

  private void loseForGood(List<String> zone, Trial trial, Auditor auditor) {
    long enough = trial.newest() + 20;
    rig.patience().until("writes commit", () -> trial.newest() >= enough);
    rig.patience()
        .until(
            "the cluster says that it could lose any zone, and heal",
            () -> rig.ask("SELECT name FROM sys.failure_domains WHERE NOT could_heal").isEmpty());

    rig.pauseTogether(zone);
    long lostAt = System.nanoTime();
    rig.run("UPSERT INTO probe VALUES (1)");
    note("writes are back", lostAt);
    zone.forEach(rig::wipe);

    rig.ask("SELECT await_applied(read_delta())");
    note("the last delta is in every engine", lostAt);
    rig.patience()
        .until(
            "no copy is left on " + zone,
            () ->
                rig.ask("SELECT DISTINCT node FROM sys.shards").stream().noneMatch(zone::contains));
    note("every engine is whole", lostAt);
    auditor.examineEngines();

    rig.mend();
    auditor.awaitHealed();
  }

  private void returnWhileHealing(List<String> zone, Auditor auditor) {
    rig.pauseTogether(zone);
    Patience.sleep(Duration.ofMillis(run.random.nextInt(9000, 15_000)));
    if (run.random.nextBoolean()) {
      zone.forEach(rig::kill);
    }
    rig.mend();
    auditor.awaitHealed();
  }

  private void note(String what, long since) {
    run.note("%s after %.1f s".formatted(what, (System.nanoTime() - since) / 1e9));
  }
}
