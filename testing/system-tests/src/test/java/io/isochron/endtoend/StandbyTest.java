package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.isochron.backup.Backup;
import io.isochron.backup.BackupLocation;
import io.isochron.backup.IncrementalBackup;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.stream.StreamMethods;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.client.Operator;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StandbyTest extends OnTwoSites {
  private static final String ALL = "SELECT sys_from, * FROM early ORDER BY id";
  private static final String ID = "SELECT cluster_id FROM sys.replication";
  private static final String STATE = "SELECT state FROM sys.consumers WHERE tables IS NULL";

  /** The parts of a catalog's state that describe one site. Any other must reach a standby. */
  private static final Set<String> OF_ONE_SITE =
      Set.of(
          "index",
          "clusterId",
          "stampedAt",
          "nodes",
          "writes",
          "stages",
          "recoveries",
          "decidedAt",
          "coldClaims",
          "backlog",
          "audit",
          "lineage",
          "site",
          "sessions",
          "clocks",
          "lastFence");

  @Test
  @Order(1)
  void aStandbyHasEveryDeltaAndDefinition(@TempDir Path folder) throws Exception {
    first.run(
        "CREATE TABLE early (id INTEGER PRIMARY KEY, n INTEGER)",
        "INSERT INTO early SELECT g, g FROM generate_series(1, 1000) g",
        "CREATE USER ann PASSWORD 'a-long-password'");
    assertThat(follow(cluster, standby).succeeded()).endsWith("delta 2");
    try (Client copy = connect(standby)) {
      // First while the stages are there, and then from the engines once they are gone.
      changeEverything("live");
      awaitLevel(first, copy);
      link.cut();
      changeEverything("late");
      first.run("DROP TABLE late.doomed PURGE", "DROP TABLE live.doomed PURGE");
      await(copy, "trouble IS NOT NULL AND lag_seconds > 2");
      String meanwhile = first.rows("SELECT now()").getFirst();
      copy.run("SET max_wait = '100ms'");
      copy.refusal(
          "55000", "SELECT * FROM early FOR SYSTEM_TIME AS OF TIMESTAMPTZ '" + meanwhile + "'");
      String awaitLast = "SELECT await_applied(%d)".formatted(first.number("SELECT read_delta()"));
      copy.refusal("55000", awaitLast);
      copy.run("SET max_wait = '2min'");
      awaitNoStages("row-1");
      link.heal();
      copy.run(awaitLast);
      awaitLevel(first, copy);

      List<String> queries =
          new ArrayList<>(
              List.of(
                  "SELECT * FROM sys.deltas ORDER BY delta",
                  "SELECT sum(n) FROM early FOR SYSTEM_TIME AS OF TIMESTAMPTZ '" + meanwhile + "'",
                  "SELECT happened_at, latest_delta, user_name, login, client_addr, application_name, kind, object, detail FROM sys.events WHERE kind <> 'restore' ORDER BY event"));
      for (String schema : List.of("live", "late")) {
        queries.add(
            "SELECT sys_from, sys_to, * FROM %s.orders FOR SYSTEM_TIME ALL ORDER BY id, sys_from"
                .formatted(schema));
        queries.add("SELECT * FROM %s.moods ORDER BY 1".formatted(schema));
        queries.add("SELECT * FROM %s.renamed ORDER BY 1".formatted(schema));
      }
      for (String row :
          first.rows(
              "SELECT delta, tables FROM sys.deltas WHERE tables IN ('live.orders', 'late.orders', 'early')")) {
        String[] cells = row.split(",", -1);
        queries.add(
            "SELECT count(*), sum(id), sum(sys_from) FROM %s FOR SYSTEM_TIME AS OF DELTA %s"
                .formatted(cells[1], cells[0]));
      }
      for (String query : queries) {
        assertThat(copy.rowsOfEach(STANDBY_ENGINES, query))
            .as(query)
            .isNotEmpty()
            .isEqualTo(first.rows(query));
      }
    }
    assertSameDefinitions(
        stateOf(cluster, folder.resolve("one")), stateOf(standby, folder.resolve("other")));
  }

  private void changeEverything(String schema) throws SQLException {
    String script =
        """
        CREATE SCHEMA $; CREATE TYPE $.mood AS ENUM ('sad', 'glad');
        CREATE TABLE $.orders (id SERIAL PRIMARY KEY, n INTEGER CHECK (n >= 0), m $.mood);
        INSERT INTO $.orders (n, m) SELECT g, 'sad' FROM generate_series(1, 60000) g;
        UPDATE $.orders SET n = 0 WHERE id = 7; DELETE FROM $.orders WHERE id = 8; DELETE FROM $.orders WHERE id = -1;
        UPDATE $.orders SET m = 'glad' WHERE id = 7; DELETE FROM $.orders WHERE id > 3000;
        BEGIN; SET LOCAL label = '$'; UPSERT INTO $.orders SELECT g, 1, 'glad' FROM generate_series(2000, 4000) g;
        ALTER TABLE $.orders ADD COLUMN note TEXT DEFAULT 'old'; UPSERT INTO $.orders VALUES (2500, 2, NULL, 'new');
        SAVEPOINT s; UPSERT INTO early SELECT g, -1 FROM generate_series(1, 90000) g; ROLLBACK TO s;
        UPDATE early SET n = n + 1 WHERE id = 1; COMMIT;
        ALTER TYPE $.mood ADD VALUE 'mad'; ALTER TABLE $.orders DROP COLUMN n; CREATE INDEX by_note ON $.orders (note);
        CREATE MATERIALIZED VIEW $.moods AS SELECT m, count(*) AS n FROM $.orders GROUP BY m; CREATE TAG $ FOR TABLE $.orders;
        ALTER TABLE $.orders SET (shards = 4); UPDATE $.orders SET note = 'resharded' WHERE id = 9;
        CREATE USER $ PASSWORD 'x'; GRANT SELECT ON $.moods TO $; ALTER USER $ SET max_wait = '5s'; ALTER ROLE $ LIMIT (reports = 2); COMMENT ON TABLE $.orders IS 'all';
        BEGIN; CREATE TABLE $.pairs (a INTEGER PRIMARY KEY, b INTEGER NOT NULL) WITH (shards = 2); INSERT INTO $.pairs VALUES (1, 2), (3, 4); COMMIT;
        ALTER TABLE $.pairs ALTER COLUMN a TYPE TEXT; ALTER TABLE $.pairs RENAME TO renamed; INSERT INTO $.renamed VALUES ('x', 5);
        CREATE TABLE $.doomed (a INTEGER PRIMARY KEY) WITH (shards = 1); INSERT INTO $.doomed VALUES (1); CREATE INDEX of_doomed ON $.doomed (a);
        CREATE TABLE $.dropped (a INTEGER PRIMARY KEY) WITH (shards = 1); INSERT INTO $.dropped VALUES (1); TRUNCATE $.dropped; DROP TABLE $.dropped;
        CREATE CONSUMER $ FOR TABLE $.orders; CREATE SEQUENCE $.tickets; SELECT nextval('$.tickets'); ALTER TABLE $.renamed SET (retain_history = '90 days', read_lease = '250ms')
        """;
    first.run(script.replace("$", schema).split(";", -1));
    first.run("BEGIN");
    for (int n = 0; n < 70; n++) {
      first.run("CREATE VIEW %s.v%d AS SELECT '%s' AS t".formatted(schema, n, "x".repeat(200)));
    }
    first.run("COMMIT");
  }

  private static CatalogState stateOf(LocalCluster site, Path place) {
    return Backup.take(ConfigFile.in(site.folder()), BackupLocation.of(place.toString(), Map.of()))
        .state();
  }

  private static void assertSameDefinitions(CatalogState primary, CatalogState copy)
      throws Exception {
    for (RecordComponent part : CatalogState.class.getRecordComponents()) {
      if (!OF_ONE_SITE.contains(part.getName())) {
        assertThat(part.getAccessor().invoke(copy))
            .as(part.getName())
            .usingRecursiveComparison()
            .ignoringFieldsMatchingRegexes("(.*\\.)?(copies|shards)", "standby_.*")
            .ignoringCollectionOrder()
            .isEqualTo(part.getAccessor().invoke(primary));
      }
    }
  }

  @Test
  @Order(2)
  void aStandbyIsReadOnlyAndClientsCanTell() throws Exception {
    try (Client copy = connect(standby)) {
      for (String write :
          List.of(
              "INSERT INTO early VALUES (0, 0)",
              "CREATE TABLE t (a INTEGER PRIMARY KEY)",
              "CREATE TAG t",
              "DROP USER ann",
              "SELECT nextval('live.tickets')",
              "ALTER TABLE early TRUNCATE HISTORY BEFORE DELTA 2")) {
        copy.refusal("25006", write);
      }
      copy.refusal("0A000", "BEGIN READ WRITE");
      copy.run("ROLLBACK", "RESET ALL");
      assertThat(
              copy.rows(
                  "SELECT pg_is_in_recovery(), current_setting('in_hot_standby'), current_setting('transaction_read_only')"))
          .containsExactly("t,on,on");
    }
    assertThat(roleReached("primary", standby, cluster)).isEqualTo("primary");
    assertThat(roleReached("secondary", cluster, standby)).isEqualTo("standby");
    assertThat(isochron(standby, "status").succeeded()).contains("standby", "lag_seconds");
    assertThat(isochron(cluster, "cluster", "promote", "--yes").failed()).contains("not a standby");
    assertThat(follow(standby, cluster).failed()).contains("takes no writes");
    assertThat(follow(cluster, cluster).failed()).contains("of its own");
  }

  @Test
  @Order(2)
  @ExpectedToFail(
      value = "a standby cannot tell whether a REVOKE came with the drop",
      withExceptions = SQLException.class)
  void aHeldCursorOutlivesTheDropOfWhatItHasRead() throws Exception {
    first.run("CREATE VIEW brief AS SELECT 1 AS n", "GRANT SELECT ON brief TO ann");
    String url =
        "jdbc:postgresql://%s/isochron".formatted(standby.connection().gateways().getFirst());
    try (Client copy = connect(standby);
        Client ann = new Client(DriverManager.getConnection(url, "ann", "a-long-password"))) {
      awaitLevel(first, copy);
      assertThatNoException()
          .isThrownBy(() -> ann.run("DECLARE held CURSOR WITH HOLD FOR TABLE brief"));
      first.run("DROP VIEW brief");
      awaitLevel(first, copy);
      ann.refusal("42P01", "TABLE brief");
      assertThat(ann.rows("FETCH ALL FROM held")).containsExactly("1");
    }
  }

  private static String roleReached(String wanted, LocalCluster one, LocalCluster other)
      throws SQLException {
    String url =
        "jdbc:postgresql://%s,%s/isochron?targetServerType=%s"
            .formatted(
                one.connection().gateways().getFirst(),
                other.connection().gateways().getFirst(),
                wanted);
    try (Client client = new Client(DriverManager.getConnection(url, "ann", "a-long-password"))) {
      return client.rows("SELECT role FROM sys.replication").getFirst();
    }
  }

  @Test
  @Order(3)
  void retentionWaitsForAStandby() throws Exception {
    try (Client copy = connect(standby)) {
      first.run("ALTER TABLE early SET (retain_history = '1 deltas')");
      link.cut();
      long last = 0;
      for (int round = 0; round < 5; round++) {
        last = first.commit("UPDATE early SET n = n + 1 WHERE id < 100");
      }
      await(copy, "trouble IS NOT NULL");
      link.heal();
      while (copy.number("SELECT oldest_delta FROM sys.tables WHERE table_name = 'early'")
          < last - 1) {
        Thread.sleep(100);
      }
      assertThat(copy.rows(ALL)).isEqualTo(first.rows(ALL));
    }
  }

  @Test
  @Order(4)
  void aTruncationKeepsWhatAStandbyHasYetToRead() throws Exception {
    first.run("ALTER TABLE early RESET (retain_history)");
    link.cut();
    long made =
        first.commit(
            "CREATE TABLE made AS SELECT g FROM generate_series(1, 89999) g",
            "INSERT INTO made VALUES (0)");
    first.run(
        "BEGIN",
        "ALTER TABLE made TRUNCATE HISTORY BEFORE DELTA " + made,
        "COMMENT ON TABLE made IS 'cut'",
        "COMMIT");
    assertThat(first.number("SELECT oldest_delta FROM sys.tables WHERE table_name = 'made'"))
        .isEqualTo(made);
    String truncated =
        "SELECT * FROM early FOR SYSTEM_TIME AS OF DELTA " + (writeAndTruncate() - 1);
    first.refusal("72000", truncated);
    Thread.sleep(10_000); // Time for two rounds of giving up truncated history.
    assertThat(first.rows(STATE)).containsExactly("retained");
    link.heal();
    try (Client copy = connect(standby)) {
      awaitLevel(first, copy);
      copy.refusal("72000", truncated);
      assertThat(copy.rowsOfEach(STANDBY_ENGINES, ALL)).hasSize(10).isEqualTo(first.rows(ALL));
      assertThat(copy.number("SELECT count(*) FROM made")).isEqualTo(90_000);
    }
  }

  @Test
  @Order(4)
  void truncatedDeltasWhoseColdFileIsLostAreGoneForAStandbyToo() throws Exception {
    long before =
        first.commit(
            "CREATE TABLE lost (id INTEGER PRIMARY KEY) WITH (shards = 1)",
            "INSERT INTO lost VALUES (1)");
    try (Client copy = connect(standby);
        Operator operator = new Operator(ConfigFile.in(cluster.folder()))) {
      awaitLevel(first, copy);
      link.cut();
      long last = first.commit("DELETE FROM lost", "INSERT INTO lost VALUES (2)");
      first.run("ALTER TABLE lost ARCHIVE HISTORY BEFORE DELTA " + last);
      int table =
          Backup.latestState(operator).tables().values().stream()
              .filter(it -> it.name().equals("lost"))
              .findFirst()
              .orElseThrow()
              .id();
      try (Stream<Path> files = Files.list(cluster.folder().resolve("cold"))) {
        for (Path file : files.filter(it -> it.toString().contains("_t" + table + "_")).toList()) {
          Files.delete(file);
        }
      }
      String node = cluster.config().node("row-1").rpc().listen().toString();
      LongFunction<StreamMethods.Span> upTo =
          through -> new StreamMethods.Span(table, 0, before, through, new byte[0]);
      assertThat(firstRefusal(operator, node, upTo.apply(last))).isEqualTo(SqlState.DAMAGED);
      first.run("ALTER TABLE lost TRUNCATE HISTORY BEFORE DELTA " + last);
      // The node has to hear of this delta, and so of the truncation.
      long later = first.commit("INSERT INTO lost VALUES (3)");
      assertThat(firstRefusal(operator, node, upTo.apply(later))).isEqualTo(SqlState.HISTORY_GONE);
      first.run("DROP TABLE lost PURGE");
      link.heal();
      awaitLevel(first, copy);
    }
  }

  /** A span is given for as long as some engine still has its versions. */
  private static SqlState firstRefusal(Operator operator, String node, StreamMethods.Span span)
      throws InterruptedException {
    while (true) {
      try {
        operator.call(node, StreamMethods.ROWS, span, Duration.ofMinutes(1));
      } catch (IsochronException e) {
        return e.state();
      }
      Thread.sleep(200);
    }
  }

  @Test
  @Order(5)
  void aStandbyPastItsBoundSaysSoAndStartsAgainByItself() throws Exception {
    String former;

    try (Client copy = connect(standby)) {
      former = copy.rows(ID).getFirst();
    }
    fallBehind();
    while (!hasStartedAgain(former) || Files.exists(standby.folder().resolve("standby-snapshot"))) {
      Thread.sleep(200);
    }
    assertHasAllOfEarly();

    standby.kill("memory-1");
    Path data = standby.dataFolder("memory-1");
    Files.createSymbolicLink(data, Files.move(data, data.resolveSibling("disk")));
    standby.up();
    standby.standbyWatcher().stop();
    fallBehind();
    Path formerFile;
    try (Client copy = connect(standby)) {
      await(copy, "trouble LIKE '%new snapshot'");
      String id = copy.rows(ID).getFirst();
      formerFile = Files.createFile(standby.folder().resolve("cold/" + id + "_t1.parquet"));

      // Without a cold store it cannot take the snapshot, and so keeps what it has.
      first.run(
          "ALTER TABLE live.orders ARCHIVE HISTORY BEFORE DELTA "
              + first.number("SELECT read_delta()"));
      ClusterConfig config = standby.config();
      ConfigFile file = ConfigFile.in(standby.folder());
      file.write(new ClusterConfig(config.tls(), null, config.pace(), config.nodes()));
      assertThat(follow(cluster, standby).failed()).contains("has cold history");
      assertThat(copy.rows(ALL)).isNotEmpty();

      // The refused command has started a watcher, which tries the same.
      String pins = "SELECT name FROM sys.tags WHERE name LIKE 'backup-%'";
      while (first.rows(pins).isEmpty()) {
        Thread.sleep(5);
      }
      standby.standbyWatcher().stop();
      assertThat(first.rows(pins)).isEmpty();
      file.write(config);
    }
    assertThat(follow(cluster, standby).succeeded()).contains("starting from");
    assertThat(formerFile).doesNotExist();
    assertHasAllOfEarly();
    assertThat(data).isSymbolicLink();
  }

  private long writeAndTruncate() throws Exception {
    long last =
        first.commit(
            "UPSERT INTO early SELECT g, read_delta() FROM generate_series(1, 90000) g",
            "DELETE FROM early WHERE id > 10");
    first.run("ALTER TABLE early TRUNCATE HISTORY BEFORE DELTA " + last);
    // Until their stages are released, the stream needs no history for these deltas.
    while (!stateOf(cluster, Files.createTempDirectory(cluster.folder(), "probe"))
        .stages()
        .isEmpty()) {
      Thread.sleep(500);
    }
    return last;
  }

  private void fallBehind() throws Exception {
    String consumer = first.rows("SELECT name FROM sys.consumers WHERE tables IS NULL").getFirst();
    link.cut();
    first.run("ALTER CONSUMER %s SET (max_lag = '1 deltas')".formatted(consumer));
    long firstMissed = writeAndTruncate() - 1;
    // A consumer trails its standby, so an earlier truncation alone can show it as lost.
    try (Operator operator = new Operator(ConfigFile.in(cluster.folder()))) {
      while (Backup.latestState(operator).tables().values().stream()
          .noneMatch(it -> it.name().equals("early") && it.history().kept() >= firstMissed)) {
        Thread.sleep(100);
      }
    }
    assertThat(first.rows(STATE)).containsExactly("lost");
    link.heal();
  }

  /** It may be down meanwhile, but under its new id it never shows its former rows. */
  private boolean hasStartedAgain(String formerId) throws SQLException {
    List<String> wanted = first.rows(ALL);
    try (Client copy = connect(standby)) {
      if (copy.rows(ID).contains(formerId)) {
        return false;
      }
      assertThat(copy.rows(ALL)).isEqualTo(wanted);
      return true;
    } catch (SQLException stopped) {
      return false;
    }
  }

  private void assertHasAllOfEarly() throws SQLException {
    try (Client copy = connect(standby)) {
      assertThat(copy.rowsOfEach(STANDBY_ENGINES, ALL)).hasSize(10).isEqualTo(first.rows(ALL));
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @Order(6)
  void everyCopyOfARandomHistoryEqualsItsSourceAtEveryDelta(int seed, @TempDir Path folder)
      throws Exception {
    follow(cluster, standby).succeeded();
    RandomHistory history = new RandomHistory(first, seed);
    BackupLocation chain = BackupLocation.of(folder.resolve("chain").toString(), Map.of());
    try (Operator operator = new Operator(ConfigFile.in(cluster.folder()));
        Client copy = connect(standby)) {
      IncrementalBackup increments = new IncrementalBackup(operator, chain, true, _ -> {});
      increments.run();
      for (int round = 0; round < 3; round++) {
        link.cut();
        history.change(20);
        link.heal();
        history.change(10);
        increments.run();
      }
      // The purge of a dropped temporary table takes a delta of its own, a little later.
      while (Backup.latestState(operator).tables().values().stream()
          .anyMatch(it -> Namespace.isTemporary(it.name()))) {
        Thread.sleep(200);
        increments.run();
      }
      increments.run();
      Backup.take(operator, BackupLocation.of(folder.resolve("whole").toString(), Map.of()));
      awaitLevel(first, copy);
      history.assertHeldBy(copy, STANDBY_ENGINES);
    }
    history.assertFollowedFrom(cluster.folder());
    int port = standby.connection().gateways().getFirst().port();
    standby.down();
    for (String place : List.of("chain", "whole")) {
      String command =
          "restore --from %s --port %d --nodes catalog=1,row=0,column=0".formatted(place, port);
      Run run = Run.of(folder, place + "-copy", command.split(" "));
      LocalCluster restored = LocalCluster.open(folder.resolve(place + "-copy"));
      try {
        run.succeeded();
        try (Client copy = connect(restored)) {
          history.assertHeldBy(copy, STANDBY_ENGINES);
        }
      } finally {
        restored.down();
      }
    }
  }
}
