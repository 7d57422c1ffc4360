package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.oracle.Findings;
import io.isochron.oracle.Round;
import io.isochron.testkit.postgres.PostgresPrograms;
import io.isochron.testkit.postgres.PostgresServer;
import io.isochron.testkit.tools.ClickHouseServer;
import io.isochron.testkit.tools.TarantoolServer;
import io.isochron.testkit.tools.Tools;
import io.isochron.testkit.tools.ValkeyServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Tables in every kind of real server, beside the built-in engines. */
class RealEnginesTest extends OnCluster {
  private static final List<String> ENGINES =
      List.of("postgres", "valkey", "clickhouse", "tarantool", "row", "column");
  private static final String IN_THEM = " WITH (engines = '" + String.join(",", ENGINES) + "')";

  private PostgresServer postgres;
  private ValkeyServer valkey;
  private TarantoolServer tarantool;
  private ClickHouseServer clickHouse;

  @BeforeAll
  void addServers() throws IOException {
    postgres = new PostgresServer(0, List.of());
    valkey = new ValkeyServer(0);
    clickHouse =
        new ClickHouseServer(
            0, ClickHouseServer.Build.valueOf(System.getProperty("clickhouse", "DEBIAN")));
    cluster.add("clickhouse", clickHouse.url(), node -> node.withMemoryMb(600));
    tarantool = new TarantoolServer(0);
    cluster.add("tarantool", tarantool.url(), node -> node.withMemoryMb(600));
    cluster.add("postgres", postgres.url(), node -> node.withMemoryMb(600));
    cluster.add("valkey", valkey.url(), node -> node.withMemoryMb(600));
  }

  @AfterAll
  void stopServers() {
    postgres.close();
    valkey.close();
    tarantool.close();
    clickHouse.close();
  }

  @Test
  void allAnswerAsTheOracleDoes() throws SQLException {
    long firstSeed = Long.getLong("seed", new Random().nextLong(1, 1_000_000_000));
    System.out.println("seed " + firstSeed);
    Findings findings = new Findings();
    for (long seed = firstSeed; seed < firstSeed + Integer.getInteger("rounds", 1); seed++) {
      try (Client ours = connectTo(0);
          Client oracle = new Client(postgres.connect())) {
        Round round = new Round(seed, ours.connection(), oracle.connection(), findings).in(ENGINES);
        round.makeHistory();
        round.askQueries(Integer.getInteger("queries", 40), 2);
        round.dropTables();
      }
    }
    System.out.println(findings);
    assertThat(findings.differences()).isEmpty();
    assertThat(findings.share(Findings.Outcome.REFUSED)).as("seed " + firstSeed).isLessThan(0.1);
  }

  /** The servers hold the table from some step on, so they copy the history before it. */
  @Test
  void eachServerEqualsPostgresAtEveryDeltaOfARandomHistory() throws Exception {
    first.run("SET max_wait = '3min'");
    long firstSeed = Long.getLong("seed", 1);
    for (long seed = firstSeed; seed < firstSeed + Integer.getInteger("rounds", 2); seed++) {
      Random random = new Random(seed);
      RandomTableHistory history = new RandomTableHistory(random, "history" + seed);
      String inServers = " SET (engines = '" + String.join(",", ENGINES) + "')";
      Map<String, String> expected = new LinkedHashMap<>();
      try (Client source = new Client(postgres.connect())) {
        String create = history.create();
        source.run(create);
        first.run(create + " WITH (engines = 'row,column', shards = 2)");
        int copiedAt = seed % 2 == 0 ? 0 : random.nextInt(20);
        for (int step = 0; step < 30; step++) {
          if (step == copiedAt) {
            first.run("ALTER TABLE " + history.table() + inServers);
          }
          String statement = step == 0 ? history.insert() : history.next();
          source.run(statement);
          long delta = first.commit(statement);
          for (String rows :
              List.of(" ORDER BY id", " WHERE id IN (1, 2, 3, 4, 5, 6) ORDER BY id")) {
            String all = "(SELECT * FROM " + history.table();
            expected.put(
                all + " FOR SYSTEM_TIME AS OF DELTA " + delta + rows + ")",
                source.copyOut(all + rows + ")"));
          }
          if (random.nextInt(4) == 0) {
            first.run("SELECT await_applied(" + delta + ")");
          }
        }
      }
      first.run("SELECT await_applied(read_delta())");
      for (String engine : ENGINES) {
        first.run("SET engine = '" + engine + "'");
        for (var query : expected.entrySet()) {
          assertThat(first.copyOut(query.getKey()))
              .as("-Dseed=%d: %s in %s", seed, query.getKey(), engine)
              .isEqualTo(query.getValue());
        }
      }
      first.run("SET engine = 'auto'", "DROP TABLE " + history.table());
    }
  }

