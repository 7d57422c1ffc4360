package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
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
  @ExpectedToFail(value = "both are compared as doubles", withExceptions = SQLException.class)
  void aNumericChildFindsItsRealParent() throws SQLException {
    one.run("CREATE TABLE #p (id INT PRIMARY KEY, r REAL UNIQUE); INSERT INTO #p VALUES (1, 0.3)");
    one.run("CREATE TABLE #c (n NUMERIC REFERENCES #p (r) ON DELETE CASCADE)");
    one.run("INSERT INTO #c VALUES (0.3)");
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
}
