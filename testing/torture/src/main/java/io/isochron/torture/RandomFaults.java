package io.isochron.torture;

import io.isochron.client.ConnectionSettings;
import io.isochron.testkit.batching.Batcher;
import io.isochron.testkit.contention.Contest;
import io.isochron.testkit.feeding.Feeder;
import io.isochron.testkit.reshaping.Link;
import io.isochron.testkit.reshaping.Logbook;
import io.isochron.testkit.reshaping.Notary;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Connections;
import io.isochron.torture.clients.JdbcLink;
import io.isochron.torture.clients.LeasedCounter;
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
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The whole workload, under faults of our own or of someone else's. */
final class RandomFaults {
  /** How long a cluster elsewhere may be down at the start, or take to heal at the end. */
  private static final Duration OUTAGE = Duration.ofMinutes(5);

  private RandomFaults() {}

  static void here(Run run) throws IOException, SQLException {
    here(run, Traffic::inBothReadModes, Traffic.MINIMUMS);
  }

  static void migrations(Run run) throws IOException, SQLException {
    here(run, Traffic::migrations, Map.of("migrations", 4, "check reads", 4));
  }

  static void reshaping(Run run) throws IOException, SQLException {
    Rig rig = run.start(run.options.nodes, true);
    Logbook book = new Logbook();
    insist(run, rig, Logbook::prepare);
    strike(
        run,
        rig,
        (trial, random) -> {
          Traffic traffic = Traffic.reshaping(trial, random, book);
          rig.patience().until("tables have been reshaped", () -> book.commits() >= 20);
          return traffic;
        },
        Map.of());
    insist(run, rig, book::audit);
    run.note(book.commits() + " transactions gave the model's tables");
  }

  static void receipts(Run run) throws IOException, SQLException {
    Rig rig = run.start(run.options.nodes, true);
    List<Notary> notaries = new CopyOnWriteArrayList<>();
    strike(
        run,
        rig,
        (trial, random) -> {
          Traffic traffic = Traffic.sealing(trial, random, notaries);
          rig.patience()
              .until(
                  "tags have been sealed",
                  () -> notaries.stream().allMatch(it -> it.receipts() > 0));
          return traffic;
        },
        Map.of());
    notaries.forEach(notary -> insist(run, rig, notary::audit));
    run.note(notaries.stream().mapToInt(Notary::receipts).sum() + " receipts were verified");
  }

  static void safeLoads(Run run) throws IOException, SQLException {
    Rig rig = run.start(run.options.nodes, true);
    List<Feeder> clients = new ArrayList<>();
    strike(
        run,
        rig,
        (trial, random) -> {
          Traffic traffic = Traffic.feeds(trial, random, clients);
          rig.patience()
              .until(
                  "feeds have been saved",
                  () -> clients.stream().allMatch(it -> it.commits() >= 3));
          return traffic;
        },
        Map.of());
    clients.forEach(client -> insist(run, rig, client::auditEngines));
    run.note(
        clients.stream().mapToInt(Feeder::commits).sum()
            + " writes with late rows gave the model's rows");
  }

  static void batches(Run run) throws IOException, SQLException {
    Rig rig = run.start(run.options.nodes, true);
    List<Batcher> clients = new ArrayList<>();
    insist(run, rig, Batcher::prepare);
    strike(
        run,
        rig,
        (trial, random) -> {
          Traffic traffic = Traffic.batches(trial, random, clients);
          rig.patience()
              .until(
                  "batches have been saved",
                  () -> clients.stream().allMatch(it -> it.commits() >= 3));
          return traffic;
        },
        Map.of());
    clients.forEach(client -> insist(run, rig, client::audit));
    run.note(
        clients.stream().mapToInt(Batcher::commits).sum()
            + " transactions of batches gave the model's rows");
  }

  /** Beacons would serve the reads before any lease, so no nodes share memory. */
  static void leases(Run run) throws IOException, SQLException {
    Rig rig = run.layOut(run.options.nodes, true, UnaryOperator.identity());
    rig.shareNoMemory();
    rig.up();
    insist(run, rig, link -> link.run(LeasedCounter.definition()));
    LeasedCounter counter = new LeasedCounter();
    strike(
        run,
        rig,
        (trial, random) -> {
          Traffic traffic = Traffic.leases(trial, random, counter);
          rig.patience()
              .until("leases serve", () -> counter.readsUnderLease() > 0 && counter.value() > 1);
          return traffic;
        },
        Map.of());
    counter.audit();
    run.note(
        "no read missed any of %d commits, and %d were surely under a lease"
            .formatted(counter.value(), counter.readsUnderLease()));
  }

  static void contention(Run run) throws IOException, SQLException {
    Rig rig = run.start(run.options.nodes, true);
    Contest contest = new Contest();
    insist(run, rig, Contest::prepare);
    strike(
        run,
        rig,
        (trial, random) -> {
          Traffic traffic = Traffic.contention(trial, random, contest);
          rig.patience().until("changes have been saved", () -> contest.savedChanges() >= 200);
          return traffic;
        },
        Map.of());
    insist(run, rig, contest::audit);
    insist(
        run,
        rig,
        link -> Broken.unless(Contest.sharedEntries(link) > 0, "no commits shared an entry"));
    run.note(contest.savedChanges() + " competing changes lost no update and broke no constraint");
  }

  private static void insist(Run run, Rig rig, Consumer<Link> work) {
    Trial trial = new Trial(rig.settings(), run.history, run.options.tables);
    rig.patience()
        .until(
            "the cluster answers",
            () -> {
              try (Connections connections = new Connections(trial, Duration.ofSeconds(30))) {
                work.accept(new JdbcLink(connections, 0));
                return true;
              } catch (Link.Refused e) {
                throw new SQLException(e);
              }
            });
  }

  private static void here(
      Run run, BiFunction<Trial, SplittableRandom, Traffic> traffic, Map<String, Integer> minimums)
      throws IOException, SQLException {
    strike(run, run.start(run.options.nodes, true), traffic, minimums);
  }

  private static void strike(
      Run run,
      Rig rig,
      BiFunction<Trial, SplittableRandom, Traffic> traffic,
      Map<String, Integer> minimums)
      throws SQLException {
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
          try (var _ = Traffic.inBothReadModes(trial, run.random)) {
            for (int left = run.options.seconds; left > 0; left -= 5) {
              run.note("the newest delta seen is " + trial.newest());
              Patience.sleep(Duration.ofSeconds(Math.min(left, 5)));
            }
          }
          run.note("waiting for every node to be up and current");
        });
  }
}