  @Test
  void everyTypeAndAwkwardNamesAndValuesSurvive() throws SQLException {
    // From a query's fifth run, pgJDBC would take binary values and print them in its own way.
    first.connection().unwrap(PGConnection.class).setPrepareThreshold(0);
    String hostile = "\"x\"\"); DROP SCHEMA public; -- ? {d 'x'} %s \\\"";
    String longName = "\"" + "é".repeat(31) + "\"";
    String longKey = "'" + "k".repeat(2500);
    first.run(
        """
        CREATE TABLE odd (k TEXT, "select" DECIMAL(38,10), xmin BOOLEAN, %s SMALLINT, %s INTEGER,
          ctid BIGINT, "Money" DECIMAL(18,18), f DOUBLE PRECISION, v VARCHAR(3), d DATE,
          t TIMESTAMP, z TIMESTAMPTZ, u UUID, b BYTEA, PRIMARY KEY (k, "select"))
        """
                .formatted(hostile, longName)
            + IN_THEM);
    first.run(
        """
        UPSERT INTO odd VALUES
          (%sb', 9999999999999999999999999999.9999999999, true, 32767, 2147483647, 9223372036854775807,
           0.999999999999999999, 'NaN', '😀''\\', '5874897-12-31', '294246-12-31 23:59:59.999999',
           '294246-12-31 23:59:59.999999+00', 'ffffffff-ffff-ffff-ffff-ffffffffffff', '\\x00ff00'),
          (%1$sa', -9999999999999999999999999999.9999999999, false, -32768, -2147483648, -9223372036854775808,
           -0.000000000000000001, '-0', '', '4714-11-24 BC', '4714-11-24 00:00:00 BC',
           '4714-11-24 00:00:00+00 BC', '00000000-0000-0000-0000-000000000000', ''),
          ('', 0, NULL, NULL, NULL, NULL, NULL, '-Infinity', NULL, NULL, NULL, NULL, NULL, NULL)
        """
            .formatted(longKey));
    long before = first.number("SELECT last_commit_delta()");
    first.run(
        "ALTER TABLE odd DROP COLUMN v",
        "ALTER TABLE odd ADD COLUMN v INTEGER",
        "UPDATE odd SET v = 1 WHERE k <> ''");
    List<String> queries =
        List.of(
            "SELECT * FROM odd ORDER BY k",
            "SELECT * FROM odd FOR SYSTEM_TIME AS OF DELTA " + before + " ORDER BY k",
            "SELECT v, f FROM odd WHERE k = " + longKey + "a'",
            "SELECT f FROM odd WHERE k = '' AND \"select\" = 0",
            "SELECT f FROM odd WHERE \"Money\" > 0.5 AND d > '2000-01-01' AND xmin AND b > '\\x00'");
    for (String query : queries) {
      assertThat(rowsOfEach(query)).isNotEmpty();
    }

    // A rebuild has values of a column that no longer exists.
    first.run("ALTER TABLE odd SET (engines = 'row,column')");
    awaitRows(
        "SELECT count(*) FROM sys.shards WHERE table_name = 'odd' AND engine = 'postgres'", "0");
    first.run("ALTER TABLE odd SET (engines = '" + String.join(",", ENGINES) + "')");
    for (String query : queries) {
      assertThat(rowsOfEach(query)).isNotEmpty();
    }
  }

