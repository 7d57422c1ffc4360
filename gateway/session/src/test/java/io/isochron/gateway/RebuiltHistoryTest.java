package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code FOR SYSTEM_TIME ALL} and {@code changes()} across changes of type, key and shards. */
class RebuiltHistoryTest extends WithUsers {
  private static final String WIDEN = "ALTER TABLE # ALTER n TYPE NUMERIC(14,1)";

  /** Deltas are counted from the one that loaded the table. */
  private String versions(String name, String columns) throws SQLException {
    return two.run(
        "SELECT %s, sys_from - %d, sys_to - %2$d FROM %s FOR SYSTEM_TIME ALL ORDER BY 1, sys_from"
            .formatted(columns, loaded, name));
  }

  private String changes(long after, long through) throws SQLException {
    return two.run(
        "SELECT id, n, sys_old_n, sys_op, sys_from - %d, sys_replaced - %1$d FROM changes('#', %d, %d) ORDER BY id"
            .formatted(loaded, after, through));
  }

  @Test
  void anUntouchedRowKeepsItsAuthorAndADeletedOneItsPlace() throws SQLException {
    one.run("UPSERT INTO # VALUES (1, 'a', 11), (3, 'c', 30)");
    one.run("DELETE FROM # WHERE id = 2");
    one.run(WIDEN);
    one.run("ALTER TABLE # SET (shards = 4)");
    long last = one.commit("UPDATE # SET n = 31.5 WHERE id = 3");

    assertThat(versions("#", "id, n"))
        .isEqualTo("1,10.0,0,1;1,11.0,1,null;2,20.0,0,2;3,30.0,1,5;3,31.5,5,null");
    assertThat(changes(loaded, last))
        .isEqualTo("1,11.0,10.0,0,1,0;2,null,20.0,1,2,0;3,31.5,null,0,5,null");
    assertThat(changes(loaded + 2, last - 1)).isEmpty();
    assertThat(changes(0, last)).isEqualTo("1,11.0,null,0,1,null;3,31.5,null,0,5,null");
    assertThat(two.run("SELECT * FROM changes('#', %d, %d) WHERE id = 2".formatted(loaded, last)))
        .isEqualTo("2,null,null,1");
    assertThat(two.run("SELECT max(sys_shard) < 4 FROM # FOR SYSTEM_TIME ALL")).isEqualTo("t");
    try (PreparedStatement count =
        two.connection().prepareStatement("SELECT count(*) FROM changes('" + table + "', ?, ?)")) {
      for (int round = 0; round < 14; round++) {
        count.setLong(1, round % 2 == 0 ? last - 1 : loaded);
        count.setLong(2, last);
        assertThat(Sql.text(count.executeQuery())).isEqualTo(round % 2 == 0 ? "1" : "3");
      }
    }

    two.run("SET delta = " + (loaded + 3));
    assertThat(versions("#", "id")).isEqualTo("1,0,1;1,1,null;2,0,2;3,1,null");
  }

  @Test
  void whatTheRebuildsOwnTransactionWroteIsItsOwn() throws SQLException {
    one.run(
        "BEGIN; UPDATE # SET n = 11 WHERE id = 1; %s; DELETE FROM # WHERE id = 2; COMMIT"
            .formatted(WIDEN));
    assertThat(versions("#", "id, n")).isEqualTo("1,10.0,0,1;1,11.0,1,null;2,20.0,0,1");
  }

  @Test
  void columnsAndNamesAreThoseOfTheLastDelta() throws SQLException {
    one.run("DELETE FROM # WHERE id = 2");
    one.run(WIDEN);
    one.run("ALTER TABLE # ADD COLUMN site INTEGER DEFAULT 5, DROP COLUMN name");
    one.run("ALTER TABLE # ADD COLUMN name JSON, ALTER site SET DEFAULT 6");
    one.run("ALTER TABLE # ALTER site TYPE TEXT");
    one.run("ALTER TABLE # RENAME n TO amount; ALTER TABLE # RENAME TO #_new");
    assertThat(versions("#_new", "*")).isEqualTo("1,10.0,5,null,0,null;2,20.0,5,null,0,1");
  }

