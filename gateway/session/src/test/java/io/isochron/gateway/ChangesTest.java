package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangesTest extends GatewayTest {
  @Test
  void copyUpsertsAndDeletesAndTheLaterRowWins() throws Exception {
    assertThat(one.copy("sys_op, n, id, name", "1,,1,\n,5,3,x\n0,6,3,y\n1,9,8,ignored\n"))
        .isEqualTo(4);
    assertThat(two.rows()).isEqualTo("2,b,20;3,y,6");
  }

  @Test
  void aLongCopyKeepsItsOrderAndReportsItsFirstBadLine() throws Exception {
    String csv = lines(400_000, i -> i % 1000 + ",filler filler filler," + i);
    var error =
        Sql.refused(
            SqlState.NOT_NULL_VIOLATION,
            () -> one.copy("id, name, n", csv + "1,a,\n" + csv + "x,b,2\n"));
    assertThat(error.getWhere()).isEqualTo("COPY " + table + ", line 400001, column n");
    Sql.refused(SqlState.INVALID_PARAMETER, () -> one.copy("id, sys_op", "1,2\n"));
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");

    one.copy("id, name, n", csv);
    assertThat(two.run("SELECT count(*), min(n) FROM #")).isEqualTo("1000,399000");
  }

  @Test
  void omittedColumnsKeepTheirValuesOrTakeTheirDefaults() throws Exception {
    one.run("BEGIN; UPSERT INTO # VALUES (4, 'd', 40)");
    one.copy("id, name, sys_op", "1,kept,0\n2,,1\n2,again,0\n3,new,0\n4,staged,0\n");
    one.run("COMMIT");
    assertThat(two.rows()).isEqualTo("1,kept,10;2,again,7;3,new,7;4,staged,40");
  }

  @Test
  void insertRefusesAKeyThatIsCommittedStagedOrRepeated() throws SQLException {
    assertThat(
            one.refuses(SqlState.UNIQUE_VIOLATION, "INSERT INTO # VALUES (1, 'x', 0)").getDetail())
        .isEqualTo("Key (id)=(1) already exists.");
    one.refuses(SqlState.UNIQUE_VIOLATION, "INSERT INTO # (id) VALUES (3), (3)");
    one.refuses(
        SqlState.UNIQUE_VIOLATION, "INSERT INTO # (id) VALUES (3); INSERT INTO # (id) VALUES (3)");

    one.run("DELETE FROM # WHERE id = 1; INSERT INTO # (id) SELECT id - 1 FROM #");
    assertThat(two.rows()).isEqualTo("1,null,7;2,b,20");
  }

  @Test
  void aBatchIsOneWrite() throws SQLException {
    try (PreparedStatement insert =
        two.connection().prepareStatement("INSERT INTO " + table + " VALUES (?, ?, ?)")) {
      two.connection().setAutoCommit(false);
      for (int id = 3; id <= 300; id++) {
        insert.setInt(1, id);
        insert.setString(2, "row " + id);
        insert.setLong(3, id);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).containsOnly(1);
      two.connection().commit();
    }
    assertThat(one.run("SELECT count(*), count(DISTINCT sys_from) FROM #")).isEqualTo("300,2");
  }

  @Test
  void laterChangesSeeEarlierOnesAsInPostgres() throws SQLException {
    long seed = System.nanoTime();
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    Map<Integer, Integer> model = new TreeMap<>(Map.of(1, 10, 2, 20));
    one.run("BEGIN");
    for (int step = 1; step <= 150; step++) {
      int key = random.nextInt(12);
      int number = random.nextInt(5);
      Predicate<Integer> chosen = random.nextBoolean() ? id -> id == key : id -> id <= key;
      boolean byKey = !chosen.test(-1);
      List<Integer> hit =
          model.keySet().stream()
              .filter(id -> chosen.test(id) && (byKey || model.get(id) % 5 != number))
              .toList();
      String where =
          byKey ? " WHERE id = " + key : " WHERE id <= " + key + " AND n % 5 <> " + number;
      switch (random.nextInt(6)) {
        case 0 -> {
          assertThat(one.run("DELETE FROM #" + where)).isEqualTo("" + hit.size());
          hit.forEach(model::remove);
        }
        case 1, 2 -> {
          assertThat(one.run("UPDATE # SET n = n + 1" + where)).isEqualTo("" + hit.size());
          hit.forEach(id -> model.merge(id, 1, Integer::sum));
        }
        case 3 -> {
          one.run("UPSERT INTO # (id, name) VALUES (" + key + ", 'x')");
          model.putIfAbsent(key, 7);
        }
        default -> {
          one.run("UPSERT INTO # VALUES (" + key + ", 'y', " + number + ")");
          model.put(key, number);
        }
      }
      if (step % 25 == 0) {
        one.run("COMMIT; BEGIN");
        assertThat(two.run("SELECT id, n FROM # ORDER BY id"))
            .isEqualTo(
                model.entrySet().stream()
                    .map(it -> it.getKey() + "," + it.getValue())
                    .collect(Collectors.joining(";")));
      }
    }
  }

  @Test
  void aChangeSeesAnyNumberOfEarlierOnesButNotThoseOfOtherConnections() throws Exception {
    one.run("BEGIN");
    one.copy("id, name, n", lines(300_000, i -> i + ",x,1"));
    one.run("DELETE FROM # WHERE id = 1; UPSERT INTO # VALUES (1, 'whole', 1)");
    assertThat(one.run("UPDATE # SET n = n + 1 WHERE id = 2 RETURNING n")).isEqualTo("2");

    one.run("ROLLBACK; BEGIN; SELECT write_id()");
    one.copy("id, sys_op", "1,1\n");
    one.refuses(SqlState.NOT_SUPPORTED, "INSERT INTO # VALUES (9, 'new', 0)");

    one.run("ROLLBACK");
    one.refuses(SqlState.NOT_SUPPORTED, "UPDATE # SET n = 1; DELETE FROM # WHERE sys_from > 0");
  }

  @Test
  void aDeleteByKeyCountsTheRowsOfALargeCopyBeforeIt() throws Exception {
    one.run("BEGIN");
    one.copy("id, name, n, sys_op", lines(300_000, i -> i + 10 + ",x,1,0") + "2,,,1\n");
    assertThat(one.run("DELETE FROM # WHERE id IN (1, 2, 3, 500, 501)")).isEqualTo("3");
    assertThat(one.run("DELETE FROM # WHERE id IN (1, 500, 502)")).isEqualTo("1");
    one.run("ROLLBACK");
  }

  @Test
  void aDeleteByKeyCountsTheRowsOfOtherConnectionsInItsWrite() throws SQLException {
    one.run("BEGIN; UPSERT INTO # VALUES (3, 'c', 3); DELETE FROM # WHERE id = 2");
    two.run("SET write = '" + one.run("SELECT write_id()") + "'");
    two.run("UPSERT INTO # VALUES (4, 'd', 4), (5, 'e', 5)");
    assertThat(two.run("DELETE FROM # WHERE id IN (2, 3, 6)")).isEqualTo("1");
    assertThat(one.run("DELETE FROM # WHERE id IN (1, 3, 4)")).isEqualTo("2");
    one.run("COMMIT");
    two.run("RESET write");
    assertThat(two.rows()).isEqualTo("5,e,5");
  }

  @Test
  void aKeyOrARowThatIsTooLargeIsReportedWithItsLine() throws SQLException {
    one.run(
        "CREATE TABLE #_wide (k TEXT PRIMARY KEY, a TEXT, b TEXT); INSERT INTO #_wide (k, a) VALUES ('old', repeat('x', 4000000))");
    Sql wide = new Sql(one.connection(), table + "_wide");
    var key = Sql.refused(SqlState.LIMIT_EXCEEDED, () -> wide.copy("k", "a\n" + "k".repeat(5000)));
    assertThat(key.getWhere()).endsWith("line 2, column k");
    var row =
        Sql.refused(
            SqlState.LIMIT_EXCEEDED,
            () -> wide.copy("k, b", "a,\nb,\nold," + "x".repeat(5_000_000)));
    assertThat(row.getWhere()).endsWith("line 3, column b");
  }

  @Test
  void truncateKeepsTheHistory() throws Exception {
    one.run(
        "BEGIN; UPSERT INTO # VALUES (5, 'e', 5); TRUNCATE #; INSERT INTO # VALUES (1, 'new', 1); COMMIT");
    assertThat(two.rows()).isEqualTo("1,new,1");
    assertThat(two.run("SELECT count(*) FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded))
        .isEqualTo("2");
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
  }

  @Test
  void onlyTheColumnSysFromOfAChangedTableIsRefused() throws SQLException {
    one.run("CREATE TABLE #_log (id INT PRIMARY KEY, old_sys_from TEXT)");
    one.run("BEGIN; UPDATE # SET n = 1; UPDATE # SET name = 'sys_from' /* sys_from */");
    one.run("UPDATE # SET n = n + (SELECT count(sys_from) + count(old_sys_from) FROM #_log)");
    one.refuses(SqlState.NOT_SUPPORTED, "SAVEPOINT s; UPDATE # SET n = 0 WHERE sys_from > 0");
    one.run("ROLLBACK TO s; COMMIT");
    assertThat(one.rows()).isEqualTo("1,sys_from,1;2,sys_from,1");
  }

  @Test
  void aLargeInsertNamesItsFirstKeyThatHasARow() throws SQLException {
    String insert = "INSERT INTO # SELECT 100000 - g, 'new' FROM generate_series(0, 99999) g";
    assertThat(one.refuses(SqlState.UNIQUE_VIOLATION, insert).getDetail()).contains("=(2)");
    one.run("BEGIN; DELETE FROM #; INSERT INTO # VALUES (7000, 'staged'); SAVEPOINT s");
    assertThat(
            one.refuses(SqlState.UNIQUE_VIOLATION, insert + " UNION ALL SELECT 9000, 'again'")
                .getDetail())
        .contains("=(7000)");
    assertThat(one.run("ROLLBACK TO s; DELETE FROM #; " + insert)).isEqualTo("100000");
    one.run("COMMIT");
    assertThat(two.run("SELECT count(*), sum(n) FROM #")).isEqualTo("100000,700000");
  }
}