  @Test
  void paddedLooseAndNestedValuesSurviveHotAndCold() throws SQLException {
    first.connection().unwrap(PGConnection.class).setPrepareThreshold(0);
    String query = "SELECT * FROM more ORDER BY code";
    List<String> expected;
    try (Client oracle = new Client(postgres.connect())) {
      oracle.run("CREATE TABLE more " + MoreTypes.COLUMNS, "INSERT INTO more " + MoreTypes.VALUES);
      expected = oracle.rows(query);
    }
    long filled =
        first.commit(
            "CREATE TABLE more " + MoreTypes.COLUMNS + IN_THEM,
            "INSERT INTO more " + MoreTypes.VALUES);
    assertThat(rowsOfEach(query)).isEqualTo(expected);
    assertThat(rowsOfEach("SELECT code, at, count(j) FROM more GROUP BY 1, 2 ORDER BY 1"))
        .hasSize(4);
    assertThat(rowsOfEach("SELECT code, count(j), count(n) FROM more GROUP BY 1 ORDER BY 1"))
        .hasSize(4);
    new OwnUsers(postgres, clickHouse, tarantool)
        .awaitRows(first.rows("SELECT free FROM more"), "more", filled, "free");
    first.run(
        "ALTER TABLE more ARCHIVE HISTORY BEFORE DELTA " + first.commit("TRUNCATE more"),
        "SET delta = " + filled);
    assertThat(rowsOfEach(query)).isEqualTo(expected);
  }

  @Test
  void eachServerWidensItsColumnsAndFollowsARename() throws SQLException {
    first.connection().unwrap(PGConnection.class).setPrepareThreshold(0);
    first.run(
        "CREATE TYPE size AS ENUM ('small')",
        "CREATE TABLE narrow (k VARCHAR(2) PRIMARY KEY, n SMALLINT, d DECIMAL(5,2), c CHAR(2), r REAL, a INTEGER[], s size)"
            + IN_THEM);
    long before =
        first.commit(
            "INSERT INTO narrow SELECT i, -i, 0.25, 'a', 0.1, ARRAY[i], 'small' FROM generate_series(1, 12) i");
    String old = "SELECT * FROM narrow FOR SYSTEM_TIME AS OF DELTA " + before + " ORDER BY k";
    List<String> expected = rowsOfEach(old);
    first.run(
        "ALTER TYPE size ADD VALUE 'large'",
        "ALTER TABLE narrow ALTER k TYPE TEXT, ALTER n TYPE BIGINT, ALTER d TYPE DECIMAL(18,2), ALTER c TYPE TEXT, ALTER r TYPE FLOAT8, ALTER a TYPE BIGINT[]",
        "ALTER TABLE narrow RENAME TO widened");
    long after =
        first.commit(
            "UPSERT INTO widened SELECT i * i * i, 5000000000, 1e15, 'long ', 0.1, '{5000000000}', 'large' FROM generate_series(1, 9) i");
    assertThat(rowsOfEach("SELECT * FROM widened ORDER BY k"))
        .hasSize(19)
        .contains(
            "125,5000000000,1000000000000000.00,long ,0.1,{5000000000},large",
            "2,-2,0.25,a,0.10000000149011612,{2},small");
    assertThat(rowsOfEach(old)).isEqualTo(expected);
    new OwnUsers(postgres, clickHouse, tarantool)
        .awaitRows(
            first.rows("SELECT k, n, c, s FROM widened"), "widened", after, "k", "n", "c", "s");
  }

  @Test
  void aViewHasAColumnThatWasAddedBeforeItsTableCameToTheServer() throws Exception {
    first.run(
        "CREATE TABLE late (id INT PRIMARY KEY) WITH (engines = 'row,column', shards = 1)",
        "INSERT INTO late SELECT generate_series(1, 20000)");
    // With the stages at hand, the servers would replay those and copy no snapshot.
    awaitNoStages("row-1");
    awaitNoStages("column-1");
    first.run(
        "ALTER TABLE late ADD tax INT DEFAULT 7",
        "ALTER TABLE late SET (engines = '" + String.join(",", ENGINES) + "')");
    assertThat(rowsOfEach("SELECT tax FROM late WHERE id < 3")).containsExactly("7", "7");
    first.run("DELETE FROM late WHERE id > 2");
    long delta = first.commit("UPDATE late SET tax = 19 WHERE id = 1");
    new OwnUsers(postgres, clickHouse, tarantool)
        .awaitRows(List.of("1,19", "2,7"), "late", delta, "id", "tax");
  }

