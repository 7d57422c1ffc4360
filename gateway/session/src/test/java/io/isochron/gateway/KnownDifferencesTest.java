package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Small things that do not yet behave as in PostgreSQL 18. */
class KnownDifferencesTest extends WithUsers {
  @Test
  @ExpectedToFail(value = "only the updated row is tested", withExceptions = AssertionError.class)
  void aCheckHoldsForARowThatIsOnlyProposed() throws SQLException {
    one.run("ALTER TABLE # ADD CHECK (n > 0)");
    one.refuses(
        SqlState.CHECK_VIOLATION,
        "INSERT INTO # VALUES (1, 'a', -1) ON CONFLICT (id) DO UPDATE SET n = 5");
  }

  @Test
  @ExpectedToFail(value = "modes are kept by the bare name", withExceptions = AssertionError.class)
  void aConstraintIsDeferredOnlyInTheSchemaThatIsNamed() throws SQLException {
    one.run("CREATE SCHEMA #_app; CREATE TABLE #_app.t (n INT CONSTRAINT #_u UNIQUE DEFERRABLE)");
    one.run("ALTER TABLE # ADD CONSTRAINT #_u UNIQUE (n) DEFERRABLE");
    one.run("BEGIN; SET CONSTRAINTS #_app.#_u DEFERRED");
    one.refuses(SqlState.UNIQUE_VIOLATION, "INSERT INTO # VALUES (3, 'c', 10)");
  }

  @Test
  @ExpectedToFail(value = "it is set once, at the login", withExceptions = AssertionError.class)
  void isSuperuserFollowsTheRole() throws SQLException {
    assertThat(one.run("SET ROLE #_bob; SHOW is_superuser")).isEqualTo("off");
  }

  @Test
  @ExpectedToFail(
      value = "an equal value counts as unchanged",
      withExceptions = AssertionError.class)
  void anUpdateCascadesThoughOnlyTheScaleChanges() throws SQLException {
    one.run("CREATE TABLE #p (id INT PRIMARY KEY, v NUMERIC UNIQUE)");
    one.run("CREATE TABLE #c (v NUMERIC REFERENCES #p (v) ON UPDATE CASCADE)");
    one.run("INSERT INTO #p VALUES (1, 1.0); INSERT INTO #c VALUES (1.0)");
    one.run("UPDATE #p SET v = 1.000");
    assertThat(one.run("SELECT v::text FROM #c")).isEqualTo("1.000");
  }

  @Test
  @ExpectedToFail(
      value = "the rows are written anew, and tested",
      withExceptions = SQLException.class)
  void aSerialColumnIsAddedToRowsThatAnUnvalidatedCheckTolerates() throws SQLException {
    one.run("ALTER TABLE # ADD CHECK (n > 10) NOT VALID");
    one.run("ALTER TABLE # ADD number SERIAL");
    assertThat(one.run("SELECT sum(number) FROM #")).isEqualTo("3");
  }
}
