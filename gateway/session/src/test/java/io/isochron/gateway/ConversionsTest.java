package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The values that a change of type gives, and those that a RESTORE across one brings back. */
class ConversionsTest extends GatewayTest {
  @Test
  void everyUsingReadsTheRowAsItWasBeforeTheStatement() throws SQLException {
    one.run("ALTER TABLE # ALTER n TYPE BIGINT USING id, ALTER id TYPE INT USING n");
    assertThat(two.rows()).isEqualTo("10,a,1;20,b,2");
  }

  @Test
  void aUsingReadsTheOldTypeOfAColumnThatIsOnlyWidened() throws SQLException {
    one.run("ALTER TABLE # ADD r REAL DEFAULT 0.1");
    one.run("ALTER TABLE # ALTER r TYPE FLOAT8, ALTER name TYPE TEXT USING r::text");
    assertThat(two.run("SELECT DISTINCT name, r FROM #")).isEqualTo("0.1,0.10000000149011612");
  }

  @Test
  void aUsingReadsAColumnThatItsStatementDrops() throws SQLException {
    one.run("ALTER TABLE # DROP n, ALTER name TYPE TEXT USING name || n, ADD n INT DEFAULT 3");
    assertThat(two.rows()).isEqualTo("1,a10,3;2,b20,3");
  }

