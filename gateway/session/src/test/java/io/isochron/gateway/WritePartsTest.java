package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write in numbered parts outlives the connections and the gateways that work on it. */
class WritePartsTest extends GatewayTest {
  private String begin() throws SQLException {
    one.run("BEGIN");
    return one.run("SELECT write_id()");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE #c",
        "DELETE FROM #c WHERE n = 1",
        "DELETE FROM # WHERE id = 1",
        "UPSERT INTO #c SELECT id, parent, n + 1 FROM #c",
        "RESTORE TABLE #c TO DELTA %d",
        "REVERT DELTA %2$d"
      })
  void aPartIsNotLostToAStatementThatFoundItsRowBeforeTheWriteWasShared(String own)
      throws SQLException {
    long empty =
        one.commit(
            "CREATE TABLE #c (id INT PRIMARY KEY, parent BIGINT REFERENCES # ON DELETE CASCADE, n INT) WITH (shards = 2)");
    long filled = one.commit("INSERT INTO #c VALUES (1, 1, 1)");
    part(one.run("BEGIN; " + own.formatted(empty, filled) + "; SELECT write_id()"), 0)
        .run("UPSERT INTO #c VALUES (1, 2, 5), (3, 2, 5)");
    one.refuses(SqlState.NOT_SUPPORTED, "COMMIT");
    assertThat(one.run("TABLE #c")).isEqualTo("1,1,1");
  }

  @Test
  void theGreaterPartWinsWhicheverIsSentFirstAndEachCountsOnce() throws SQLException {
    String id = begin();
    part(id, 7).run("UPSERT INTO # (id, n) VALUES (3, 31)");
    part(id, 2).run("UPSERT INTO # VALUES (3, 'early', 30)");
    part(id, 2).refuses(SqlState.UNIQUE_VIOLATION, "UPSERT INTO # VALUES (4, 'again', 40)");
    one.run("COMMIT");
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20;3,early,31");
  }

  @Test
  void severalActionsFollowADeleteIntoOneRowAndOnFromThere() throws SQLException {
    one.run(
        "CREATE TABLE #c (id INT PRIMARY KEY, a BIGINT REFERENCES # ON DELETE SET NULL, b BIGINT REFERENCES # ON DELETE SET NULL,"
            + " owner BIGINT REFERENCES # ON DELETE CASCADE, above INT REFERENCES #c ON DELETE CASCADE) WITH (shards = 1)");
    one.run("INSERT INTO #c VALUES (1, 1, 1, 2, NULL), (2, 1, 2, 1, NULL), (3, 1, 2, 2, 2)");
    one.run("SET max_wait = '10s'");
    part(begin(), 0).run("DELETE FROM # WHERE id = 1");
    assertThat(one.run("COMMIT; TABLE #c")).isEqualTo("1,null,null,2,null");
  }

  @Test
  void aPartIsNotLostToAChangeThatReadItsRowBeforeTheWriteWasShared() throws SQLException {
    for (String own :
        List.of(
            "UPDATE # SET n = n + 1",
            "INSERT INTO # VALUES (3, 'own', 3)",
            "INSERT INTO # VALUES (3, 'own', 3) ON CONFLICT DO NOTHING")) {
      String write = one.run("BEGIN; " + own + "; SELECT write_id()");
      part(write, 0).run("UPSERT INTO # (id, name) VALUES (1, 'part'), (3, 'part')");
      two.run("BEGIN; SELECT resume_write(" + write + ")");
      two.refuses(SqlState.NOT_SUPPORTED, "COMMIT");
      one.run("ROLLBACK");
    }
    part(one.run("BEGIN; UPDATE # SET n = 0 WHERE id = 2; SELECT write_id()"), 0)
        .run("UPSERT INTO # (id, name) VALUES (1, 'part')");
    one.run("COMMIT");
    assertThat(one.rows()).isEqualTo("1,part,10;2,b,0");
  }

  @Test
  void aChangeOfSomeColumnsFromBeforeTheWriteWasSharedKeepsThoseOfAPart() throws SQLException {
    part(one.run("BEGIN; UPSERT INTO # (id, n) VALUES (1, 11); SELECT write_id()"), 0)
        .run("UPSERT INTO # (id, name) VALUES (1, 'part')");
    one.run("COMMIT");
    assertThat(one.rows()).isEqualTo("1,part,11;2,b,20");
  }

  /** The same statements, with the part's first and in one connection, give the expected rows. */
  @ParameterizedTest
  @ValueSource(strings = {"", "CHECK (c < 1000)", "DEFAULT length(current_user)"})
  void partsAreMergedWithAnyEarlierChangesOfSomeColumns(String rule) throws Exception {
    long seed = Long.getLong("seed", 1);
    Random random = new Random(seed);
    one.run(
        "CREATE TABLE #x (id INT PRIMARY KEY, a INT, b INT DEFAULT 5, c INT %s) WITH (shards = 2)"
            .formatted(rule));
    one.run(
        "INSERT INTO #x SELECT i, i, i, i FROM generate_series(0, 5) i; SET own_changes = visible");
    for (int round = 0; round < 4; round++) {
      List<Copied> changes = Stream.generate(() -> Copied.draw(random)).limit(6).toList();
      one.run("BEGIN");
      Copied.send(one, changes);
      String expected = one.run("TABLE #x ORDER BY id");
      one.run("ROLLBACK; BEGIN");
      Copied.send(one, changes.subList(2, 4));
      one.run("SAVEPOINT s; UPSERT INTO #x (id, a) VALUES (1, -1); ROLLBACK TO s; RELEASE s");
      Copied.send(one, changes.subList(4, 5));
      String write = one.run("SELECT write_id()");
      Copied.send(one, changes.subList(5, 6));
      Copied.send(part(write, 1), changes.subList(1, 2));
      Copied.send(part(write, 0), changes.subList(0, 1));
      two.run("BEGIN; SELECT resume_write(" + write + "); COMMIT");
      assertThat(one.run("ROLLBACK; TABLE #x ORDER BY id"))
          .as("seed %d: %s", seed, changes)
          .isEqualTo(expected);
    }
  }

  @Test
  void partsAreMergedWithMoreThanAThousandEarlierChangesOfSomeColumns() throws SQLException {
    one.run("BEGIN");
    one.run(
        "UPSERT INTO # (id, n) VALUES (1, 0); UPSERT INTO # (id, name) VALUES (1, 'own');"
            .repeat(1500));
    one.run("UPSERT INTO # (id, n) VALUES (2, 5)");
    part(one.run("SELECT write_id()"), 0).run("UPSERT INTO # (id, name) VALUES (2, 'part')");
    one.run("COMMIT");
    assertThat(one.rows()).isEqualTo("1,own,0;2,part,5");
  }

  private record Copied(String columns, String rows) {
    static Copied draw(Random random) {
      List<String> columns =
          Stream.of("a", "b", "c", "sys_op").filter(_ -> random.nextBoolean()).toList();
      StringBuilder rows = new StringBuilder();
      for (int row = 0; row < 8; row++) {
        rows.append(random.nextInt(12));
        columns.forEach(
            it ->
                rows.append(',')
                    .append(it.equals("sys_op") ? random.nextInt(3) / 2 : random.nextInt(1000)));
        rows.append('\n');
      }
      return new Copied(
          columns.stream().reduce("id", (some, next) -> some + "," + next), rows.toString());
    }

    static void send(Sql sql, List<Copied> changes) throws SQLException, IOException {
      for (Copied each : changes) {
        new Sql(sql.connection(), sql.table() + "x").copy(each.columns, each.rows);
      }
    }
  }

  @Test
  void aPartKeepsItsValueInAColumnThatWasAddedAfterAChangeOfOthers() throws SQLException {
    one.run("BEGIN; UPSERT INTO # (id, n) SELECT i, 0 FROM generate_series(1, 9000) i");
    part(one.run("ALTER TABLE # ADD x INT; SELECT write_id()"), 0)
        .run("UPSERT INTO # (id, x) VALUES (1, 1), (9000, 2)");
    assertThat(one.run("COMMIT; SELECT sum(n), sum(x) FROM #")).isEqualTo("0,3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "length(current_user)"})
  void aNewRowNeedsItsValueFromSomePartWhoeverFoldsThem(String otherDefault) throws SQLException {
    one.run(
        "CREATE TABLE #x (id INT PRIMARY KEY, a INT, b INT NOT NULL, c INT DEFAULT %s)"
            .formatted(otherDefault));
    part(begin(), 1).run("UPSERT INTO #x (id, a) VALUES (1, 1)");
    one.refuses(SqlState.NOT_NULL_VIOLATION, "COMMIT");

    String id = begin();
    part(id, 1).run("UPSERT INTO #x (id, a) VALUES (1, 1)");
    part(id, 0).run("UPSERT INTO #x VALUES (1, 0, 2, 3)");
    assertThat(one.run("COMMIT; TABLE #x")).isEqualTo("1,1,2,3");
  }

  @Test
  void aFailedPartLeavesNoRowOnceItHasBeenSentAgain() throws SQLException {
    String id = begin();
    part(id, 0)
        .refuses(
            SqlState.DIVISION_BY_ZERO,
            "UPSERT INTO # SELECT i, repeat('x', 1000), 1 / (100000 - i) FROM generate_series(1, 100000) i");
    part(id, 0).run("UPSERT INTO # SELECT i, 'c', 1 FROM generate_series(3, 1000) i");
    one.run("COMMIT");
    assertThat(one.run("SELECT count(*), max(name) FROM #")).isEqualTo("1000,c");
  }

  @Test
  void aWriteCannotCommitWithoutAPartThatWasBegun() throws SQLException {
    String id = begin();
    part(id, 0).run("UPSERT INTO # VALUES (3, 'c', 30)");
    part(id, 1).refuses(SqlState.NOT_NULL_VIOLATION, "UPSERT INTO # VALUES (4, 'd', NULL)");
    assertThatThrownBy(() -> one.run("COMMIT"))
        .hasFieldOrPropertyWithValue("SQLState", SqlState.ROLLED_BACK.code())
        .hasMessageContaining("its part 1");
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @Test
  void aFailedPartDoesNotKeepAnIdleWriteOpen() throws Exception {
    one.run("SET idle_in_transaction_session_timeout = '3s'");
    String id = begin();
    assertThatThrownBy(() -> part(id, 1).run("UPSERT INTO # VALUES (4, 'd', NULL)"))
        .isInstanceOf(SQLException.class);
    awaitNone("SELECT 1 FROM sys.writes WHERE write_id = " + id);
  }

  @Test
  void aResumedWriteKeepsItsLabelAndItsFormerOwnerCannotEndIt() throws SQLException {
    for (String ending : List.of("ROLLBACK", "COMMIT")) {
      one.run("BEGIN; SET LOCAL label = '#" + ending + "'");
      String id = one.run("SELECT write_id()");
      part(id, 0).run("UPSERT INTO # VALUES (3, '" + ending + "', 30)");
      two.run("BEGIN; SELECT resume_write(" + id + ")");

      if (ending.equals("COMMIT")) {
        one.refuses(SqlState.NOT_PERMITTED, ending);
      } else {
        one.run(ending);
      }
      one.refuses(SqlState.TABLE_BUSY, "UPSERT INTO # VALUES (9, 'other', 9)");
      two.run("COMMIT");
      assertThat(one.rows()).isEqualTo("1,a,10;2,b,20;3," + ending + ",30");
      assertThat(two.run("SELECT label FROM sys.deltas WHERE delta = last_commit_delta()"))
          .isEqualTo(table + ending);
    }
  }

  @Test
  void whatCannotBeResumedSafelyIsRefusedAndTheWriteGoesOn() throws SQLException {
    String id = begin();
    String resume = "SELECT resume_write(" + id + ")";
    two.refuses(SqlState.NO_ACTIVE_TRANSACTION, resume);
    open(0, "").refuses(SqlState.TABLE_BUSY, "BEGIN; " + resume);
    part(id, 1).refuses(SqlState.ACTIVE_TRANSACTION, "BEGIN; UPSERT INTO # VALUES (4, 'd', 40)");
    part(id, 1_000_000).refuses(SqlState.INVALID_PARAMETER, "UPSERT INTO # VALUES (4, 'd', 40)");
    one.run("ALTER TABLE # ADD more TEXT");
    two.refuses(SqlState.NOT_SUPPORTED, "BEGIN; " + resume);
    two.run("ROLLBACK");

    one.run("COMMIT");
    two.refuses(SqlState.ROLLED_BACK, "BEGIN; " + resume);
    assertThat(one.run("SELECT count(*), count(more) FROM #")).isEqualTo("2,0");
  }
}