  @Test
  void aConversionThatNoCastRepeatsIsRefusedUntilItsPastIsGone() throws SQLException {
    long converted = one.commit("ALTER TABLE # ALTER n TYPE BIGINT USING n * 100");
    long last = one.commit(WIDEN);
    two.refuses(SqlState.NOT_SUPPORTED, "SELECT id FROM # FOR SYSTEM_TIME ALL");
    two.refuses(
        SqlState.NOT_SUPPORTED, "SELECT * FROM changes('#', %d, %d)".formatted(loaded, last));
    assertThat(changes(converted, last)).isEmpty();

    one.run("ALTER TABLE # TRUNCATE HISTORY BEFORE DELTA " + converted);
    assertThat(versions("#", "id, n")).isEqualTo("1,1000.0,1,null;2,2000.0,1,null");
    two.refuses(
        SqlState.HISTORY_GONE, "SELECT * FROM changes('#', %d, %d)".formatted(loaded, last));
  }

  @Test
  void anOldValueThatTheNewTypeCannotHoldIsAnErrorAndNotLeftOut() throws SQLException {
    one.run("UPDATE # SET name = id");
    one.run("ALTER TABLE # ALTER name TYPE INTEGER USING name::integer");
    two.refuses(SqlState.INVALID_TEXT, "SELECT * FROM # FOR SYSTEM_TIME ALL");
  }

  @Test
  void changesGoByTheLastKeyAndAreRefusedWhereThatWasNone() throws SQLException {
    long repeated = one.commit("INSERT INTO # VALUES (3, 'a', 30)");
    long distinct = one.commit("UPDATE # SET name = 'c' WHERE id = 3");
    one.run("ALTER TABLE # DROP CONSTRAINT #_pkey, ADD PRIMARY KEY (name)");
    long last = one.commit("UPDATE # SET id = 9 WHERE name = 'b'");

    assertThat(versions("#", "id, name"))
        .isEqualTo("1,a,0,null;2,b,0,4;3,a,1,2;3,c,2,null;9,b,4,null");
    String query = "SELECT name, id, sys_old_id FROM changes('#', %d, " + last + ") ORDER BY 1";
    assertThat(two.run(query.formatted(distinct))).isEqualTo("b,9,2");
    assertThat(two.run(query.formatted(loaded))).isEqualTo("b,9,2;c,3,null");
    two.refuses(SqlState.NOT_SUPPORTED, query.formatted(repeated));
  }

  @Test
  void equalRowsOfATableWithoutAKeyKeepTheirOwnAuthors() throws SQLException {
    one.run("ALTER TABLE # DROP CONSTRAINT #_pkey");
    long twice = one.commit("INSERT INTO # VALUES (1, 'a', 10)");
    one.run(WIDEN);
    one.run("ALTER TABLE # SET (shards = 2)");
    long last = one.commit("DELETE FROM # WHERE id = 2");

    assertThat(versions("#", "id")).isEqualTo("1,0,null;1,2,null;2,0,5");
    assertThat(
            two.run("SELECT sys_old_id, sys_op FROM changes('#', %d, %d)".formatted(twice, last)))
        .isEqualTo("2,1");
    assertThat(
            two.run(
                "SELECT id, sys_old_id FROM changes('#', %d, %d) ORDER BY 1"
                    .formatted(loaded, last)))
        .isEqualTo("1,null;null,2");
  }

  @Test
  void rowsThatOnlyADroppedKeyColumnToldApartKeepTheirOwnAuthors() throws SQLException {
    one.run("CREATE TABLE #_t (k INTEGER, j INTEGER, v INTEGER, PRIMARY KEY (k, j))");
    one.run("INSERT INTO #_t VALUES (1, 1, 5)");
    one.run("INSERT INTO #_t VALUES (1, 2, 5)");
    one.run("ALTER TABLE #_t SET (shards = 4)");
    one.run("DELETE FROM #_t WHERE j = 1");
    one.run("ALTER TABLE #_t DROP COLUMN j, ADD PRIMARY KEY (k)");
    assertThat(versions("#_t", "k, v")).isEqualTo("1,5,2,5;1,5,3,null");
  }

  @Test
  void rowsThatARebuildMakesAlikeEachStayOneVersion() throws SQLException {
    one.run("UPSERT INTO # VALUES (3, 'a', 10)");
    one.run("UPSERT INTO # VALUES (4, 'a', 10), (5, 'a', 10)");
    one.run("ALTER TABLE # ALTER id TYPE NUMERIC(20, 1)");
    one.run("ALTER TABLE # DROP COLUMN id");
    one.run("ALTER TABLE # SET (shards = 2)");
    assertThat(versions("#", "n")).isEqualTo("10,0,null;10,1,null;10,2,null;10,2,null;20,0,null");
  }

