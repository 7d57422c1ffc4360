package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import io.isochron.nodeapi.RangeCalls;
import io.isochron.nodeapi.ReadCalls;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One gateway reads the same rows again and again, while the other changes them. */
class RowCacheTest extends GatewayTest {
  private static long requests() {
    return CountingNetwork.calls(ReadCalls.LOOKUP) + CountingNetwork.calls(RangeCalls.LOOKUP);
  }

  private void createLines() throws SQLException {
    one.run("CREATE TABLE #_l (a TEXT, b INT, v INT, PRIMARY KEY (a, b))");
    one.run("CREATE INDEX ON #_l (v)");
    one.run("UPSERT INTO #_l VALUES ('k1', 1, 5), ('k1', 2, 6), ('k2', 1, 5)");
  }

  @Test
  void repeatedReadsByKeyPrefixAndIndexAskNoEngine() throws SQLException {
    createLines();
    long before = 0;
    for (int round = 0; round < 3; round++) {
      before = requests();
      assertThat(two.run("SELECT v FROM #_l WHERE a = 'k1' AND b = 2")).isEqualTo("6");
      assertThat(two.run("SELECT v FROM #_l WHERE a = 'k1' AND b = 3")).isEmpty();
      assertThat(two.run("SELECT v FROM #_l WHERE a = 'k1' ORDER BY b")).isEqualTo("5;6");
      assertThat(two.run("SELECT a FROM #_l WHERE v = 5 ORDER BY a")).isEqualTo("k1;k2");
    }
    assertThat(requests()).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT n + 1 FROM # WHERE id = 1 | 11",
        "SELECT 1 FROM # WHERE id = 1 AND name IS NOT NULL | 1",
        "SELECT n FROM # WHERE id = 1 AND n = 20 | ''",
        "SELECT name FROM # WHERE id = 2 ORDER BY id LIMIT 21 | b",
        "SELECT name FROM # WHERE id = 2 LIMIT 1 OFFSET 1 | ''",
        "SELECT count(*) FROM # WHERE id = 3 | 0",
        "SELECT count(*) FROM # WHERE id = 1.5 | 0"
      })
  void soDoReadsByKeyThatComputeSomething(String query, String answer) throws SQLException {
    long before = 0;
    for (int round = 0; round < 3; round++) {
      before = requests();
      assertThat(two.run(query)).isEqualTo(answer);
    }
    assertThat(requests()).isEqualTo(before);
    one.run("DELETE FROM #");
    assertThat(two.run(query)).isEqualTo(query.contains("count") ? "0" : "");
  }

  @Test
  void aCachedRowFollowsItsTable() throws SQLException {
    String read = "SELECT * FROM # WHERE id = 1";
    assertThat(two.run(read)).isEqualTo("1,a,10");
    one.run("ALTER TABLE # ADD COLUMN extra INT DEFAULT 3");
    assertThat(two.run(read)).isEqualTo("1,a,10,3");
    one.run("ALTER TABLE # DROP COLUMN name");
    assertThat(two.run(read)).isEqualTo("1,10,3");
    assertThat(two.run("SELECT * FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded + " WHERE id = 1"))
        .isEqualTo("1,a,10");
    two.run("SET own_changes = 'visible'");
    two.run("BEGIN");
    two.run("UPDATE # SET n = 11 WHERE id = 1");
    assertThat(two.run(read)).isEqualTo("1,11,3");
    two.run("ROLLBACK");
    assertThat(two.run(read)).isEqualTo("1,10,3");
    one.run("TRUNCATE #");
    assertThat(two.run(read)).isEmpty();
    one.run("DROP TABLE #");
    two.refuses(SqlState.UNDEFINED_TABLE, read);
  }

  @Test
  void cachedAnswersEqualAnEnginesThroughRandomChanges() throws SQLException {
    createLines();
    Sql direct = open(1, "");
    direct.run("SET engine = 'row'");
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 150; step++) {
      int a = random.nextInt(3);
      int b = random.nextInt(3);
      one.run(
          switch (random.nextInt(20)) {
            case 0 ->
                "UPSERT INTO #_l SELECT 'k' || g, %d, g + %d FROM generate_series(0, 9000) g"
                    .formatted(b, a);
            case 1, 2, 3, 4 -> "DELETE FROM #_l WHERE a = 'k%d' AND b = %d".formatted(a, b);
            default -> "UPSERT INTO #_l VALUES ('k%d', %d, %d)".formatted(a, b, random.nextInt(3));
          });
      for (String where :
          List.of("a = 'k1' AND b = 1", "a = 'k2'", "a = 'k2' AND b > 0", "v = 1", "v = 2")) {
        String read = "SELECT * FROM #_l WHERE " + where + " ORDER BY a, b";
        if (random.nextInt(3) > 0) {
          assertThat(two.run(read)).as(read).isEqualTo(direct.run(read));
        }
      }
    }
  }
}
