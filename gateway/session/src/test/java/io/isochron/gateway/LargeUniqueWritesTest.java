package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large write checks only the unique values that it changes, and misses no duplicate. */
class LargeUniqueWritesTest extends GatewayTest {
  /** Gives the first 20,000 of 21,000 rows a value, which is now the key. */
  private String upsert(boolean shared, String value) {
    return "BEGIN; %s UPSERT INTO #u SELECT k, %s, 1 FROM generate_series(1, 20000) g(k); COMMIT"
        .formatted(shared ? "SELECT write_id();" : "", value);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangedValueMeetsKeptOnesUntouchedOnesAndOtherChangedOnes(boolean shared)
      throws SQLException {
    one.run("CREATE TABLE #u (k INT PRIMARY KEY, u TEXT UNIQUE, v INT) WITH (shards = 4)");
    one.run("INSERT INTO #u SELECT k, k, 0 FROM generate_series(1, 21000) g(k)");
    for (String value :
        new String[] {
          "CASE k WHEN 19000 THEN 7 ELSE k END",
          "CASE k WHEN 7 THEN 20500 ELSE k END",
          "CASE WHEN k IN (7, 19000) THEN -1 ELSE k END",
          "k + 1"
        }) {
      one.refuses(SqlState.UNIQUE_VIOLATION, upsert(shared, value));
      one.run("ROLLBACK");
    }
    one.refuses(
        SqlState.UNIQUE_VIOLATION,
        upsert(shared, "k").replace("COMMIT", "UPSERT INTO #u VALUES (0, 7, 0); COMMIT"));
    one.run("ROLLBACK");
    for (String value :
        new String[] {
          "k", "CASE k WHEN 7 THEN 8 WHEN 8 THEN 7 WHEN 9 THEN NULL ELSE k END", "-k", "k - 1"
        }) {
      one.run(upsert(shared, value));
    }
    assertThat(one.run("SELECT count(DISTINCT u), sum(v) FROM #u")).isEqualTo("21000,20000");
  }
}
