package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An upsert that would lower a table's {@code newer_by} is left out, and counted. */
class NewerByTest extends GatewayTest {
  @BeforeEach
  void setOption() throws SQLException {
    one.run("ALTER TABLE # SET (newer_by = 'n')");
  }

  /** The latest delta's rows and those that it left out. */
  private String counts() throws SQLException {
    return two.run(
        "SELECT row_count, left_out FROM sys.deltas WHERE tables = '#' ORDER BY delta DESC LIMIT 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPSERT INTO # VALUES (1, 'x', 9), (2, 'y', 20), (3, 'z', 0)",
        "UPSERT INTO # SELECT * FROM (VALUES (1, 'x', 9), (2, 'y', 20), (3, 'z', 0)) v",
        "INSERT INTO # VALUES (1, 'x', 9), (2, 'y', 20), (3, 'z', 0) ON CONFLICT (id) DO UPDATE SET name = excluded.name, n = excluded.n",
        "MERGE INTO # t USING (VALUES (1, 'x', 9), (2, 'y', 20), (3, 'z', 0)) s (id, name, n) ON t.id = s.id WHEN MATCHED THEN UPDATE SET name = s.name, n = s.n WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.name, s.n)"
      })
  void aLateRowIsLeftOutAndAnEqualOneIsNot(String upsert) throws SQLException {
    assertThat(one.run(upsert)).isEqualTo("2");
    assertThat(two.rows()).isEqualTo("1,a,10;2,y,20;3,z,0");
    assertThat(two.run("SELECT sys_from FROM # WHERE id = 1")).isEqualTo(Long.toString(loaded));
    assertThat(counts()).isEqualTo("2,1");
  }

  @Test
  void soIsOneThatMeetsItsRowByAnotherConstraintOrComesInABatch() throws SQLException {
    one.run("ALTER TABLE # ADD UNIQUE (name)");
    assertThat(
            one.run(
                "INSERT INTO # VALUES (8, 'a', 9), (9, 'b', 21), (3, 'c', 1) ON CONFLICT (name) DO UPDATE SET n = excluded.n RETURNING id"))
        .isEqualTo("2;3");
    assertThat(one.run("UPSERT INTO # VALUES (1, 'b', 9), (3, 'd', 2) RETURNING id"))
        .isEqualTo("3");
    one.run("ALTER TABLE # DROP CONSTRAINT #_name_key");
    try (PreparedStatement upsert =
        two.connection().prepareStatement("UPSERT INTO " + table + " VALUES (1, 'batch', ?)")) {
      for (int n : new int[] {9, 12, 11, 12, 5, 13, 1}) {
        upsert.setInt(1, n);
        upsert.addBatch();
      }
      assertThat(upsert.executeBatch()).containsExactly(0, 1, 0, 1, 0, 1, 0);
    }
    assertThat(two.rows()).isEqualTo("1,batch,13;2,b,21;3,d,2");
  }

  @Test
  void whatIsNoUpsertMayLowerTheColumn() throws SQLException {
    one.run("UPDATE # SET n = 1 WHERE id = 1");
    one.run("BEGIN; DELETE FROM # WHERE id = 2; UPSERT INTO # VALUES (2, 'anew', 2); COMMIT");
    assertThat(two.rows()).isEqualTo("1,a,1;2,anew,2");
    one.run("UPSERT INTO # VALUES (1, 'late', 50)");
    one.run("REVERT DELTA " + one.run("SELECT last_commit_delta()"));
    assertThat(two.rows()).isEqualTo("1,a,1;2,anew,2");
  }

  @Test
  void theCountGoesBackWithASavepointAndSurvivesAResumption() throws SQLException {
    one.run(
        "BEGIN; UPSERT INTO # VALUES (1, 'x', 1); SAVEPOINT s; UPSERT INTO # VALUES (2, 'x', 1); ROLLBACK TO s; RELEASE s");
    String write = one.run("SELECT write_id()");
    part(write, 0).run("UPSERT INTO # VALUES (2, 'x', 1), (2, 'x', 2), (3, 'c', 3)");
    assertThat(two.warning("BEGIN; SELECT resume_write(" + write + "); COMMIT"))
        .startsWith("3 upserts are left out");
    assertThat(counts()).isEqualTo("1,3");
  }