  @Test
  void alikeRowsArePairedByAKeyThatHasSinceBeenDropped() throws SQLException {
    one.run("UPSERT INTO # VALUES (3, 'a', 10)");
    one.run("UPSERT INTO # VALUES (4, 'a', 10)");
    one.run("ALTER TABLE # ALTER id TYPE NUMERIC(20, 1)");
    one.run("ALTER TABLE # SET (shards = 2)");
    one.run("DELETE FROM # WHERE id = 4");
    one.run("ALTER TABLE # ALTER id TYPE TEXT");
    one.run("DELETE FROM # WHERE id = '3.0'");
    one.run("ALTER TABLE # DROP COLUMN id");
    assertThat(versions("#", "n")).isEqualTo("10,0,null;10,1,7;10,2,5;20,0,null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; DELETE FROM # WHERE id = 3; ALTER TABLE # DROP COLUMN id; COMMIT",
        "ALTER TABLE # DROP CONSTRAINT #_pkey / DELETE FROM # WHERE id = 3 / ALTER TABLE # DROP COLUMN id",
        "ALTER TABLE # ALTER id TYPE BIGINT USING -id / DELETE FROM # WHERE id = -3 / ALTER TABLE # DROP COLUMN id",
        "ALTER TABLE # ALTER id TYPE TEXT / ALTER TABLE # DROP CONSTRAINT #_pkey / DELETE FROM # WHERE id = '3' / ALTER TABLE # DROP COLUMN id"
      })
  void alikeRowsThatNothingPairsAreRefused(String script) throws SQLException {
    one.run("UPSERT INTO # VALUES (3, 'a', 10)");
    long last = 0;
    for (String statement : script.split(" / ", -1)) {
      last = one.commit(statement);
    }
    two.refuses(
        SqlState.NOT_SUPPORTED,
        "SELECT n FROM # FOR SYSTEM_TIME ALL WHERE sys_to IS NULL AND sys_from = " + loaded);
    assertThat(two.run("SELECT sys_from FROM # FOR SYSTEM_TIME ALL WHERE n = 20")).isNotEmpty();
    one.run("ALTER TABLE # TRUNCATE HISTORY BEFORE DELTA " + last);
    assertThat(two.run("SELECT n FROM # FOR SYSTEM_TIME ALL ORDER BY 1")).isEqualTo("10;20");
  }

  @Test
  void aHiddenKeyIsNotGivenTheAuthorOfARowThatOnlyLookedAlike() throws SQLException {
    long both = one.commit("UPSERT INTO # VALUES (3, 'a', 10)");
    one.run("ALTER TABLE # DROP CONSTRAINT #_pkey");
    long keyless = one.commit("UPDATE # SET n = id WHERE id = 2");
    one.run("UPDATE # SET n = id WHERE id <> 2");
    long last = one.commit("ALTER TABLE # DROP COLUMN id");
    assertThat(versions("#", "n")).isEqualTo("1,4,null;2,3,null;3,4,null;10,0,4;10,1,4;20,0,3");
    two.refuses(SqlState.NOT_SUPPORTED, "SELECT sys_row, sys_from FROM # FOR SYSTEM_TIME ALL");
    String query = "SELECT n, sys_replaced - %d FROM changes('#', %d, %d)";
    two.refuses(SqlState.NOT_SUPPORTED, query.formatted(loaded, both, last));
    assertThat(two.run(query.formatted(loaded, keyless, last) + " ORDER BY 1"))
        .isEqualTo("1,2;3,2");
  }

  @Test
  void aTransactionThatRebuildsATableIsNotGivenAPartOfItsHistory() throws SQLException {
    one.run("BEGIN; " + WIDEN);
    one.refuses(SqlState.NOT_SUPPORTED, "SELECT * FROM # FOR SYSTEM_TIME ALL");
    one.run("ROLLBACK");
    one.run("DELETE FROM #");
    assertThat(
            one.run("BEGIN; %s; SELECT n FROM # FOR SYSTEM_TIME ALL ORDER BY 1".formatted(WIDEN)))
        .isEqualTo("10.0;20.0");
    one.run("COMMIT");
    assertThat(
            one.run(
                "BEGIN; ALTER TABLE # ADD x INT DEFAULT 1; SELECT n, x FROM # FOR SYSTEM_TIME ALL ORDER BY 1"))
        .isEqualTo("10.0,1;20.0,1");
  }

