package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A resumed write keeps what its transaction read, and is its new connection's alone. */
class ResumedWritesTest extends GatewayTest {
  @Test
  void aResumedWriteDoesNotOverwriteWhatItsTransactionNeverSaw() throws SQLException {
    for (String start :
        List.of(
            "SELECT n FROM # WHERE id = 1; SELECT write_id()",
            "SELECT write_id(); SELECT n FROM # WHERE id = 1",
            "SELECT write_id(); SELECT sum(n) FROM #")) {
      one.run("BEGIN; " + start);
      String write = two.run("SELECT max(write_id) FROM sys.writes");
      String balance = two.run("UPDATE # SET n = n + 50 WHERE id = 1 RETURNING n");
      part(write, 0).run("UPSERT INTO # VALUES (1, 'a', 11)");
      two.run("BEGIN; SELECT resume_write(" + write + ")");
      two.run("SELECT read_delta(), write_id()");
      two.refuses(SqlState.ROLLED_BACK, "COMMIT");
      one.run("ROLLBACK");
      assertThat(one.run("SELECT n FROM # WHERE id = 1")).isEqualTo(balance);
    }
  }

  @Test
  void oneThatHasReadNothingCommitsOverAnEarlierChange() throws SQLException {
    String write = one.run("BEGIN; SELECT write_id()");
    two.run("UPDATE # SET n = 0");
    part(write, 0).run("UPSERT INTO # VALUES (1, 'a', 11)");
    two.run("BEGIN; SELECT resume_write(" + write + "); COMMIT");
    assertThat(two.rows()).isEqualTo("1,a,11;2,b,0");
  }

  @Test
  void nothingThatTheFormerConnectionSendsTouchesTheWrite() throws SQLException {
    int round = 0;
    for (String late :
        List.of(
            "UPSERT INTO # SELECT i, 'late', 1 / (i - 3) FROM generate_series(1, 5) i",
            "UPSERT INTO # VALUES (9, 'late', 9)",
            "COMMIT",
            "SET LOCAL label = '#other'; COMMIT",
            "SET LOCAL label = '#other'; SELECT write_id()")) {
      String label = table + "-" + ++round;
      String write = one.run("BEGIN; SET LOCAL label = '" + label + "'; SELECT write_id()");
      one.run("UPSERT INTO # VALUES (1, 'whole', 1); UPSERT INTO # (id, n) VALUES (1, 5)");
      two.run("BEGIN; SELECT resume_write(" + write + ")");
      one.refuses(SqlState.NOT_PERMITTED, late);
      one.run("ROLLBACK");
      two.run("UPSERT INTO # VALUES (2, 'more', " + round + "); COMMIT");
      assertThat(two.rows()).as(late).isEqualTo("1,whole,5;2,more," + round);
      assertThat(two.run("SELECT label FROM sys.deltas WHERE delta = last_commit_delta()"))
          .isEqualTo(label);
    }
  }
}
