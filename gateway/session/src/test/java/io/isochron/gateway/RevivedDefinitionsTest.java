package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What ROLLBACK TO brings back shares no id with anything, and names nothing that is gone. */
class RevivedDefinitionsTest extends WithUsers {
  @Test
  void aGrantOnOneViewOpensNoOther() throws SQLException {
    one.run("BEGIN; CREATE VIEW #_secret AS TABLE #; SAVEPOINT s; DROP VIEW #_secret");
    two.run("CREATE VIEW #_count AS SELECT count(*) FROM #");
    one.run("ROLLBACK TO s; COMMIT; GRANT SELECT ON #_count TO #_ann");
    assertThat(ann.run("TABLE #_count")).isEqualTo("2");
    ann.refuses(SqlState.NOT_PERMITTED, "TABLE #_secret");
  }

  @Test
  void droppingOneTypeLeavesTheColumnsOfAnother() throws SQLException {
    one.run("BEGIN; CREATE TYPE #_colour AS ENUM ('red'); SAVEPOINT s; DROP TYPE #_colour");
    two.run("CREATE TYPE #_state AS ENUM ('paid'); ALTER TABLE # ADD state #_state DEFAULT 'paid'");
    one.run("ROLLBACK TO s; COMMIT; DROP TYPE #_colour CASCADE");
    assertThat(one.rows()).isEqualTo("1,a,10,paid;2,b,20,paid");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE # PURGE", "ALTER TABLE # TRUNCATE HISTORY BEFORE DELTA %d"})
  void aTagDoesNotComeBackOnceItsDeltaIsGone(String loss) throws SQLException {
    long later = one.commit("DELETE FROM #");
    one.run(
        "BEGIN; CREATE TAG #_tag AS OF DELTA %d FOR TABLE #; SAVEPOINT s; DROP TAG #_tag"
            .formatted(loaded));
    two.run(loss.formatted(later));
    one.refuses(SqlState.ROLLED_BACK, "ROLLBACK TO s");
    one.refuses(SqlState.FAILED_TRANSACTION, "COMMIT");
    assertThat(two.run("SELECT * FROM sys.tags")).doesNotContain(table + "_tag");
  }

  @Test
  void aUserWhoHasMadeAConsumerMeanwhileIsNotDropped() throws SQLException {
    one.run("ALTER TABLE # OWNER TO #_ann");
    one.run("BEGIN; ALTER TABLE # OWNER TO #_bob; DROP USER #_ann");
    ann.run("CREATE CONSUMER #_feed FOR TABLE #");
    try {
      one.refuses(SqlState.ROLLED_BACK, "COMMIT");
    } finally {
      two.run("DROP CONSUMER #_feed");
    }
  }

  @Test
  void aCursorEndsWithItsViewThoughAnotherGetsTheNameAndTheGrant() throws SQLException {
    one.run("CREATE VIEW #_v AS TABLE #; GRANT SELECT ON #_v TO #_ann");
    Sql reader = logIn(0, "ann", PASSWORD);
    reader.run("BEGIN; DECLARE c CURSOR FOR TABLE #_v");
    one.run("DROP VIEW #_v");
    one.run("CREATE VIEW #_v AS SELECT 1 AS n; GRANT SELECT ON #_v TO #_ann");
    reader.refuses(SqlState.NOT_PERMITTED, "FETCH ALL FROM c");
  }
}