  @Test
  void keysOfEveryKindSurviveAndTarantoolsFunctionLeavesOutAnArray() throws SQLException {
    long delta =
        first.commit(
            """
            CREATE TABLE keyed (a INT[], n INT, c CHAR(3), d DECIMAL(30,2), e DECIMAL(4,1), t TIME, b BOOLEAN, u UUID,
              y BYTEA, s SMALLINT, z TIMESTAMPTZ, day DATE, PRIMARY KEY (a, n, c, d, e, t, b, u, y, s, z, day))
            """
                + IN_THEM,
            "INSERT INTO keyed VALUES ('{1,2}', 7, 'a', -1e20, -0.5, '24:00', true, gen_random_uuid(), '\\x00', -1, now(), '0044-03-15 BC')");
    assertThat(rowsOfEach("SELECT n, c FROM keyed")).containsExactly("7,a  ");
    new OwnUsers(postgres, clickHouse, tarantool)
        .awaitRowsIn("tarantool", List.of("null,7"), "keyed", delta, "a", "n");
    first.run(
        "ALTER TABLE keyed ALTER c TYPE TEXT, ALTER e TYPE DECIMAL(18,1)",
        "INSERT INTO keyed SELECT a, g, c, d, e, t, b, u, y, s, z, day FROM keyed, generate_series(8, 400) g");
    assertThat(rowsOfEach("SELECT n, c FROM keyed ORDER BY n")).hasSize(394);
    assertThat(cluster.logFile("clickhouse-1")).content().doesNotContain("key and sys_key differ");
  }

  @Test
  void tablesWhoseNamesPostgresCutsAlikeHaveFunctionsOfTheirOwn() throws SQLException {
    String schema = "s".repeat(62);
    first.run("CREATE SCHEMA " + schema);
    for (String name : List.of("one", "two")) {
      first.run("CREATE TABLE %s.%s (id TEXT PRIMARY KEY)".formatted(schema, name) + IN_THEM);
    }
    for (String name : List.of("one", "two")) {
      long delta = first.commit("INSERT INTO %s.%s VALUES ('%2$s')".formatted(schema, name));
      long id = first.number("SELECT table_id FROM sys.tables WHERE last_delta = " + delta);
      new OwnUsers(postgres, clickHouse, tarantool)
          .awaitRowsIn("postgres", List.of(name), "sys_table_" + id, delta, "id");
    }
  }

  @Test
  void eachServersOwnUsersReadATableAtAnyDeltaThatItHolds() throws SQLException {
    OwnUsers users = new OwnUsers(postgres, clickHouse, tarantool);
    first.run(
        "CREATE TABLE own (lane TEXT, n INTEGER, price DECIMAL(5,2), PRIMARY KEY (lane, n))"
            + IN_THEM);
    long created = first.number("SELECT last_commit_delta()");
    List<Long> deltas =
        List.of(
            created,
            first.commit(
                "UPSERT INTO own SELECT 'L' || n % 3, n - 5, n + 0.25 FROM generate_series(1, 40) AS g (n)"),
            first.commit("UPDATE own SET price = NULL WHERE n = 1"),
            first.commit("DELETE FROM own WHERE n > 20"),
            first.commit("UPSERT INTO own VALUES ('L0', 22, -0.01)"));
    first.run("CREATE TABLE elsewhere (id INTEGER PRIMARY KEY)");
    long untouched = first.number("SELECT last_commit_delta()");
    for (long delta : Stream.concat(deltas.stream(), Stream.of(untouched)).toList()) {
      users.awaitRows(
          first.rows("SELECT lane, n, price FROM own FOR SYSTEM_TIME AS OF DELTA " + delta),
          "own",
          delta,
          "lane",
          "n",
          "price");
    }
    users.assertRefused("own", created - 1, "n");
    users.assertRefused("own", untouched + 1, "n");

    first.run(
        "ALTER TABLE own ADD COLUMN fee DECIMAL(30,2) DEFAULT -1.25",
        "ALTER TABLE own ADD COLUMN note TEXT DEFAULT 'a ? \"b\"'",
        "ALTER TABLE own RENAME COLUMN price TO delta");
    long last = first.commit("UPSERT INTO own VALUES ('L1', 2, 1.11, NULL, 'new')");
    users.awaitRows(
        first.rows("SELECT n, delta, fee, note FROM own"),
        "own",
        last,
        "n",
        "delta",
        "fee",
        "note");

    first.run("ALTER TABLE own TRUNCATE HISTORY BEFORE DELTA " + last);
    users.awaitRefusal("own", untouched, "n");
    users.awaitRows(first.rows("SELECT n FROM own"), "own", last, "n");
    first.run("DROP TABLE own");
    users.awaitRefusal("own", last, "n");
  }

