package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With {@code own_changes = 'visible'} a query gives what it would give just after a commit. */
class OwnChangesTest extends GatewayTest {
  private static final List<String> QUERIES =
      List.of(
          "SELECT * FROM #_lines WHERE invoice = 2 AND line = 1",
          "SELECT * FROM #_lines WHERE (invoice, line) IN ((1, 1), (3, 0), (4, 4), (-1, 0)) ORDER BY 1",
          "SELECT * FROM #_lines WHERE invoice = 3",
          "SELECT invoice, line FROM #_lines WHERE item = 'rare' ORDER BY 1, 2",
          "SELECT count(*), sum(amount), count(item), max(length(item)) FROM #_lines",
          "SELECT invoice, line, amount FROM #_lines ORDER BY invoice, line LIMIT 70",
          "SELECT invoice, line FROM #_lines ORDER BY amount DESC, 1, 2 LIMIT 3",
          "SELECT count(*) FROM #_lines WHERE sys_shard < 9 AND invoice BETWEEN 2 AND 40",
          "SELECT t.name, sum(amount) FROM # t JOIN #_lines ON invoice = id GROUP BY 1 ORDER BY 1",
          "SELECT * FROM #_view");

  private List<String> answers(Sql sql) throws SQLException {
    String[] answers = new String[QUERIES.size()];
    for (int i = 0; i < answers.length; i++) {
      answers[i] = sql.run(QUERIES.get(i));
    }
    return List.of(answers);
  }

  /** The larger write is more than a gateway keeps, so it is read back from the nodes. */
  @ParameterizedTest
  @ValueSource(ints = {100, 300_000})
  void everyWayToReadSeesThemAndNobodyElseDoes(int rows) throws SQLException, IOException {
    one.run(
        "CREATE TABLE #_lines (invoice INT, line INT, item TEXT, amount INT DEFAULT 3, PRIMARY KEY (invoice, line))");
    one.run("CREATE INDEX #_items ON #_lines (item)");
    one.run("CREATE VIEW #_view AS SELECT sum(amount) FROM #_lines WHERE line = 1");
    one.run(
        "INSERT INTO #_lines SELECT g / 5, g % 5, CASE WHEN g % 7 = 0 THEN 'rare' END, g FROM generate_series(0, 59) g");
    List<String> before = answers(two);

    one.run("SET own_changes = 'visible'; BEGIN");
    one.run(
        "UPSERT INTO #_lines SELECT g / 5, g %% 5, repeat('x', 100), 1 FROM generate_series(40, %d) g"
            .formatted(rows));
    one.run("DELETE FROM #_lines WHERE invoice = 1 OR invoice = 9 AND line < 3");
    one.run("SAVEPOINT s; UPDATE #_lines SET amount = 0");
    assertThat(one.run("SELECT sum(amount) FROM #_lines")).isEqualTo("0");
    one.run(
        "ROLLBACK TO s; UPDATE #_lines SET item = 'rare', amount = amount + 9 WHERE invoice = 3");
    one.run("INSERT INTO #_lines VALUES (-1, 0, 'rare', 500)");
    one.refuses(SqlState.UNIQUE_VIOLATION, "SAVEPOINT s; INSERT INTO #_lines VALUES (10, 0)");
    one.run("ROLLBACK TO s; UPDATE # SET name = 'changed' WHERE id = 2");
    new Sql(one.connection(), table + "_lines")
        .copy(
            "invoice, line, item",
            IntStream.range(0, 5000)
                .mapToObj(it -> it + ",1,part\n")
                .collect(Collectors.joining()));
    List<String> own = answers(one);
    assertThat(answers(two)).isEqualTo(before);

    one.run("COMMIT");
    assertThat(own).isEqualTo(answers(two)).doesNotContainAnyElementsOf(before);
    assertThat(own.getFirst()).isEqualTo("2,1,part,11");
    assertThat(own.get(1)).isEqualTo("-1,0,rare,500;1,1,part,3;3,0,rare,24;4,4,null,24");
  }