  /** The stored row has 10. A dash deletes it. */
  @ParameterizedTest
  @CsvSource({
    "50, 20 30 60, '2,2'",
    "-, 1 2 3, '4,0'",
    "50, 20 - 5, '3,1'",
    "50, 20 30, '1,2'",
    "1, 2 3, '0,3'"
  })
  void anUpsertThatItsOwnPartReplacesIsCountedByWhatEarlierPartsLeft(
      String first, String second, String counts) throws Exception {
    String write = one.run("BEGIN; SELECT write_id()");
    List<String> parts = List.of(first, second);
    for (int part = 1; part >= 0; part--) {
      StringBuilder csv = new StringBuilder();
      for (String n : parts.get(part).split(" ", -1)) {
        csv.append(n.equals("-") ? "1,,,1\n" : "1,x," + n + ",0\n");
      }
      part(write, part).copy("id, name, n, sys_op", csv.toString());
    }
    one.run("COMMIT");
    assertThat(two.run("SELECT row_count, left_out FROM sys.deltas WHERE write_id = " + write))
        .isEqualTo(counts);
  }

  @Test
  void soAreThoseOfOneKeyThatFillManyPagesAndRounds() throws Exception {
    String write = one.run("BEGIN; SELECT write_id()");
    part(write, 0).run("UPSERT INTO # VALUES (1, 'x', 250000), (2, 'x', 100)");
    StringBuilder csv = new StringBuilder();
    String padding = "x".repeat(12);
    for (int n = 0; n < 400_000; n++) {
      csv.append("1," + padding + "," + n + ",0\n2," + padding + "," + n + ",0\n");
    }
    part(write, 1).copy("id, name, n, sys_op", csv + "1,,,1\n");
    one.run("COMMIT");
    assertThat(counts()).isEqualTo("549903,250100");
    assertThat(two.run("SELECT id, n FROM #")).isEqualTo("2,399999");
  }

  @Test
  void soAreThoseOfTheLongestKeysAndOfKeysThatBeginAlike() throws SQLException {
    one.run("CREATE TABLE #k (k TEXT PRIMARY KEY, at TEXT) WITH (newer_by = 'at', shards = 1)");
    String rows =
        "UPSERT INTO #k SELECT repeat('k', length), at FROM (VALUES (0), (1), (2), (4094)) k (length), ";
    String write = one.run("BEGIN; SELECT write_id()");
    part(write, 0).run(rows + "(VALUES ('m')) v (at)");
    part(write, 1).run(rows + "(VALUES ('a'), ('b'), ('x'), ('y')) v (at) ORDER BY at");
    assertThat(one.warning("COMMIT")).startsWith("8 upserts are left out");
    assertThat(two.run("SELECT count(*), min(at) FROM #k")).isEqualTo("4,y");
  }

