package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Values that no cast converts are converted as in PostgreSQL 18. */
class ConversionEdgesTest extends GatewayTest {
  @Test
  void theArgumentsOfExecuteAreConvertedAsByAssignment() throws SQLException {
    one.run("CREATE SEQUENCE #s; PREPARE p (INT, BOOLEAN, TEXT) AS SELECT $1, $2::text, $3");
    one.refuses(SqlState.TYPE_MISMATCH, "EXECUTE p (true, true, '')");
    one.refuses(SqlState.TYPE_MISMATCH, "EXECUTE p (nextval('#s'), 1, '')");
    assertThat(one.run("EXECUTE p (2.6, 'yes', 4)")).isEqualTo("3,true,4");
    assertThat(one.run("EXECUTE p (nextval('#s'), NULL, NULL)")).isEqualTo("1,null,null");
  }

  @Test
  void aNumericChildFindsItsRealParent() throws SQLException {
    one.run("CREATE TABLE #p (id INT PRIMARY KEY, r REAL UNIQUE); INSERT INTO #p VALUES (1, 0.3)");
    one.run("CREATE TABLE #c (n NUMERIC REFERENCES #p (r) ON DELETE CASCADE)");
    one.run("INSERT INTO #c VALUES (0.3)");
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, "INSERT INTO #c VALUES (0.31)");
    one.run("ALTER TABLE #c ADD FOREIGN KEY (n) REFERENCES #p (r) ON DELETE CASCADE");
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, "ALTER TABLE #p ALTER r TYPE FLOAT8");
    one.run("DELETE FROM #p");
    assertThat(one.run("SELECT count(*) FROM #c")).isEqualTo("0");
  }

  @Test
  @ExpectedToFail(
      value = "a condition's strings take the column's new type",
      withExceptions = SQLException.class)
  void aChecksPaddedStringStaysACharWhenItsColumnBecomesText() throws SQLException {
    one.run("CREATE TABLE #c (c CHAR(4) CHECK (c = 'b ')); INSERT INTO #c VALUES ('b')");
    one.run("ALTER TABLE #c ALTER c TYPE TEXT");
    assertThat(one.run("TABLE #c")).isEqualTo("b");
  }

  @ParameterizedTest
  @CsvSource({"REAL, NUMERIC, n + 0.3", "CHAR(6), TEXT, n || ' '"})
  void tooManyChildrenForLookupsAreStillComparedAsTheirParents(
      String parent, String child, String value) throws SQLException {
    String rows = " SELECT n, " + value + " FROM generate_series(1, 600) n";
    one.run("CREATE TABLE #p (id INT PRIMARY KEY, v " + parent + " UNIQUE)");
    one.run(
        "CREATE TABLE #c (id INT PRIMARY KEY, v "
            + child
            + " REFERENCES #p (v) ON DELETE CASCADE)");
    one.run("INSERT INTO #p" + rows);
    one.run("INSERT INTO #c" + rows);
    one.run("DELETE FROM #p WHERE id > 1");
    assertThat(one.run("SELECT id FROM #c")).isEqualTo("1");
  }
}