  @Test
  void aStageThatTakesManyPagesComesWholeAndInOrder() throws SQLException {
    one.run(
        "CREATE TABLE #_wide (owner INT, id INT, note TEXT, PRIMARY KEY (owner, id)) WITH (shard_by = 'owner')");
    one.run("SET own_changes = 'visible'; BEGIN");
    for (int step = 1; step <= 3; step++) {
      one.run(
          "UPSERT INTO #_wide SELECT 1, g * %d, repeat('%<d', 1000) FROM generate_series(1, 15000) g"
              .formatted(step));
    }
    String totals = "SELECT left(note, 1), count(*), sum(id) FROM #_wide GROUP BY 1 ORDER BY 1";
    String own = one.run(totals);
    assertThat(
            one.run(
                "INSERT INTO #_wide SELECT 1, g FROM generate_series(1, 15000) g ON CONFLICT DO NOTHING"))
        .isEqualTo("0");
    one.run("COMMIT");
    assertThat(own).startsWith("1,5000,").isEqualTo(two.run(totals));
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 300_000})
  void aCursorSeesOnlyWhatCameBeforeIt(int rows) throws SQLException {
    two.run("SET own_changes = 'visible'");
    two.run("BEGIN; UPSERT INTO # SELECT g, 'x', 1 FROM generate_series(1, %d) g".formatted(rows));
    two.run("DECLARE c CURSOR FOR SELECT sum(n) FROM #; UPDATE # SET n = 2 WHERE id < 6");
    assertThat(two.run("SELECT sum(n) - count(*) FROM #")).isEqualTo("5");
    assertThat(two.run("FETCH c")).isEqualTo(String.valueOf(rows));
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 300_000})
  void rowsOfANewTableShowUnderTheColumnsThatItHasSinceBeenGiven(int rows) throws SQLException {
    one.run("SET own_changes = 'visible'; BEGIN; CREATE TABLE #_new (id INT PRIMARY KEY, a INT)");
    one.run("INSERT INTO #_new SELECT g, 1 FROM generate_series(1, %d) g".formatted(rows));
    one.run("ALTER TABLE #_new ADD COLUMN b INT DEFAULT 2; UPDATE #_new SET b = NULL WHERE id = 1");
    one.run("ALTER TABLE #_new DROP COLUMN a; ALTER TABLE #_new ADD COLUMN a INT");
    String totals = "SELECT count(*), sum(b), count(a) FROM #_new";
    assertThat(one.run(totals)).isEqualTo(rows + "," + 2 * (rows - 1) + ",0");
    assertThat(one.run("SELECT * FROM #_new WHERE id = 2")).isEqualTo("2,2,null");
    one.run("COMMIT");
    assertThat(two.run(totals)).isEqualTo(rows + "," + 2 * (rows - 1) + ",0");
  }

  @Test
  void whatHasNoAnswerBeforeTheCommitIsRefused() throws SQLException {
    one.run("BEGIN; DELETE FROM # WHERE id = 1; SAVEPOINT s");
    assertThat(one.refuses(SqlState.NOT_SUPPORTED, "TABLE #").getHint()).contains("own_changes");
    one.refuses(SqlState.INVALID_PARAMETER, "ROLLBACK TO s; SET own_changes = 'yes'");
    one.run("ROLLBACK TO s; SET own_changes = 'visible'; SAVEPOINT s");
    for (String query :
        List.of("SELECT sys_from FROM #", "SELECT * FROM # FOR SYSTEM_TIME ALL", "CHECK TABLE #")) {
      one.refuses(SqlState.NOT_SUPPORTED, query);
      one.run("ROLLBACK TO s");
    }
    assertThat(one.run("SELECT count(*) FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded))
        .isEqualTo("2");
    one.refuses(SqlState.NOT_SUPPORTED, "SELECT write_id(); TABLE #");
  }
}
