package io.isochron.torture;

import io.isochron.client.ConnectionSettings;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Patience;
import io.isochron.torture.clients.Traffic;
import io.isochron.torture.clients.Trial;
import io.isochron.torture.faults.Fault;
import io.isochron.torture.faults.Nemesis;
import io.isochron.torture.faults.Rig;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;

/** The whole workload, under faults of our own or of someone else's. */
final class RandomFaults {
  /** How long a cluster elsewhere may be down at the start, or take to heal at the end. */
  private static final Duration OUTAGE = Duration.ofMinutes(5);

  private RandomFaults() {}

  static void here(Run run) throws IOException, SQLException {
    here(run, Traffic::all, Traffic.MINIMUMS);
  }

  static void migrations(Run run) throws IOException, SQLException {
    here(run, Traffic::migrations, Map.of("migrations", 4, "check reads", 4));
  }

  private static void here(
      Run run, BiFunction<Trial, SplittableRandom, Traffic> traffic, Map<String, Integer> minimums)
      throws IOException, SQLException {
    Rig rig = run.start(run.options.nodes, true);
    List<Fault> kinds = run.options.faults.isEmpty() ? List.of(Fault.values()) : run.options.faults;
    Map<Fault, Integer> fired = new EnumMap<>(Fault.class);
    run.check(
        rig.settings(),
        rig.patience(),
        minimums,
        (trial, auditor) -> {
          Nemesis nemesis = new Nemesis(rig, trial, auditor, run.random.split());
          try (var _ = traffic.apply(trial, run.random)) {
            fired.putAll(nemesis.run(kinds, Duration.ofSeconds(run.options.seconds)));
          }
        });
    run.note("fired: " + fired);
    kinds.forEach(kind -> Broken.unless(fired.containsKey(kind), kind + " never fired"));
  }

  static void attached(Run run) throws SQLException {
    run.check(
        ConnectionSettings.of(System.getenv()),
        new Patience(OUTAGE, () -> {}),
        Traffic.MINIMUMS,
        (trial, _) -> {
          try (var _ = Traffic.all(trial, run.random)) {
            for (int left = run.options.seconds; left > 0; left -= 5) {
              run.note("the newest delta seen is " + trial.newest());
              Patience.sleep(Duration.ofSeconds(Math.min(left, 5)));
            }
          }
          run.note("waiting for every node to be up and current");
        });
  }
}