  @Test
  void aStatementChangesTheTypeOfAColumnOnce() {
    one.refuses(SqlState.NOT_SUPPORTED, "ALTER TABLE # ALTER n TYPE BIGINT, ALTER n TYPE TEXT");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 200_000})
  void theUsingOfAKeyRunsOnceForEachRow(int rows) throws SQLException {
    one.run("UPSERT INTO # SELECT g, 'x', g FROM generate_series(1, %d) g".formatted(rows));
    one.run("CREATE SEQUENCE #_s MINVALUE 0 MAXVALUE %d CYCLE".formatted(rows - 1));
    one.run("CREATE SEQUENCE #_numbers");
    one.run("ALTER TABLE # ALTER id TYPE INT USING nextval('#_numbers')");
    assertThat(two.run("SELECT min(id), max(id) FROM #")).isEqualTo("1," + rows);
    one.run("INSERT INTO # VALUES (0, 'one more than the cycle', 0)");
    one.refuses(SqlState.UNIQUE_VIOLATION, "ALTER TABLE # ALTER id TYPE INT USING nextval('#_s')");
    assertThat(two.run("SELECT count(*) FROM #")).isEqualTo(Integer.toString(rows + 1));
  }

  @Test
  void aRestoreRepeatsNoLossOfATypeInBetween() throws SQLException {
    long whole =
        one.commit(
            "ALTER TABLE # ADD price NUMERIC(8,2), ADD seen TIMESTAMP;"
                + "UPDATE # SET price = 1.25, seen = '2026-03-04 05:06'");
    one.run("ALTER TABLE # ALTER price TYPE INT, ALTER seen TYPE DATE");
    one.run("ALTER TABLE # ALTER price TYPE NUMERIC(9,3), ALTER seen TYPE TIMESTAMP");
    one.run("RESTORE TABLE # TO DELTA " + whole);
    assertThat(two.run("SELECT DISTINCT price, seen FROM #"))
        .isEqualTo("1.250,2026-03-04 05:06:00");
  }

  @Test
  void aRestoreGoesThroughATypeInBetweenWhereNoCastLeadsPastIt() throws SQLException {
    long first =
        one.commit(
            "ALTER TABLE # ADD paid BOOLEAN; UPDATE # SET paid = id = 1, name = id || '.25'");
    one.run(
        "ALTER TABLE # ALTER paid TYPE INT USING paid::int,"
            + " ALTER name TYPE NUMERIC(8,2) USING name::numeric");
    one.run("ALTER TABLE # ALTER paid TYPE NUMERIC(3,1), ALTER name TYPE INT");
    one.run("DELETE FROM #");
    one.run("RESTORE TABLE # TO DELTA " + first);
    assertThat(two.rows()).isEqualTo("1,1,10,1.0;2,2,20,0.0");
  }

  @Test
  void aRestoreAcrossARebuildGivesNewerColumnsTheirDefaults() throws SQLException {
    long three = one.commit("INSERT INTO # VALUES (3, 'c', 30)");
    one.run("ALTER TABLE # ADD fee INT DEFAULT 0, ADD note JSON, ADD at TIMESTAMPTZ DEFAULT now()");
    one.run("UPDATE # SET fee = 9 WHERE id = 1; UPDATE # SET note = '[]' WHERE id = 2");
    one.run("ALTER TABLE # ALTER id TYPE INT, ALTER fee TYPE BIGINT USING fee * 100");
    long restored = one.commit("RESTORE TABLE # TO DELTA " + three);
    assertThat(two.run("SELECT DISTINCT fee, note::text FROM #")).isEqualTo("0,null");
    assertThat(two.run("SELECT row_count FROM sys.deltas WHERE delta = " + restored))
        .isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RENAME n TO cents; COMMIT; ALTER TABLE # ALTER cents TYPE BIGINT USING cents * 100",
        "RENAME n TO cents; ALTER TABLE # ALTER cents TYPE BIGINT USING cents * 100",
        "ALTER n TYPE BIGINT USING n * 100; COMMIT; ALTER TABLE # RENAME n TO cents",
        "ALTER n TYPE BIGINT USING n * 100; ALTER TABLE # RENAME n TO cents",
        "ALTER n TYPE INT USING n * 10; COMMIT; ALTER TABLE # RENAME n TO cents;"
            + "ALTER TABLE # ALTER cents TYPE INT USING cents * 10"
      })
  void aRestoreIsRefusedForAConvertedColumnUnderAnyName(String changes) throws SQLException {
    one.run("ALTER TABLE # " + changes);
    one.run("DELETE FROM # WHERE id = 2");
    one.refuses(SqlState.NOT_SUPPORTED, "RESTORE TABLE # TO DELTA " + loaded);
    assertThat(two.rows()).isEqualTo("1,a,1000");
    one.run("ALTER TABLE # DROP cents");
    one.run("RESTORE TABLE # TO DELTA " + loaded);
    assertThat(two.rows()).isEqualTo("1,a;2,b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE #_sums ADD CHECK (a < b)",
        "ALTER TABLE #_sums ADD CHECK (a < b) NOT VALID",
        "ALTER TABLE #_sums ADD UNIQUE (a, b)",
        "ALTER TABLE #_sums ADD PRIMARY KEY (a, b)",
        "CREATE UNIQUE INDEX ON #_sums (a) WHERE b > 0",
        "CREATE VIEW #_both AS SELECT a, b FROM #_sums",
        "ALTER TABLE #_sums ADD FOREIGN KEY (a, b) REFERENCES #_pairs",
        "ALTER TABLE #_sums ADD UNIQUE (a, b); ALTER TABLE #_pairs ADD FOREIGN KEY (a, b) REFERENCES #_sums (a, b)"
      })
  void whatGoesWithADroppedColumnDoesNotHoldUpAUsingThatReadsIt(String dependent)
      throws SQLException {
    one.run(
        "CREATE TABLE #_sums (a INT, b INT); CREATE TABLE #_pairs (a INT, b INT, PRIMARY KEY (a, b))");
    one.run("INSERT INTO #_sums VALUES (1, 5), (3, 5); INSERT INTO #_pairs VALUES (1, 5), (3, 5)");
    one.run(dependent);
    one.run("ALTER TABLE #_sums DROP b CASCADE, ALTER a TYPE TEXT USING a % 2 + b");
    assertThat(two.run("TABLE #_sums")).isEqualTo("6;6");
  }
}
