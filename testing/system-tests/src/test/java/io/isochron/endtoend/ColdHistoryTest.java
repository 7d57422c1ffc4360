package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.testkit.tools.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColdHistoryTest extends OnCluster {
  private static final long SEED = Long.getLong("history.seed", 1);

  private Path duckDb;

  private Path store() {
    return cluster.folder().resolve("cold");
  }

  /**
   * Creates a table, replaces all its 2,000 rows three times, and returns the first load's delta.
   */
  static long fill(Client client, String table) throws Exception {
    long created =
        client.commit("CREATE TABLE %s (id INTEGER PRIMARY KEY, n INTEGER)".formatted(table));
    for (int round = 0; round < 4; round++) {
      String end = "," + round + "\n";
      client.copyIn(
          table, IntStream.range(0, 2000).mapToObj(id -> id + end).collect(Collectors.joining()));
    }
    return created + 1;
  }

  static String sumAt(String table, long delta) {
    return "SELECT count(*), sum(n) FROM %s FOR SYSTEM_TIME AS OF DELTA %d".formatted(table, delta);
  }

  static void eventually(String what, Callable<Boolean> holds) throws Exception {
    for (int tries = 0; !holds.call(); tries++) {
      assertThat(tries).as(what).isLessThan(1200);
      Thread.sleep(100);
    }
  }

  /** The state with which a query fails, or null. */
  static String failure(Client client, String sql) {
    try {
      client.run(sql);
      return null;
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private long sys(String column, String table) throws SQLException {
    return second.number(
        "SELECT %s FROM sys.tables WHERE table_name = '%s'".formatted(column, table));
  }

  private List<Path> files(long tableId) throws IOException {
    try (Stream<Path> all = Files.list(store())) {
      return all.filter(file -> file.getFileName().toString().contains("_t" + tableId + "_"))
          .toList();
    }
  }

  /** Takes the store away until no engine can read any shard at a delta by itself. */
  private void awaitDropped(String table, long delta) throws Exception {
    Path away = Files.move(store(), store().resolveSibling("away"));
    try {
      for (String engine : Client.ENGINES) {
        first.run("SET engine = '" + engine + "'");
        eventually(
            engine + " drops its history",
            () -> "58030".equals(failure(first, sumAt(table, delta))));
      }
      first.run("SET engine = 'auto'");
      long written = first.commit("UPSERT INTO %s VALUES (1, 3)".formatted(table));
      assertThat(second.rowsOfEveryEngine(sumAt(table, written))).containsExactly("2000,6000");
      first.refusal(
          "58030", "ALTER TABLE %s ARCHIVE HISTORY BEFORE DELTA %d".formatted(table, written));
    } finally {
      Files.move(away, store());
    }
  }

  @BeforeAll
  void installDuckDb() throws Exception {
    duckDb = Tools.find("duckdb", "duckdb-cli");
  }

  @Test
  void everyKindOfReadIsUnchangedOnceTheEnginesHaveDroppedWhatIsCold() throws Exception {
    long loaded = fill(first, "moved");
    String at = " FROM moved FOR SYSTEM_TIME AS OF DELTA " + (loaded + 1);
    List<String> queries =
        List.of(
            sumAt("moved", loaded),
            "SELECT count(*)" + at,
            "SELECT *, sys_from" + at + " WHERE id = 7",
            "SELECT *" + at + " WHERE id IN (9, 5000, 3, 1999) ORDER BY id",
            "SELECT *" + at + " WHERE id BETWEEN 100 AND 120 ORDER BY id",
            "SELECT *" + at + " WHERE n = 1 LIMIT 5",
            "SELECT *, sys_from, sys_to FROM moved FOR SYSTEM_TIME ALL WHERE id = 7 ORDER BY sys_from",
            "SELECT * FROM changes('moved', %d, %d) ORDER BY id".formatted(loaded, loaded + 1),
            "SELECT * FROM changes('moved', %d, %d) ORDER BY id".formatted(loaded, loaded + 3));
    Map<String, List<String>> before = new LinkedHashMap<>();
    for (String query : queries) {
      before.put(query, first.rows(query));
    }
    first.run("ALTER TABLE moved ARCHIVE HISTORY BEFORE DELTA " + (loaded + 2));
    assertThat(sys("oldest_hot_delta", "moved")).isEqualTo(loaded + 2);
    assertThat(sys("cold_rows", "moved")).isEqualTo(4000);
    awaitDropped("moved", loaded);
    for (String query : queries) {
      assertThat(second.rowsOfEveryEngine(query)).as(query).isEqualTo(before.get(query));
    }

    first.run("ALTER TABLE moved ADD note TEXT NOT NULL DEFAULT 'none'");
    assertThat(
            second.rowsOfEveryEngine(
                "SELECT count(*) FROM moved FOR SYSTEM_TIME ALL WHERE note = 'none'"))
        .isEqualTo(first.rows("SELECT count(*) FROM moved FOR SYSTEM_TIME ALL"));

    for (Path file : files(sys("table_id", "moved"))) {
      Files.write(file, new byte[(int) Files.size(file)]);
    }
    assertThat(first.refusal("XX001", sumAt("moved", loaded)).getMessage()).contains(".parquet");
    assertThat(first.rows("SELECT count(*) FROM sys.shards WHERE state = 'fenced'"))
        .containsExactly("0");
  }

  @Test
  void anotherCopyServesWhatANodeCannotFetchFromTheColdStore() throws Exception {
    long loaded = fill(first, "apart");
    first.run("ALTER TABLE apart ARCHIVE HISTORY BEFORE DELTA " + (loaded + 1));
    List<String> preferred = List.of("memory-1", "memory-2", "column-1", "column-2");
    Path file = cluster.folder().resolve("cluster.yaml");
    String config = Files.readString(file);
    try {
      Files.writeString(file, config.replaceFirst("(folder: \"?)cold", "$1unmounted"));
      restart(preferred);
      String lookup =
          "SELECT n FROM apart FOR SYSTEM_TIME AS OF DELTA %d WHERE id = 7".formatted(loaded);
      first.run("SET engine = 'memory'");
      eventually("memory needs the store", () -> "58030".equals(failure(first, lookup)));
      first.run("SET engine = 'column'");
      eventually("column needs it", () -> "58030".equals(failure(first, sumAt("apart", loaded))));

      first.run("SET engine = 'auto'");
      assertThat(first.rows(lookup)).containsExactly("0");
      assertThat(first.rows(sumAt("apart", loaded))).containsExactly("2000,0");
      first.run("ALTER TABLE apart ARCHIVE HISTORY BEFORE DELTA " + (loaded + 3));
      assertThat(sys("cold_rows", "apart")).isEqualTo(6000);
    } finally {
      Files.writeString(file, config);
      restart(preferred);
    }
  }

  private void restart(List<String> nodes) {
    nodes.forEach(cluster::kill);
    nodes.forEach(cluster::start);
    nodes.forEach(cluster::awaitServing);
  }

  @Test
  void truncationAndPurgeRefuseOldDeltasAndFreeTheirFiles() throws Exception {
    long loaded = fill(first, "cut");
    long id = sys("table_id", "cut");
    first.refusal("22023", "ALTER TABLE cut ARCHIVE HISTORY BEFORE DELTA 999999");
    first.refusal("22023", "ALTER TABLE cut TRUNCATE HISTORY BEFORE DELTA 999999");
    first.run(
        "ALTER TABLE cut ARCHIVE HISTORY BEFORE DELTA " + (loaded + 1),
        "ALTER TABLE cut ARCHIVE HISTORY BEFORE DELTA " + (loaded + 3),
        "ALTER TABLE cut TRUNCATE HISTORY BEFORE DELTA " + (loaded + 2));
    assertThat(second.refusal("72000", sumAt("cut", loaded + 1)).getMessage())
        .contains("oldest readable delta is " + (loaded + 2));
    second.refusal("72000", "SELECT * FROM changes('cut', %d, %d)".formatted(loaded, loaded + 3));
    eventually(
        "only retained versions are stored",
        () -> sys("cold_rows", "cut") == 2000 && files(id).size() == sys("cold_files", "cut"));
    assertThat(second.rowsOfEveryEngine("SELECT count(*), sum(n) FROM cut FOR SYSTEM_TIME ALL"))
        .containsExactly("4000,10000");
    first.run("DROP TABLE cut PURGE");
    eventually("the purged table's files go", () -> files(id).isEmpty());
  }

  @Test
  void aCopyOfTheClusterReadsTheOriginalsStoreAndCannotChangeIt(@TempDir Path scratch)
      throws Exception {
    long loaded = fill(first, "shared");
    long id = sys("table_id", "shared");
    first.run("ALTER TABLE shared ARCHIVE HISTORY BEFORE DELTA " + (loaded + 2));
    List<Path> archived = files(id);
    cluster.down();
    Tools.run(scratch, List.of("cp", "-a", cluster.folder().toString(), "copy"));
    Path file = scratch.resolve("copy/cluster.yaml");
    Files.writeString(
        file, Files.readString(file).replaceFirst("(folder: \"?)cold", "$1" + store()));
    LocalCluster copy = LocalCluster.open(scratch.resolve("copy"));
    try {
      copy.up();
      try (Client client = new Client(copy.connection().connect(0))) {
        assertThat(client.rows(sumAt("shared", loaded))).containsExactly("2000,0");
        client.run("DROP TABLE shared PURGE");
      }
      eventually(
          "the copy gives up on deleting",
          () ->
              Files.readString(copy.logFile("analytic-1"))
                  .matches("(?s).*sweeping[^\n]*belongs to another copy.*"));
    } finally {
      copy.down();
      cluster.up();
      connect();
    }
    assertThat(files(id)).containsExactlyInAnyOrderElementsOf(archived);
    assertThat(second.rowsOfEveryEngine(sumAt("shared", loaded))).containsExactly("2000,0");
    first.run("DROP TABLE shared PURGE");
    eventually("the original still deletes", () -> files(id).isEmpty());
  }

  @Test
  void noOtherUserMayReadAnythingThatTheClusterStores() throws Exception {
    long loaded = fill(first, "hidden");
    first.run("ALTER TABLE hidden ARCHIVE HISTORY BEFORE DELTA " + (loaded + 1));
    String open = "find . -mindepth 1 -ignore_readdir_race -perm /077 | grep . >&2; test $? = 1";
    Tools.run(cluster.folder(), List.of("sh", "-c", open));
  }

  @Test
  void aLaggingEngineWaitsOutAHorizonThatHasPassedIt() throws Exception {
    long loaded = fill(first, "lagged");
    first.run("SELECT await_applied(%d)".formatted(loaded + 3));
    List<String> laggards = List.of("row-1", "row-2");
    laggards.forEach(cluster::kill);
    long horizon = first.commit("UPDATE lagged SET n = 4");
    first.run("ALTER TABLE lagged ARCHIVE HISTORY BEFORE DELTA " + horizon);
    for (String node : laggards) {
      cluster.configure(node, it -> it.withApplyRowsPerSecond(200));
      cluster.start(node);
    }
    // It still calls current the rows that the cold store holds as ended, and must not double them.
    // If the kill came before any checkpoint, it has 10,000 rows to apply at that rate.
    second.run("SET engine = 'row'", "SET max_wait = '2min'");
    assertThat(second.rows(sumAt("lagged", loaded + 3))).containsExactly("2000,6000");
    assertThat(second.rows("SELECT count(*) FROM lagged FOR SYSTEM_TIME ALL"))
        .containsExactly("10000");
    for (String node : laggards) {
      cluster.kill(node);
      cluster.configure(node, it -> it.withApplyRowsPerSecond(0));
    }
    cluster.up();
  }

  @Test
  void policiesRunByThemselvesAndStopAtATag() throws Exception {
    long loaded = fill(first, "ruled");
    first.refusal("22023", "ALTER TABLE ruled SET (hot_history = 'a while')");
    first.run(
        "CREATE TAG audited AS OF DELTA %d FOR TABLE ruled".formatted(loaded + 1),
        "ALTER TABLE ruled SET (hot_history = '1 deltas', retain_history = '1 second')");
    eventually(
        "both policies act",
        () ->
            sys("oldest_delta", "ruled") == loaded + 1
                && sys("oldest_hot_delta", "ruled") == loaded + 2);
    assertThat(second.rowsOfEveryEngine(sumAt("ruled", loaded + 1))).containsExactly("2000,2000");
    first.run("ALTER TABLE ruled RESET (hot_history)", "DROP TAG audited");
    assertThat(
            first.rows(
                "SELECT hot_history, retain_history FROM sys.tables WHERE table_name = 'ruled'"))
        .containsExactly("null,1 second");
    eventually("retention goes on", () -> sys("oldest_delta", "ruled") == loaded + 3);
  }

  @Test
  void duckDbFindsTheSameHistoryByTheDocumentedQuery(@TempDir Path scratch) throws Exception {
    first.run(
        """
        CREATE TABLE typed (k TEXT, id SMALLINT, b BOOLEAN, i INTEGER, l BIGINT, d DECIMAL(9,2),
          w DECIMAL(38,4), f DOUBLE PRECISION, v VARCHAR(9), day DATE, ts TIMESTAMP, tz TIMESTAMPTZ,
          u UUID, raw BYTEA, PRIMARY KEY (k, id))""");
    for (int round = 0; round < 3; round++) {
      first.copyIn(
          "typed",
          """
          zürich,-3,t,%d,-9223372036854775808,-12.50,-1234567890123456789012345678901234.5678,0.1,"",1969-12-31,2027-01-05 12:00:00.000001,2027-01-05 12:00:00+02,f81d4fae-7dec-11d0-a765-00a0c91e6bf6,\\x00ff
          nulls,1,,,,,,,,,,,,
          """
              .formatted(round));
    }
    long horizon = first.commit();
    first.run("ALTER TABLE typed ARCHIVE HISTORY BEFORE DELTA " + horizon);
    Files.writeString(
        scratch.resolve("ours.csv"),
        first.copyOut(
            "(SELECT sys_from, sys_to, k, id, b, i, l, d, w, f, v, day, ts, tz, u, upper(encode(raw, 'hex')) FROM typed FOR SYSTEM_TIME ALL WHERE sys_to <= %d)"
                .formatted(horizon)));

    String page = Files.readString(Tools.checkout().resolve("docs/history.md"));
    int start = page.indexOf("SELECT DISTINCT");
    Files.writeString(
        scratch.resolve("check.sql"),
        """
        SET autoinstall_known_extensions = false;
        SET VARIABLE table_id = %d; SET VARIABLE oldest_delta = 0; SET VARIABLE oldest_hot_delta = %d;
        CREATE TABLE cold AS %s;
        CREATE TABLE theirs AS SELECT * REPLACE (hex(raw) AS raw) FROM cold;
        CREATE TABLE ours AS FROM theirs LIMIT 0;
        COPY ours FROM '%4$s/ours.csv' (HEADER false, AUTO_DETECT false, ALLOW_QUOTED_NULLS false);
        COPY (SELECT (SELECT count(*) FROM theirs), (SELECT count(*) FROM (FROM ours INTERSECT ALL FROM theirs))) TO '%4$s/counts' (HEADER false);
        COPY (SELECT string_agg(column_type, ' ') FROM (DESCRIBE cold)) TO '%4$s/types' (HEADER false, QUOTE '');
        """
            .formatted(
                sys("table_id", "typed"),
                horizon,
                page.substring(start, page.indexOf(';', start)),
                scratch));
    Tools.run(
        cluster.folder(),
        List.of(duckDb.toString(), "-bail", "-f", scratch.resolve("check.sql").toString()));
    assertThat(scratch.resolve("counts")).hasContent("4,4");
    assertThat(scratch.resolve("types"))
        .hasContent(
            "BIGINT BIGINT VARCHAR SMALLINT BOOLEAN INTEGER BIGINT DECIMAL(9,2) DECIMAL(38,4) DOUBLE VARCHAR DATE TIMESTAMP TIMESTAMP WITH TIME ZONE UUID BLOB");
  }

  @Test
  void noMixOfWritesAlterationsRestartsAndMovesChangesARetainedChecksum() throws Exception {
    System.out.println("history.seed=" + SEED);
    SplittableRandom random = new SplittableRandom(SEED);
    long created = first.commit("CREATE TABLE mixed (id INTEGER PRIMARY KEY, n INTEGER)");
    NavigableMap<Long, List<String>> checksums = new TreeMap<>(Map.of(created, check(created)));
    long floor = 0;
    boolean noted = false;
    for (int step = 1; step <= 60; step++) {
      long last = checksums.lastKey();
      switch (random.nextInt(12)) {
        case 0 -> {
          noted = !noted;
          first.run("ALTER TABLE mixed " + (noted ? "ADD COLUMN note TEXT" : "DROP COLUMN note"));
        }
        case 1 -> {
          String node = Client.ENGINES.get(random.nextInt(4)) + "-" + random.nextInt(1, 3);
          cluster.kill(node);
          second.run("ALTER TABLE mixed ARCHIVE HISTORY BEFORE DELTA " + last);
          cluster.start(node);
          cluster.awaitServing(node);
        }
        case 2, 3 ->
            second.run(
                "ALTER TABLE mixed ARCHIVE HISTORY BEFORE DELTA " + (last - random.nextInt(2)));
        case 4 -> {
          floor = Math.max(floor, random.nextLong(created, (created + last) / 2 + 1));
          second.run("ALTER TABLE mixed TRUNCATE HISTORY BEFORE DELTA " + floor);
        }
        case 5 -> first.run("DELETE FROM mixed WHERE id % 5 = " + random.nextInt(5));
        default -> {
          String end = "," + step + (noted ? ",note " + step + "\n" : "\n");
          first.copyIn(
              "mixed",
              random.ints(300, 0, 1000).mapToObj(id -> id + end).collect(Collectors.joining()));
        }
      }
      long delta = first.commit();
      if (delta > last) {
        checksums.put(delta, check(delta));
      }
      if (step % 20 == 0) {
        for (var expected : checksums.tailMap(floor).entrySet()) {
          assertThat(check(expected.getKey())).isEqualTo(expected.getValue());
        }
        for (long gone : checksums.headMap(floor).keySet()) {
          first.refusal("72000", "CHECK TABLE mixed AS OF DELTA " + gone);
        }
      }
    }
  }

  private List<String> check(long delta) throws SQLException {
    List<String> rows = first.rows("CHECK TABLE mixed AS OF DELTA " + delta);
    assertThat(rows).hasSize(Client.ENGINES.size()).allMatch(row -> row.endsWith(",t"));
    return rows;
  }
}