  @Test
  void otherShardsKeepRightsViewsKeysAndReadsMeanwhile() throws SQLException {
    one.run("CREATE VIEW #_past AS SELECT id, sys_from FROM # FOR SYSTEM_TIME ALL");
    one.run("CREATE MATERIALIZED VIEW #_sum AS SELECT name, sum(n) FROM # GROUP BY name");
    one.run("CREATE TABLE #_child (id BIGINT PRIMARY KEY REFERENCES #); CREATE INDEX ON # (n)");
    one.run("GRANT SELECT ON #_past TO #_ann; GRANT SELECT ON # TO #_bob");
    bob.refuses(SqlState.NOT_PERMITTED, "ALTER TABLE # SET (shards = 8)");

    one.run("BEGIN; ALTER TABLE # SET (shards = 8, retain_history = '7 years')");
    assertThat(bob.rows()).isEqualTo("1,a,10;2,b,20");
    long rebuilt = one.commit("COMMIT");

    String shape = "SELECT shards, retain_history FROM sys.tables WHERE table_name = '#'";
    assertThat(two.run(shape)).isEqualTo("8,7 years");
    assertThat(bob.run("SELECT name FROM # WHERE id = 2")).isEqualTo("b");
    assertThat(bob.run("SELECT id FROM # WHERE n = 10")).isEqualTo("1");
    assertThat(ann.run("SELECT DISTINCT sys_from FROM #_past")).isEqualTo("" + loaded);
    assertThat(two.run("SELECT * FROM #_sum ORDER BY 1")).isEqualTo("a,10;b,20");
    two.refuses(SqlState.FOREIGN_KEY_VIOLATION, "INSERT INTO #_child VALUES (3)");
    assertThat(
            two.run(
                "SELECT detail FROM sys.events WHERE kind = 'alter_table' AND latest_delta = "
                    + rebuilt))
        .isEqualTo("change the shards from 64 to 8");

    assertThat(one.commit("ALTER TABLE # SET (shards = 8)")).isEqualTo(rebuilt);
    one.run("DELETE FROM #; ALTER TABLE # RESET (shards)");
    one.run("RESTORE TABLE # TO DELTA " + loaded);
    assertThat(two.run(shape)).isEqualTo("64,7 years");
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @Test
  void aConditionOnTheKeyReachesEachGeneration() throws SQLException {
    one.run(WIDEN);
    assertThat(two.run("EXPLAIN SELECT * FROM # FOR SYSTEM_TIME ALL WHERE id = 2").split(";"))
        .filteredOn(it -> it.contains("history"))
        .hasSize(2)
        .allMatch(it -> it.contains("key"));
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  /** A twin gets the same writes in the same deltas, and has today's types from the start. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aRebuiltTableHasTheHistoryOfOneThatNeverWas(long seed) throws SQLException {
    Random random = new Random(seed);
    one.run(
        "CREATE TABLE #_a (k SMALLINT PRIMARY KEY, n INT, f FLOAT8, j JSONB) WITH (shards = 2)");
    one.run(
        "CREATE TABLE #_b (k BIGINT PRIMARY KEY, n NUMERIC(20,2), f FLOAT8, j JSONB) WITH (shards = 2)");
    List<Long> deltas = new ArrayList<>(List.of(one.commit("SELECT 1")));
    List<String> rebuilds =
        List.of(
            "ALTER k TYPE INT",
            "ALTER k TYPE BIGINT",
            "ALTER n TYPE NUMERIC(12,1)",
            "ALTER n TYPE BIGINT",
            "SET (shards = 1)",
            "SET (shards = 4)");
    for (int step = 0; step < 24; step++) {
      String change =
          random.nextInt(4) == 0
              ? "DELETE FROM @ WHERE k = " + random.nextInt(5)
              : "UPSERT INTO @ VALUES (%d, nullif(%d, 0), '%s', '%s')"
                  .formatted(
                      random.nextInt(5),
                      random.nextInt(3),
                      List.of("0", "-0", "NaN").get(random.nextInt(3)),
                      List.of("1.0", "1.00").get(random.nextInt(2)));
      deltas.add(one.commit(change.replace("@", "#_a") + "; " + change.replace("@", "#_b")));
      if (random.nextInt(3) == 0) {
        one.run("ALTER TABLE #_a " + rebuilds.get(random.nextInt(rebuilds.size())));
      }
    }
    long last = one.commit("ALTER TABLE #_a ALTER n TYPE NUMERIC(20,2)");

    assertThat(versions("#_a", "*")).isNotEmpty().isEqualTo(versions("#_b", "*"));
    for (long after : deltas) {
      String query =
          "SELECT *, sys_from, sys_old_n, sys_old_f, sys_old_j FROM changes('@', %d, %d) ORDER BY k"
              .formatted(after, last);
      assertThat(two.run(query.replace("@", "#_a"))).isEqualTo(two.run(query.replace("@", "#_b")));
    }
  }
}
