package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A repeat under a committed label changes nothing, and hears that it has committed. */
class RepeatedLabelsTest extends GatewayTest {
  private void repeat(String label, String script) throws SQLException {
    String labelled = "SET LOCAL label = '#" + label + "'; " + script;
    one.run(labelled);
    assertThat(two.refuses(SqlState.UNIQUE_VIOLATION, labelled).getConstraint()).isEqualTo("label");
  }

  @Test
  void thoughTheStatementThatMadeItsDeltaNowFindsNothingToDo() throws SQLException {
    one.run(
        "CREATE SEQUENCE #s; CREATE SEQUENCE #d; ALTER TABLE # ALTER n SET DEFAULT nextval('#d')");
    repeat("a", "CREATE TABLE IF NOT EXISTS #x AS SELECT 1 AS id; ALTER SEQUENCE #s RESTART 100");
    repeat("b", "DROP SEQUENCE IF EXISTS #d CASCADE; ALTER SEQUENCE #s RESTART 100");
  }

  @Test
  void thoughItsSchemaIsGone() throws SQLException {
    one.run("CREATE SCHEMA #s");
    repeat(
        "",
        "CREATE TABLE #s.t AS SELECT 3 AS id; INSERT INTO # TABLE #s.t; DROP SCHEMA #s CASCADE");
  }
}
