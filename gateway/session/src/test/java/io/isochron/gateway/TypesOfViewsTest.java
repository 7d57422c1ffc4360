package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No view outlives a type that its query names. */
class TypesOfViewsTest extends GatewayTest {
  private static final String VIEW = "CREATE VIEW #_view AS SELECT 'paid'::#_s.stage::text";
  private static final String DROP = "DROP TYPE #_s.stage";
  private static final String RENAME = "ALTER TYPE #_s.stage RENAME TO phase";

  @BeforeEach
  void createType() throws SQLException {
    one.run("CREATE SCHEMA #_s; CREATE TYPE #_s.stage AS ENUM ('paid')");
  }

  @ParameterizedTest
  @ValueSource(strings = {DROP, RENAME})
  void anUncommittedViewHoldsItsType(String loss) throws SQLException {
    one.run("BEGIN;" + VIEW);
    two.refuses(SqlState.TABLE_BUSY, loss);
    one.run("COMMIT");
    assertThat(two.run("TABLE #_view")).isEqualTo("paid");
  }

  @ParameterizedTest
  @ValueSource(strings = {DROP, RENAME})
  void aViewCannotNameATypeThatIsGoing(String loss) throws SQLException {
    one.run("BEGIN;" + loss);
    two.refuses(SqlState.TABLE_BUSY, VIEW);
  }

  @ParameterizedTest
  @ValueSource(strings = {DROP, RENAME})
  void aViewThatOvertakesTheLossOfItsTypeStopsIt(String loss) throws SQLException {
    overtakeNextDefinitionBy(VIEW);
    one.refuses(SqlState.DEPENDED_ON, loss);
    assertThat(two.run("TABLE #_view")).isEqualTo("paid");
  }

  @ParameterizedTest
  @ValueSource(strings = {DROP, RENAME})
  void aViewWhoseTypeIsLostMeanwhileIsNotMade(String loss) {
    overtakeNextDefinitionBy(loss);
    one.refuses(SqlState.UNDEFINED_OBJECT, VIEW);
  }

  @Test
  void aViewGoesWithTheSchemaOfItsType() throws SQLException {
    one.run(VIEW);
    one.run("DROP SCHEMA #_s CASCADE");
    two.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_view");
  }
}
