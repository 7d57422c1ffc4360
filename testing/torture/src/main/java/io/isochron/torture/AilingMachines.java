package io.isochron.torture;

import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.client.Sql;
import io.isochron.config.NodeConfig;
import io.isochron.torture.clients.Auditor;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Patience;
import io.isochron.torture.clients.Traffic;
import io.isochron.torture.clients.Trial;
import io.isochron.torture.faults.Ailments;
import io.isochron.torture.faults.PowerSupply;
import io.isochron.torture.faults.Rig;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Three machines have several nodes each, under the whole workload. One is silent, flaps, crawls,
 * loses packets or has a slow disk, and its shards must move to the others while that lasts.
 */
final class AilingMachines {
  private static final int MACHINES = 3;
  private static final int MANY_TABLES = 400;
  private static final Map<String, Integer> MINIMUMS =
      Map.of("writes committed", 50, "reads of the latest delta", 100);

  private final Run run;
  private final Rig rig;

  private AilingMachines(Run run) throws IOException {
    this.run = run;
    Map<String, Integer> nodes = new HashMap<>();
    Trial.ENGINES.forEach(engine -> nodes.put(engine, 2));
    nodes.putAll(run.options.nodes);
    rig = run.layOut(nodes, true, AilingMachines::onItsMachine);
  }

  /** The nodes of a role go round the machines, and each engine begins on another. */
  private static int machineOf(String node) {
    int dash = node.lastIndexOf('-');
    int number = Integer.parseInt(node.substring(dash + 1));
    return (number + Trial.ENGINES.indexOf(node.substring(0, dash)) + 1) % MACHINES;
  }

  private static NodeConfig onItsMachine(NodeConfig node) {
    return new NodeConfig(
        node.name(),
        node.role(),
        "machine-" + machineOf(node.name()),
        node.zone(),
        node.rpc(),
        node.sql(),
        node.http(),
        node.applyRowsPerSecond(),
        node.memoryMb(),
        node.sparedCores(),
        node.spare());
  }

  /** The leader's machine falls silent, and then a gateway that holds a table. */
  static void lose(Run run) throws IOException, SQLException {
    AilingMachines cluster = new AilingMachines(run);
    cluster.play(List.of(cluster::loseTheLeaders, cluster::strandAWrite));
  }

  /** The same under large loads, so that large copies are built in a hurry. */
  static void loseWhileLoading(Run run) throws IOException, SQLException {
    AilingMachines cluster = new AilingMachines(run);
    cluster.playWithFreight(
        freight -> {
          try (var _ = freight.keepLoading()) {
            cluster.loseTheLeaders();
          }
        });
  }

  static void narrowLink(Run run) throws IOException, SQLException {
    AilingMachines cluster = new AilingMachines(run);
    cluster.playWithFreight(cluster::loadOverNarrowLink);
  }

  static void loseUnderManyTables(Run run) throws IOException, SQLException {
    AilingMachines cluster = new AilingMachines(run);
    cluster.rig.up();
    cluster.createManyTables();
    cluster.check(List.of(cluster::loseTheLeaders));
    cluster.checkManyTables();
  }

  static void flap(Run run) throws IOException, SQLException {
    AilingMachines cluster = new AilingMachines(run);
    cluster.play(
        List.of(
            () ->
                cluster.untilEmptied(
                    "flaps", it -> Ailments.stutter(cluster.rig, it, 7000, 1500))));
  }

  static void crawl(Run run) throws IOException, SQLException {
    AilingMachines cluster = new AilingMachines(run);
    cluster.play(
        List.of(
            cluster::slowAllEngines,
            () ->
                cluster.untilEmptied(
                    "runs a tenth of the time",
                    it -> Ailments.stutter(cluster.rig, it, 900, 100))));
  }

  static void losePackets(Run run) throws IOException, SQLException {
    AilingMachines cluster = new AilingMachines(run);
    cluster.play(
        List.of(
            () ->
                cluster.untilEmptied(
                    "loses half its packets", it -> Ailments.loseHalfThePackets(cluster.rig, it))));
  }

  /**
   * Whether its shards move depends on how much it must write, so only the promises are checked.
   */
  static void slowDisks(Run run) throws IOException, SQLException {
    AilingMachines cluster = new AilingMachines(run);
    try (PowerSupply disks = new PowerSupply(cluster.rig)) {
      disks.mountDisks();
      cluster.play(
          List.of(
              () -> {
                try (var _ = Ailments.slowDisks(cluster.rig, cluster.anyMachine())) {
                  for (int i = 0; i < 20; i++) {
                    cluster.rig.run("UPSERT INTO probe VALUES (%d)".formatted(i));
                    Patience.sleep(Duration.ofSeconds(1));
                  }
                }
              }));
    }
  }

  private void play(List<Runnable> faults) throws SQLException {
    rig.up();
    check(faults);
  }

  /** Its table has few shards, so that they are large. */
  private void playWithFreight(Consumer<Freight> fault) throws SQLException {
    rig.up();
    try (Freight freight = new Freight(run, rig.settings(), run.options.rows() / 20)) {
      rig.run("ALTER TABLE %s SET (shards = 2)".formatted(ShipmentsTable.NAME));
      freight.load();
      freight.load();
      freight.awaitApplied();
      check(List.of(() -> fault.accept(freight)));
      freight.verify();
    }
  }

