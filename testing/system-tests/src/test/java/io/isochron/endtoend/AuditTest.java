package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AuditTest extends OnCluster {
  private long load(String table, int from, int to, String value) throws Exception {
    first.copyIn(
        table + " (id, v)",
        IntStream.range(from, to)
            .mapToObj(id -> id + "," + value + id + "\n")
            .collect(Collectors.joining()));
    return first.commit();
  }

  /** The count and checksum at a delta, on which exactly these engines must agree. */
  private String check(String table, long delta, List<String> engines) throws SQLException {
    List<String> rows = second.rows("CHECK TABLE " + table + " AS OF DELTA " + delta);
    String totals = rows.getFirst().substring(rows.getFirst().indexOf(','));
    assertThat(totals).endsWith(",t");
    assertThat(rows).isEqualTo(engines.stream().map(engine -> engine + totals).toList());
    return totals;
  }

  @Test
  void everyDeltaKeepsItsColumnsAndChecksumHotOrCold() throws Exception {
    first.run("CREATE TABLE altered (id INTEGER PRIMARY KEY, v TEXT)");
    long loaded = load("altered", 0, 3000, "old");
    String before = check("altered", loaded, Client.ENGINES);
    first.run(
        "ALTER TABLE altered RENAME v TO w",
        "ALTER TABLE altered DROP w",
        "ALTER TABLE altered ADD v TEXT");
    long last = load("altered", 1000, 2000, "new");
    String byKey = "SELECT v FROM altered FOR SYSTEM_TIME AS OF DELTA ? WHERE id = ?";
    for (long horizon : List.of(0L, last)) {
      first.run("ALTER TABLE altered ARCHIVE HISTORY BEFORE DELTA " + horizon);
      assertThat(check("altered", loaded, Client.ENGINES)).isEqualTo(before);
      assertThat(second.rowsOfEveryEngine(byKey, loaded, 1500)).containsExactly("old1500");
      assertThat(second.rowsOfEveryEngine(byKey, last, 1500)).containsExactly("new1500");
      assertThat(second.rowsOfEveryEngine(byKey, last, 5)).containsExactly("null");
      assertThat(
              second.rowsOfEveryEngine(
                  "SELECT count(*) FROM altered FOR SYSTEM_TIME AS OF DELTA ? WHERE w LIKE 'old1%'",
                  loaded + 1))
          .containsExactly("1111");
    }
  }

  @Test
  void restoreAndRevertReachColdHistoryWhichATagKeeps() throws Exception {
    first.run("CREATE TABLE undone (id INTEGER PRIMARY KEY, v TEXT)");
    long good = load("undone", 0, 3000, "good");
    first.run("CREATE TAG good FOR TABLE undone");
    String wanted = first.copyOut("(SELECT * FROM undone ORDER BY id)");
    long bad = load("undone", 2000, 4000, "bad");
    long later = load("undone", 2500, 2501, "later");
    first.run("ALTER TABLE undone ARCHIVE HISTORY BEFORE DELTA " + later);
    assertThat(
            second
                .refusal("2BP01", "ALTER TABLE undone TRUNCATE HISTORY BEFORE DELTA " + bad)
                .getMessage())
        .contains("\"good\"");

    assertThat(second.rows("REVERT DELTA " + bad)).containsExactly("undone,(id)=(2500)," + later);
    assertThat(first.rowsOfEveryEngine("SELECT id FROM undone WHERE v <> 'good' || id"))
        .containsExactly("2500");
    second.run("RESTORE TABLE undone TO DELTA " + good);
    assertThat(first.copyOut("(SELECT * FROM undone ORDER BY id)")).isEqualTo(wanted);

    first.run("DROP TAG good", "ALTER TABLE undone TRUNCATE HISTORY BEFORE DELTA " + bad);
    second.refusal("72000", "RESTORE TABLE undone TO DELTA " + good);
    second.refusal("72000", "REVERT DELTA " + bad);
    second.refusal("72000", "CREATE TAG late AS OF DELTA " + good + " FOR TABLE undone");
  }

  @Test
  void aTableMovesToOtherEnginesWithItsHistoryWhileItIsWritten() throws Exception {
    first.run("CREATE TABLE moved (id INTEGER PRIMARY KEY, v TEXT) WITH (engines = 'row,column')");
    long loaded = load("moved", 0, 3000, "a");
    String before = check("moved", loaded, List.of("row", "column"));
    load("moved", 0, 3000, "b");
    awaitNoStages("row-1"); // Now only a rebuild can give a new engine that history.

    first.run("ALTER TABLE moved SET (engines = 'memory,analytic')");
    long last = load("moved", 0, 3000, "c");
    assertThat(check("moved", loaded, List.of("memory", "analytic"))).isEqualTo(before);
    second.run("SELECT await_applied(" + last + ")");
    String engines = "SELECT DISTINCT engine FROM sys.shards WHERE table_name = 'moved' ORDER BY 1";
    while (!second.rows(engines).equals(List.of("analytic", "memory"))) {
      assertThat(second.rows("SELECT count(*) FROM moved WHERE v = 'c' || id"))
          .containsExactly("3000");
    }
    assertThat(check("moved", loaded, List.of("memory", "analytic"))).isEqualTo(before);
    second.run("SET engine = 'row'");
    second.refusal("55000", "SELECT * FROM moved");
  }

  @Test
  @Timeout(120)
  void aDroppedTableStaysReadableUntilPurgeFreesItsFiles() throws Exception {
    first.run("CREATE TABLE purged (id INTEGER PRIMARY KEY, v TEXT)");
    long loaded = load("purged", 0, 3000, "a");
    long id = first.number("SELECT table_id FROM sys.tables WHERE table_name = 'purged'");
    // Small changes rest in the redo log. It takes a large one to give the copies files.
    first.run("UPSERT INTO purged SELECT -i, md5(i::text) FROM generate_series(1, 400000) i");
    while (storedNames().noneMatch(name -> name.startsWith(id + "-"))) {
      Thread.sleep(100);
    }
    first.run(
        "ALTER TABLE purged ARCHIVE HISTORY BEFORE DELTA " + load("purged", 0, 3000, "b"),
        "DROP TABLE purged");
    String read = "SELECT count(*) FROM purged FOR SYSTEM_TIME AS OF DELTA " + loaded;
    assertThat(second.rowsOfEveryEngine(read)).containsExactly("3000");

    Predicate<String> isCold = name -> name.contains("_t" + id + "_");
    assertThat(storedNames()).anyMatch(isCold);

    first.run("DROP TABLE purged PURGE");
    second.refusal("42P01", read);
    while (storedNames().anyMatch(isCold.or(name -> name.startsWith(id + "-")))) {
      Thread.sleep(100);
    }
  }

  /** What the engines and the cold store have at their top levels. */
  private Stream<String> storedNames() {
    return Stream.concat(
            cluster.config().names().stream()
                .map(node -> cluster.dataFolder(node).resolve("engine")),
            Stream.of(cluster.folder().resolve("cold")))
        .flatMap(folder -> Stream.ofNullable(folder.toFile().list()).flatMap(Stream::of));
  }
}