  @Test
  void theManualsChangeOfEngineProvesEveryDeltaAndDisturbsNoClient() throws Exception {
    first.run(
        "CREATE TABLE shipments (id INTEGER PRIMARY KEY, round INTEGER) WITH (engines = 'row,column,analytic')");
    List<Long> history = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      history.add(first.commit(everyShipment(round)));
    }
    first.run(
        "ALTER TABLE shipments TRUNCATE HISTORY BEFORE DELTA " + history.get(1),
        "ALTER TABLE shipments ARCHIVE HISTORY BEFORE DELTA " + history.get(2));

    Future<String> recipe = ForkJoinPool.commonPool().submit(this::runRecipe);
    for (int round = 4; !recipe.isDone(); round++) {
      first.commit(everyShipment(round));
      // The recipe checks each delta, so a few reads go between two.
      for (int read = 0; read < 5 * round && !recipe.isDone(); read++) {
        assertThat(second.rows("SELECT DISTINCT round FROM shipments")).containsExactly("" + round);
      }
    }

    List<String> proof = recipe.get().lines().filter(it -> it.startsWith("clickhouse|")).toList();
    assertThat(proof.size()).isGreaterThanOrEqualTo(3);
    assertThat(proof).doesNotHaveDuplicates();
    awaitRows(
        "SELECT count(*) FROM sys.shards WHERE table_name = 'shipments' AND engine = 'analytic'",
        "0");
    first.run("SELECT await_applied(last_commit_delta())");
    assertThat(first.rowsOfEach(List.of("row", "clickhouse"), "SELECT count(*) FROM shipments"))
        .containsExactly("300");
  }

  private static String everyShipment(int round) {
    return "UPSERT INTO shipments SELECT n, " + round + " FROM generate_series(1, 300) AS g (n)";
  }

  private String runRecipe() throws IOException {
    String manual = Files.readString(Tools.checkout().resolve("docs/recipes.md"));
    String script = manual.split("## Changing an engine", 2)[1].split("```(sh)?", 3)[1];
    Map<String, String> variables = new HashMap<>(cluster.connection().variables());
    variables.put("PATH", PostgresPrograms.folder() + ":" + System.getenv("PATH"));
    return Tools.run(cluster.folder(), List.of("sh", "-c", script), variables);
  }

  @Test
  void plainAggregatesRunInTheServerAndGiveTheSameAnswers() throws SQLException {
    first.run(
        "CREATE TABLE totals (id INTEGER PRIMARY KEY, lane TEXT, n INTEGER, big BIGINT, price DECIMAL(8,2))"
            + IN_THEM);
    long before =
        first.commit(
            "UPSERT INTO totals SELECT n, 'L' || nullif(n % 3, 0), n, 9223372036854775807, nullif(n % 7, 0) / 4.0"
                + " FROM generate_series(1, 200) AS g (n)");
    first.run(
        "DELETE FROM totals WHERE id > 150", "ALTER TABLE totals ADD COLUMN fee INTEGER DEFAULT 2");
    String measures = "count(*), count(price), sum(n), sum(big), sum(price), avg(price), avg(id)";
    for (String query :
        List.of(
            "SELECT lane, " + measures + " FROM totals GROUP BY lane ORDER BY 1",
            "SELECT " + measures + " FROM totals FOR SYSTEM_TIME AS OF DELTA " + before,
            "SELECT count(*) FROM totals WHERE price > 1",
            "SELECT sum(fee) FROM totals",
            "SELECT DISTINCT lane FROM totals ORDER BY 1")) {
      assertThat(rowsOfEach(query)).isNotEmpty();
    }

    // A scan would refuse this row, whose key and sys_key differ. The server's own sum takes it.
    first.run("SET engine = 'postgres'");
    try (Client dba = new Client(postgres.connect())) {
      String table =
          dba.rows(
                  "SELECT table_schema || '.' || table_name FROM information_schema.columns"
                      + " WHERE column_name = 'big' AND table_name LIKE '%current'")
              .getFirst();
      dba.run("INSERT INTO " + table + " (sys_key, sys_from, id, n) VALUES ('x', 1, 0, 1000000)");
      assertThat(first.number("SELECT sum(n) FROM totals")).isEqualTo(1_011_325);
    }
    first.run("DROP TABLE totals");
  }

  @Test
  void aRowTooWideForPostgresSurvives() throws SQLException {
    String columns =
        IntStream.range(0, 1500).mapToObj(i -> ", c" + i + " BIGINT").collect(Collectors.joining());
    first.run("CREATE TABLE wide (id INTEGER PRIMARY KEY" + columns + ")" + IN_THEM);
    first.run("UPSERT INTO wide VALUES (1" + ", 7".repeat(1500) + ")", "UPDATE wide SET c1499 = 8");
    assertThat(rowsOfEach("SELECT c0, c1499 FROM wide FOR SYSTEM_TIME ALL ORDER BY 2"))
        .containsExactly("7,7", "7,8");
    assertThat(rowsOfEach("SELECT c0, c1499 FROM wide WHERE id = 1")).containsExactly("7,8");
  }

  @Test
  void aRowChangedByHandIsFoundAndRepaired() throws SQLException {
    first.run("CREATE TABLE edited (id INTEGER PRIMARY KEY, status TEXT)" + IN_THEM);
    long delta = first.commit("UPSERT INTO edited VALUES (7, 'BOOKED')");
    first.run("SELECT await_applied(" + delta + ")");
    try (Client dba = new Client(postgres.connect())) {
      String table =
          dba.rows(
                  "SELECT table_schema || '.' || table_name FROM information_schema.columns"
                      + " WHERE column_name = 'status' AND table_name LIKE '%current'")
              .getFirst();
      assertThat(
              dba.rows("UPDATE " + table + " SET status = 'LOST' WHERE id = 7 RETURNING sys_from"))
          .containsExactly("" + delta);
    }
    assertThat(disagreeing("edited")).containsExactly("postgres");

    // The scrub that the check starts looks only at released changes.
    while (!disagreeing("edited").isEmpty()) {
      LockSupport.parkNanos(100_000_000);
    }
    assertThat(rowsOfEach("SELECT status FROM edited WHERE id = 7")).containsExactly("BOOKED");
  }

  @Test
  void aFlushBetweenTwoLookupsNeverShowsAsAMissingRow() throws Exception {
    first.run(
        "CREATE TABLE flushed (id INTEGER PRIMARY KEY)" + IN_THEM,
        "UPSERT INTO flushed VALUES (1)");
    first.run("SELECT await_applied(last_commit_delta())", "SET engine = 'valkey'");
    for (int i = 0; i < 3; i++) {
      valkey.run("FLUSHALL");
      assertThat(first.rows("SELECT id FROM flushed WHERE id = 1")).containsExactly("1");
    }
  }

  @Test
  void aServerThatDoesNotSyncIsNotOneOfATablesTwoDisks() throws SQLException {
    first.refusal(
        "55000",
        "CREATE TABLE frail (id INTEGER PRIMARY KEY) WITH (engines = 'postgres,valkey,clickhouse')");
    first.run("CREATE TABLE usual (id INTEGER PRIMARY KEY)");
    assertThat(first.rows("SELECT DISTINCT engine FROM sys.shards WHERE table_name = 'usual'"))
        .containsExactlyInAnyOrderElementsOf(Client.ENGINES);
  }

  @Test
  void aPasswordIsKeptOnlyInAPrivateFile() throws Exception {
    String password = URI.create(postgres.url()).getUserInfo().split(":", -1)[1];
    assertThat(
            catchThrowable(
                () -> cluster.add("postgres", postgres.url().replace("@", "x@"), it -> it)))
        .hasMessageContaining("password authentication failed")
        .hasMessageNotContaining(password);
    assertThat(cluster.config().names()).doesNotContain("postgres-2");

    Path secret = cluster.folder().resolve("secrets/postgres-1.url");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
        .isEqualTo("rw-------");
    assertThat(
            List.of(
                Files.readString(cluster.logFile("postgres-1")),
                Files.readString(cluster.folder().resolve("cluster.yaml")),
                ProcessHandle.of(cluster.pids().get("postgres-1")).orElseThrow().info().toString(),
                first.rows("SELECT * FROM sys.nodes").toString()))
        .noneMatch(text -> text.contains(password));
  }

  private List<String> disagreeing(String table) throws SQLException {
    return first.rows("CHECK TABLE " + table).stream()
        .filter(row -> row.endsWith(",f"))
        .map(row -> row.substring(0, row.indexOf(',')))
        .toList();
  }

  private void awaitRows(String query, String row) throws SQLException {
    while (!first.rows(query).equals(List.of(row))) {
      LockSupport.parkNanos(100_000_000);
    }
  }

  /** The rows of a query, which must be the same from each engine once it has applied all. */
  private List<String> rowsOfEach(String query) throws SQLException {
    first.run("SELECT await_applied(last_commit_delta())");
    return first.rowsOfEach(ENGINES, query);
  }
}