  private void loadOverNarrowLink(Freight freight) {
    try (var _ = Ailments.narrowLink(rig, anyMachine(), 4_000_000)) {
      for (int load = 0; load < 3; load++) {
        long began = System.nanoTime();
        freight.load();
        note("a load is saved", began);
      }
    } catch (SQLException e) {
      throw new Broken("a load failed: " + Sql.describe(e), e);
    }
  }

  private void createManyTables() {
    rig.run(
        IntStream.range(0, MANY_TABLES)
            .mapToObj(
                number ->
                    """
                    CREATE TABLE many_%1$d (k INT PRIMARY KEY) WITH (shards = 4);
                    INSERT INTO many_%1$d SELECT generate_series(1, 20);
                    """
                        .formatted(number))
            .collect(Collectors.joining()));
  }

  private void checkManyTables() throws SQLException {
    try (Connection connection = rig.settings().connect(0)) {
      for (String engine : Trial.ENGINES) {
        Sql.run(connection, "SET engine = " + Sql.literal(engine));
        for (int number = 0; number < MANY_TABLES; number++) {
          List<String> sum = Sql.column(connection, "SELECT sum(k) FROM many_" + number);
          Broken.unless(
              sum.equals(List.of("210")),
              "many_%d sums to %s in %s".formatted(number, sum, engine));
        }
      }
    }
  }

  private void check(List<Runnable> faults) throws SQLException {
    run.check(
        rig.settings(),
        rig.patience(),
        MINIMUMS,
        (trial, auditor) -> strikeRepeatedly(faults, trial, auditor));
  }

  private void strikeRepeatedly(List<Runnable> faults, Trial trial, Auditor auditor) {
    rig.run("CREATE TABLE IF NOT EXISTS probe (k INT PRIMARY KEY)");
    long end = System.nanoTime() + Duration.ofSeconds(run.options.seconds).toNanos();
    try (var _ = Traffic.all(trial, run.random)) {
      for (int turn = 0; turn < faults.size() || System.nanoTime() - end < 0; turn++) {
        long enough = trial.newest() + 20;
        rig.patience().until("writes commit", () -> trial.newest() >= enough);
        faults.get(turn % faults.size()).run();
        rig.mend();
        auditor.awaitHealed();
      }
    }
  }

  private List<String> machine(int number) {
    return rig.nodes().stream().filter(node -> machineOf(node) == number).toList();
  }

  /** Not that of the first gateway, through which the test looks. */
  private List<String> anyMachine() {
    int first = machineOf(rig.nodes(Rig.GATEWAY).getFirst());
    return machine((first + run.random.nextInt(1, MACHINES)) % MACHINES);
  }

  private void loseTheLeaders() {
    List<String> machine = machine(machineOf(rig.leader()));
    rig.pauseTogether(machine);
    long lostAt = System.nanoTime();
    rig.run("UPSERT INTO probe SELECT generate_series(1, 1000)");
    note("writes are back", lostAt);
    rig.ask("SELECT await_applied(read_delta())");
    note("a delta is in every engine", lostAt);
    awaitEmptied(machine, lostAt);
  }

  private void strandAWrite() {
    try (Connection connection = rig.settings().connect(1)) {
      connection.setAutoCommit(false);
      Sql.run(connection, "UPSERT INTO probe VALUES (-1)");
      rig.pause(rig.nodes(Rig.GATEWAY).get(1));
      long lostAt = System.nanoTime();
      rig.run("UPSERT INTO probe VALUES (0)");
      note("its table is free", lostAt);
      rig.mend();
      Broken.unless(!commits(connection), "a write committed after it had lost its table");
    } catch (SQLException e) {
      throw new Broken("a write failed before any fault: " + Sql.describe(e), e);
    }
    Broken.unless(rig.ask("SELECT k FROM probe WHERE k < 0").isEmpty(), "a lost write is seen");
  }

  private boolean commits(Connection connection) {
    try {
      connection.commit();
      return true;
    } catch (SQLException e) {
      run.note("its commit gets " + Sql.describe(e));
      return false;
    }
  }

  /** An overloaded cluster must not add healing to its load. */
  private void slowAllEngines() {
    String layout = "SELECT node || ' ' || count(*) FROM sys.shards GROUP BY node ORDER BY node";
    List<String> before = rig.ask(layout);
    List<Ailments.Ailment> ailments = new ArrayList<>();
    try {
      for (int number = 0; number < MACHINES; number++) {
        List<String> engines =
            machine(number).stream().filter(rig.engineNodes()::contains).toList();
        ailments.add(Ailments.stutter(rig, engines, 900, 100));
        Patience.sleep(Duration.ofMillis(300));
      }
      Patience.sleep(Duration.ofSeconds(40));
    } finally {
      ailments.forEach(Ailments.Ailment::close);
    }
    List<String> after = rig.ask(layout);
    Broken.unless(after.equals(before), "copies have moved from %s to %s".formatted(before, after));
  }

  private void untilEmptied(String what, Function<List<String>, Ailments.Ailment> afflict) {
    List<String> machine = anyMachine();
    run.note(machine + " " + what);
    long began = System.nanoTime();
    try (var _ = afflict.apply(machine)) {
      awaitEmptied(machine, began);
    }
  }

  private void awaitEmptied(List<String> machine, long since) {
    rig.patience()
        .until(
            machine + " hold no copy",
            () ->
                rig.ask("SELECT DISTINCT node FROM sys.shards").stream()
                    .noneMatch(machine::contains));
    note("its shards have moved", since);
  }

  private void note(String what, long since) {
    run.note("%s after %.1f s".formatted(what, (System.nanoTime() - since) / 1e9));
  }
}
