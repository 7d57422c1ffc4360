package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.isochron.catalog.Command;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A key that a sequence gives never replaces a row, nor is its row replaced unawares. */
class GeneratedKeysTest extends GatewayTest {
  private static final String GIVEN = "UPSERT INTO #s VALUES (2, 'given')";
  private static final String DRAWN = "UPSERT INTO #s (name) VALUES ('one'), ('two')";
  private static final String DELETE = "DELETE FROM #s WHERE id = 2";

  private String begin() throws SQLException {
    one.run(
        "DROP TABLE IF EXISTS #s; CREATE TABLE #s (id SERIAL PRIMARY KEY, name TEXT) WITH (shards = 2)");
    return one.run("BEGIN; SELECT write_id()");
  }

  @Test
  void aPartThatBringsAKeyWhichWasDrawnBeforeTheWriteWasSharedIsRefused() throws SQLException {
    for (String drawn : List.of(DRAWN, DRAWN.replace("UPSERT", "INSERT"))) {
      var _ = begin();
      part(one.run("ROLLBACK; BEGIN; " + drawn + "; SELECT write_id()"), 0).run(GIVEN);
      assertThat(one.refuses(SqlState.NOT_SUPPORTED, "COMMIT").getMessage())
          .contains("call write_id() first");
      assertThat(one.run("TABLE #s")).isEmpty();
    }
  }

  @Test
  void partsThatMeetInAGeneratedKeyAreRefusedWhicheverIsTheGreater() throws SQLException {
    for (int number : List.of(0, 2)) {
      String write = begin();
      part(write, 1).run(DRAWN);
      part(write, number).run(GIVEN);
      assertThat(one.refuses(SqlState.UNIQUE_VIOLATION, "COMMIT").getDetail()).contains("(id)=(2)");
      assertThat(one.run("TABLE #s")).isEmpty();
    }
  }

  @Test
  void aDefaultAmongTheGivenKeysOfAnUpsertReplacesNoRow() throws SQLException {
    String write = begin();
    String mixed = "UPSERT INTO #s VALUES (%d, 'given'), (DEFAULT, 'drawn')";
    part(write, 1).run(mixed.formatted(50));
    part(write, 0).run("UPSERT INTO #s VALUES (1, 'part')");
    one.refuses(SqlState.UNIQUE_VIOLATION, "COMMIT");
    one.run(GIVEN);
    one.refuses(SqlState.UNIQUE_VIOLATION, mixed.formatted(50));
    one.run("SELECT setval('#s_id_seq', 2)");
    one.refuses(SqlState.UNIQUE_VIOLATION, mixed.formatted(3));
    one.run("SELECT setval('#s_id_seq', 3)");
    one.run(mixed.formatted(2));
    assertThat(one.run("SELECT * FROM #s ORDER BY 1")).isEqualTo("2,given;4,drawn");
  }

  @Test
  void suchAnUpsertKeepsItsNumberIfItRunsAgain() throws SQLException {
    one.run("CREATE TABLE #s (id SERIAL PRIMARY KEY, name TEXT) WITH (shards = 2)");
    LaggingCatalog catalog = SmallCluster.CATALOGS.getFirst();
    catalog.intercept(
        command -> {
          if (command instanceof Command.TakeNumbers) {
            catalog.behave();
            assertThatNoException().isThrownBy(() -> two.run(GIVEN));
          }
          return command;
        });
    one.refuses(
        SqlState.UNIQUE_VIOLATION,
        "UPSERT INTO #s VALUES (50, 'given'), (DEFAULT, 'one'), (DEFAULT, 'two')");
  }

  @Test
  void anInsertOfSeveralBatchesKeepsAllItsNumbersIfItRunsAgain() throws SQLException {
    one.run("CREATE TABLE #s (id SERIAL PRIMARY KEY, name TEXT) WITH (shards = 2)");
    LaggingCatalog catalog = SmallCluster.CATALOGS.getFirst();
    catalog.intercept(
        command -> {
          if (command instanceof Command.TakeNumbers) {
            catalog.behave();
            assertThatNoException()
                .isThrownBy(() -> two.run("ALTER TABLE #s ADD COLUMN note TEXT"));
          }
          return command;
        });
    one.run("INSERT INTO #s (name) SELECT 'x' FROM generate_series(1, 5000)");
    assertThat(one.run("SELECT min(id), max(id) FROM #s")).isEqualTo("1,5000");
  }

  @Test
  void twoPartsThatDrawOneNumberAreRefused() throws SQLException {
    String write = begin();
    part(write, 0).run(DRAWN);
    part(write, 5).run("DELETE FROM #s WHERE id IN (1, 2)");
    two.run("SELECT setval('#s_id_seq', 1, false)");
    part(write, 1).run(DRAWN);
    one.refuses(SqlState.UNIQUE_VIOLATION, "COMMIT");
  }

  @Test
  void aDeleteFromBeforeAKeyWasDrawnDoesNotTakeItsRow() throws SQLException {
    String write = begin();
    one.run(DELETE);
    part(write, 0).run(DRAWN);
    one.refuses(SqlState.UNIQUE_VIOLATION, "COMMIT");
  }

  @Test
  void aGeneratedKeyMayFollowADeleteAndALaterStatementMayChangeItsRow() throws SQLException {
    String write = begin();
    part(write, 2).run(DRAWN);
    part(write, 0).run(GIVEN);
    part(write, 1).run(DELETE);
    one.run("UPSERT INTO #s VALUES (1, 'later'); COMMIT");
    assertThat(one.run("SELECT * FROM #s ORDER BY 1")).isEqualTo("1,later;2,two");
  }

  @Test
  void aStatementThatDrawsANumberTwiceIsRefused() throws SQLException {
    one.run("CREATE TABLE #s (id BIGSERIAL PRIMARY KEY, n BIGINT) WITH (shards = 2)");
    one.run("ALTER SEQUENCE #s_id_seq CACHE 1000"); // Beside a setval, each row draws by itself.
    String fill =
        "UPSERT INTO #s (n) SELECT CASE WHEN i = 40000 THEN setval('#s_id_seq', %d) END FROM generate_series(1, 60000) i";
    one.refuses(SqlState.UNIQUE_VIOLATION, fill.formatted(5));
    one.run("SELECT setval('#s_id_seq', 1000000)");
    one.run(fill.formatted(5));
    assertThat(one.run("SELECT count(*) FROM #s")).isEqualTo("60000");
  }
}
