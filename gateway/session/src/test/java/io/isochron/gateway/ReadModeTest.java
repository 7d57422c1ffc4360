package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code read_mode} and {@code min_delta}, on a gateway that has not heard of the last delta. */
class ReadModeTest extends GatewayTest {
  private static final String MONOTONIC = "SET read_mode = 'monotonic'";
  private static final String BY_KEY = "SELECT n FROM # WHERE id = 1";
  private static final List<String> READS =
      List.of(BY_KEY, BY_KEY, "SELECT n + 0 FROM # WHERE id = 1", "SELECT min(n) FROM #");

  private final LaggingCatalog readers = SmallCluster.CATALOGS.get(1);

  private CatalogState latestState() {
    readers.catchUp();
    return Futures.join(readers.fresh(Duration.ofMinutes(1)));
  }

  /** Row 1 goes from 10 to 11, which the second gateway learns only by a proof. */
  private long changeUnheard() throws SQLException {
    CatalogState before = latestState();
    long delta = one.commit("UPDATE # SET n = 11 WHERE id = 1");
    readers.show(before, latestState());
    return delta;
  }

  private static void assertReads(Sql sql, String value) throws SQLException {
    for (String read : READS) {
      assertThat(sql.run(read)).as(read).isEqualTo(value);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "preferQueryMode=simple"})
  void aMonotonicReadAsksForNoProofEvenAsItsConnectionsFirst(String options) throws SQLException {
    Sql reader = open(1, options);
    reader.run(MONOTONIC);
    changeUnheard();
    readers.cutOff(true);

    assertReads(reader, "10");
    assertThat(reader.run("SELECT read_delta()")).isEqualTo("" + loaded);
    reader.run("BEGIN");
    assertReads(reader, "10");
    reader.run("COMMIT");

    for (String unusual :
        List.of(
            "SELECT count(*) FROM sys.tables",
            "SELECT n FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded + " WHERE id = 1",
            "SELECT n FROM # UNION ALL SELECT n FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded,
            "SELECT n FROM # FOR SYSTEM_TIME AS OF TIMESTAMPTZ '2999-01-01'")) {
      Sql.refused(SqlState.UNAVAILABLE, () -> reader.run(unusual));
    }
    reader.run("RESET read_mode");
    Sql.refused(SqlState.UNAVAILABLE, () -> reader.run(BY_KEY));
  }

  @Test
  void itIsNoOlderThanWhatItsConnectionHasSeenWhateverIsReset() throws SQLException {
    changeUnheard();
    assertThat(two.run(BY_KEY)).isEqualTo("11");
    for (String reset : List.of("RESET ALL", "DISCARD ALL", "SET delta = " + loaded)) {
      two.run(reset);
      two.run("SELECT count(*) FROM #");
      two.run("RESET delta");
      two.run(MONOTONIC);
      assertReads(two, "11");
    }
  }

  @Test
  void itIsNoOlderThanWhatItsConnectionHasWritten() throws SQLException {
    two.run(MONOTONIC);
    CatalogState before = latestState();
    two.run("UPSERT INTO # VALUES (1, 'a', 12)");
    readers.show(before, latestState());
    assertReads(two, "12");
  }

  @Test
  void itIsNoOlderThanALoginThatCouldNotProveTheLatestDelta() throws SQLException {
    changeUnheard();
    readers.cutOff(true);
    Sql late = open(1, "");
    late.run(MONOTONIC);
    Sql.refused(SqlState.UNAVAILABLE, () -> late.run(BY_KEY));
    readers.cutOff(false);
    assertReads(late, "11");
    readers.catchUp();
    readers.cutOff(true);
    assertReads(late, "11");
  }

  @Test
  void aDeltaThatIsNamedIsFoundThoughTheGatewayHasNotHeardOfIt() throws SQLException {
    two.run(MONOTONIC);
    long delta = changeUnheard();
    assertThat(two.run("SELECT min(n) FROM # FOR SYSTEM_TIME AS OF DELTA " + delta))
        .isEqualTo("11");
  }

  @Test
  void aChangeAfterAnOldReadIsRefusedAndOneByItselfSeesTheLatestRows() throws SQLException {
    two.run(MONOTONIC);
    changeUnheard();
    two.run("BEGIN");
    assertThat(two.run(BY_KEY)).isEqualTo("10");
    readers.catchUp();
    Sql.refused(SqlState.ROLLED_BACK, () -> two.run("UPDATE # SET n = n + 1 WHERE id = 1"));
    two.run("ROLLBACK");
    two.run("UPDATE # SET n = n + 1 WHERE id = 1");
    assertReads(two, "12");
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest", "monotonic"})
  void minDeltaIsWaitedForUpToMaxWait(String mode) throws Exception {
    two.run("SET read_mode = " + mode);
    assertReads(two, "10");
    two.run("SET min_delta = " + (loaded + 1));
    two.run("SET max_wait = '20ms'");
    for (String statement : List.of(BY_KEY, "SELECT min(n) FROM #", "UPDATE # SET n = n")) {
      assertThat(Sql.refused(SqlState.UNAVAILABLE, () -> two.run(statement)).getMessage())
          .contains("min_delta");
    }

    two.run("SET max_wait = '1min'");
    two.run("SET statement_timeout = '20ms'");
    Sql.refused(SqlState.CANCELLED, () -> two.run(BY_KEY));
    two.run("RESET statement_timeout");
    FutureTask<String> waiting = new FutureTask<>(() -> two.run(BY_KEY));
    Thread.startVirtualThread(waiting);
    one.run("UPDATE # SET n = 11 WHERE id = 1");
    assertThat(waiting.get()).isEqualTo("11");
    assertThat(two.run("SELECT min(n) FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded))
        .isEqualTo("10");
    two.run("SET delta = " + loaded);
    assertReads(two, "10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest", "monotonic"})
  void aTransactionThatReadsBelowMinDeltaMustBeginAgain(String mode) throws SQLException {
    two.run("SET read_mode = " + mode);
    for (String read : READS) {
      two.run("BEGIN");
      two.run(read);
      two.run("SET min_delta = " + one.commit("UPDATE # SET n = n + 1 WHERE id = 1"));
      Sql.refused(SqlState.ROLLED_BACK, () -> two.run(read));
      two.run("ROLLBACK");
    }
    assertThat(two.run("SHOW min_delta")).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "read_mode = 'stale'",
        "min_delta = -1",
        "min_delta = 'latest'",
        "min_delta = 1.5"
      })
  void otherValuesAreRefused(String setting) {
    Sql.refused(SqlState.INVALID_PARAMETER, () -> two.run("SET " + setting));
  }
}