  @Test
  void theOptionFollowsItsColumn() throws SQLException {
    one.run(
        "ALTER TABLE # RENAME n TO version; ALTER TABLE # ALTER version TYPE NUMERIC; ALTER TABLE # SET (shards = 2)");
    assertThat(one.run("UPSERT INTO # VALUES (1, 'x', 9.99), (2, 'y', 100)")).isEqualTo("1");
    assertThat(one.run("SELECT newer_by FROM sys.tables WHERE table_name = '#'"))
        .isEqualTo("version");
    one.refuses(SqlState.UNDEFINED_COLUMN, "ALTER TABLE # SET (newer_by = 'n')");
    one.refuses(SqlState.INVALID_PARAMETER, "ALTER TABLE # SET (newer_by = 'id')");
    one.refuses(SqlState.INVALID_TABLE_DEFINITION, "CREATE TABLE #k (n INT) WITH (newer_by = 'n')");
    one.run("ALTER TABLE # RESET (newer_by)");
    assertThat(one.run("UPSERT INTO # VALUES (1, 'x', 1)")).isEqualTo("1");
    one.run("ALTER TABLE # SET (newer_by = 'version'); ALTER TABLE # DROP version");
    assertThat(one.run("UPSERT INTO # VALUES (1, 'y')")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {",", "; UPSERT INTO # VALUES (3, 'c', 1); ALTER TABLE #"})
  void theOptionOutlastsAChangeOfPrimaryKey(String between) throws SQLException {
    one.run("ALTER TABLE # DROP CONSTRAINT #_pkey" + between + " ADD PRIMARY KEY (id, name)");
    assertThat(one.run("UPSERT INTO # VALUES (1, 'a', 9), (2, 'b', 21)")).isEqualTo("1");
    assertThat(two.run("SELECT n FROM # WHERE id < 3 ORDER BY id")).isEqualTo("10;21");

    one.run("ALTER TABLE # DROP CONSTRAINT #_pkey, ADD PRIMARY KEY (id, n)");
    assertThat(one.run("SELECT newer_by FROM sys.tables WHERE table_name = '#'")).isEqualTo("null");
    assertThat(one.run("UPSERT INTO # VALUES (1, 'a', 9)")).isEqualTo("1");
  }

  @Test
  void anEnumCountsInItsOwnOrder() throws SQLException {
    one.run("CREATE TYPE #_state AS ENUM ('BOOKED', 'SHIPPED', 'DELIVERED')");
    one.run("CREATE TABLE #e (id INT PRIMARY KEY, state #_state) WITH (newer_by = 'state')");
    one.run("UPSERT INTO #e VALUES (1, 'DELIVERED'), (1, 'SHIPPED'), (1, NULL)");
    assertThat(two.run("TABLE #e")).isEqualTo("1,DELIVERED");
  }

  @Test
  void aForeignKeyActsOnARowWhoseOwnUpsertIsLeftOut() throws SQLException {
    one.run(
        "CREATE TABLE #c (id INT PRIMARY KEY, parent BIGINT REFERENCES # ON DELETE CASCADE, n INT) WITH (newer_by = 'n', shards = 1)");
    one.run("INSERT INTO #c VALUES (1, 1, 5), (2, 2, 5)");
    String write = one.run("BEGIN; SELECT write_id()");
    part(write, 0).run("UPSERT INTO #c VALUES (1, 2, 4), (2, 99, 4)");
    part(write, 1).run("DELETE FROM # WHERE id = 1");
    one.run("SELECT prepare_write()");
    assertThat(one.run("TABLE #c")).isEqualTo("2,2,5");
    one.run("COMMIT");
    assertThat(two.run("TABLE #c")).isEqualTo("2,2,5");
  }

  /** Copies of any size and columns, with deletes and repeated keys, against a model. */
  @ParameterizedTest(name = "shared: {0}, {1} rows, seed {2}")
  @CsvSource({
    "true, 30, 1",
    "true, 3000, 2",
    "true, 150000, 3",
    "false, 30, 4",
    "false, 3000, 5",
    "false, 150000, 6"
  })
  void copiesGiveWhatTheirChangesWouldOneByOne(boolean isShared, int rows, long seed)
      throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    Map<Integer, String[]> model = new TreeMap<>();
    one.run("TRUNCATE #");
    for (int round = 0; round < 3; round++) {
      String write = one.run(isShared ? "BEGIN; SELECT write_id()" : "BEGIN");
      int leftOut = 0;
      for (int part = 0; part < 4; part++) {
        int kind = random.nextInt(4);
        StringBuilder csv = new StringBuilder();
        for (int i = 0; i < rows; i++) {
          int key = random.nextInt(random.nextBoolean() ? rows : 5);
          boolean deletes = random.nextInt(10) == 0;
          String[] old = model.get(key);
          String name = kind != 0 ? "v" + random.nextInt(1000) : old == null ? null : old[0];
          String n = kind != 1 ? Integer.toString(random.nextInt(20)) : old == null ? "7" : old[1];
          csv.append(
              key
                  + (kind == 0 ? "" : "," + name)
                  + (kind == 1 ? "" : "," + n)
                  + (deletes ? ",1\n" : ",0\n"));
          if (deletes) {
            model.remove(key);
          } else if (old == null || Integer.parseInt(n) >= Integer.parseInt(old[1])) {
            model.put(key, new String[] {name, n});
          } else {
            leftOut++;
          }
        }
        (isShared ? part(write, part) : one)
            .copy(
                kind == 0
                    ? "id, n, sys_op"
                    : kind == 1 ? "id, name, sys_op" : "id, name, n, sys_op",
                csv.toString());
      }
      one.run("COMMIT");
      assertThat(counts()).isEqualTo((4 * rows - leftOut) + "," + leftOut);
      assertThat(List.of(two.rows().split(";", -1)))
          .isEqualTo(
              model.entrySet().stream()
                  .map(it -> it.getKey() + "," + it.getValue()[0] + "," + it.getValue()[1])
                  .toList());
    }
  }
}
