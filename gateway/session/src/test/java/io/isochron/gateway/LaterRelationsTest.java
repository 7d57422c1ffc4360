package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What comes onto the search path later hides no table from a read of an earlier delta. */
class LaterRelationsTest extends GatewayTest {
  private static final String BY_KEY = "SELECT n FROM # WHERE id = 1";
  private static final String VIEW = "CREATE OR REPLACE VIEW #_s.# AS SELECT 1 AS id, 99 AS n";
  private static final String WRITE = "UPDATE public.# SET n = n + 1";

  @BeforeEach
  void searchAnotherSchemaFirst() throws SQLException {
    one.run("CREATE SCHEMA #_s; SET search_path = #_s, public");
  }

  @ParameterizedTest
  @ValueSource(strings = {VIEW, "CREATE SEQUENCE #_s.#", WRITE + "; " + VIEW})
  void aTaggedRunRepeats(String later) throws SQLException {
    one.run("CREATE TAG #");
    try {
      for (String change : new String[] {later, WRITE}) {
        one.run(change);
        one.run("SET delta = '#'");
        assertThat(one.run(BY_KEY)).isEqualTo("10");
        assertThat(one.run("SELECT sum(n) FROM #")).isEqualTo("30");
        one.run("RESET delta");
      }
    } finally {
      two.run("DROP TAG #");
    }
  }

  @Test
  void aNewViewCountsAtOnceThoughTheLatestDeltaIsTagged() throws SQLException {
    assertThat(one.run(BY_KEY)).isEqualTo("10");
    one.run("CREATE TAG #");
    one.run(VIEW);
    String read = one.run(BY_KEY);
    one.run("DROP TAG #");
    assertThat(read).isEqualTo("99");
  }

  @Test
  void aViewCountsFromTheDeltaAtWhichItWasFirstMade() throws SQLException {
    long with = one.commit(WRITE);
    one.run(VIEW);
    one.run(WRITE);
    one.run(VIEW);
    one.run("SET delta = " + loaded);
    assertThat(one.run(BY_KEY)).isEqualTo("10");
    one.run("SET delta = " + with);
    assertThat(one.run(BY_KEY)).isEqualTo("99");
  }

  @ParameterizedTest
  @ValueSource(strings = {"; ", "; COMMIT; "})
  void aTaggedRunOfAViewRepeatsOnceThatIsMadeAgain(String between) throws SQLException {
    one.run(VIEW);
    one.run("CREATE TAG #");
    try {
      for (int i = 0; i < 2; i++) {
        one.run(String.join(between, "DROP VIEW #", WRITE, VIEW));
        one.run("SET delta = '#'");
        assertThat(one.run(BY_KEY)).isEqualTo("99");
        one.run("RESET delta");
      }
    } finally {
      two.run("DROP TAG #");
    }
  }

  @Test
  void aDroppedViewHidesATableAtJustTheDeltasThatHadIt() throws SQLException {
    long with = one.commit(WRITE);
    one.run(VIEW);
    one.run(WRITE);
    one.run("DROP VIEW #");
    long without = one.commit(WRITE);
    one.run(WRITE);
    assertThat(one.run(BY_KEY)).isEqualTo("14");

    one.run("SET delta = " + with);
    one.refuses(SqlState.UNDEFINED_TABLE, BY_KEY);
    two.run(VIEW);
    assertThat(one.run(BY_KEY)).isEqualTo("99");
    one.run("SET delta = " + without);
    assertThat(one.run(BY_KEY)).isEqualTo("13");
  }

  @Test
  void aViewThatCommitsAfterATagIsNoPartOfItsRun() throws SQLException {
    two.run("BEGIN; " + VIEW);
    one.run("CREATE TAG #");
    two.run("COMMIT");
    one.run("SET delta = '#'");
    String read = one.run(BY_KEY);
    two.run("DROP TAG #");
    assertThat(read).isEqualTo("10");
  }
}
