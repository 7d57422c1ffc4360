package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A small write takes no lock, so its commit checks what its table's name means. */
class OvertakenNamesTest extends WithUsers {
  /** Runs a statement just before the catalog hears of the second gateway's next small write. */
  private void overtakeWith(String statement) {
    LaggingCatalog catalog = SmallCluster.CATALOGS.get(1);
    catalog.intercept(
        command -> {
          if (command instanceof Command.WriteRows) {
            catalog.intercept(UnaryOperator.identity());
            try {
              one.run(statement);
            } catch (SQLException e) {
              throw new IllegalStateException(e);
            }
          }
          return command;
        });
  }

  @Test
  void itsRowsGoToATableThatHasComeEarlierOnThePath() throws SQLException {
    two.run("SET search_path = #_s, public");
    overtakeWith("CREATE SCHEMA #_s; CREATE TABLE #_s.# (LIKE # INCLUDING ALL)");
    two.run("UPSERT INTO # VALUES (3, 'c', 30)");
    assertThat(one.run("TABLE #_s.#")).isEqualTo("3,c,30");
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @Test
  void itIsRefusedOnceItsUserMayNotUseTheSchema() throws SQLException {
    one.run("CREATE SCHEMA #_s; CREATE TABLE #_s.t (id INT PRIMARY KEY)");
    one.run("GRANT USAGE ON SCHEMA #_s TO #_ann; GRANT ALL ON #_s.t TO #_ann");
    overtakeWith("REVOKE USAGE ON SCHEMA #_s FROM #_ann");
    ann.refuses(SqlState.NOT_PERMITTED, "UPSERT INTO #_s.t VALUES (1)");
    assertThat(one.run("TABLE #_s.t")).isEmpty();
  }
}
