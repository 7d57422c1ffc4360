package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows get the defaults that they would if the write's changes were made one after another. */
class DefaultsOfWritesTest extends GatewayTest {
  @Test
  void aNewKeyKeepsTheDefaultOfItsFirstChangeWhichIsTheOneThatWasChecked() throws SQLException {
    one.run("CREATE TABLE #s (id INT PRIMARY KEY, status TEXT, number SERIAL UNIQUE)");
    one.run("INSERT INTO #s VALUES (1, 'paid', 2)");
    String write = one.run("BEGIN; SELECT write_id()");
    part(write, 0).run("UPSERT INTO #s (id, status) VALUES (10, 'draft')");
    part(write, 1).run("UPSERT INTO #s (id, status) VALUES (10, 'issued')");
    one.run("COMMIT");
    assertThat(one.run("SELECT * FROM #s ORDER BY 1")).isEqualTo("1,paid,2;10,issued,1");
  }

  @Test
  void aLargeStatementThatRepeatsKeysSavesTheDefaultsThatItsTransactionSaw() throws SQLException {
    one.run("CREATE TABLE #s (id INT PRIMARY KEY, v INT, number SERIAL) WITH (shards = 2)");
    one.run("BEGIN; SET LOCAL own_changes = 'visible'");
    one.run("UPSERT INTO #s (id, v) SELECT i % 10000, i FROM generate_series(1, 20000) i");
    String seen = one.run("SELECT sum(number) FROM #s");
    assertThat(one.run("COMMIT; SELECT sum(number) FROM #s")).isEqualTo(seen);
  }

  @Test
  void aRowThatIsAddedAgainGetsTheDefaultsOfItsOwnStatement() throws SQLException {
    for (String shares : List.of("SELECT 1", "SELECT write_id()")) {
      for (String change :
          List.of("SET DEFAULT 'USD'", "DROP DEFAULT", "SET DEFAULT current_user")) {
        one.run(
            "CREATE TABLE #s (id INT PRIMARY KEY, v INT, unit TEXT DEFAULT 'EUR') WITH (shards = 2)");
        one.run("INSERT INTO #s SELECT i, 1, 'NOK' FROM generate_series(1, 9000) i");
        one.run("BEGIN; TRUNCATE #s; " + shares);
        one.run("UPSERT INTO #s (id, v) SELECT i, 2 FROM generate_series(1, 10000) i");
        one.run("ALTER TABLE #s ALTER unit " + change);
        one.run("ALTER TABLE #s ADD more INT DEFAULT 3; COMMIT");
        assertThat(one.run("SELECT unit, more, count(*) FROM #s GROUP BY 1, 2"))
            .isEqualTo("EUR,3,10000");
        one.run("DROP TABLE #s PURGE");
      }
    }
  }

  @Test
  void aRepeatedKeyKeepsItsNullAndADeletedOneGetsAComputedDefault() throws SQLException {
    one.run("CREATE SEQUENCE #q; ALTER TABLE # ADD seen BIGINT");
    one.run("ALTER TABLE # ALTER seen SET DEFAULT nextval('#q')");
    String write = one.run("BEGIN; SELECT write_id()");
    part(write, 0).run("UPSERT INTO # (id, n) VALUES (1, 11)");
    part(write, 1).run("DELETE FROM # WHERE id = 2");
    part(write, 2).run("UPSERT INTO # (id, name) VALUES (1, 'x'), (2, 'y')");
    one.run("COMMIT");
    assertThat(one.rows()).isEqualTo("1,x,11,null;2,y,7,1");
  }

  /** {@code -Dseed=N} plays others. */
  @Test
  void partsSentInAnyOrderEqualTheSameChangesCommittedOneByOne() throws Exception {
    long seed = Long.getLong("seed", 1);
    Random random = new Random(seed);
    for (String name : List.of("#many", "#each")) {
      one.run(
          "CREATE TABLE %s (id INT PRIMARY KEY, a INT DEFAULT 7, b INT DEFAULT 5 + floor(random()), c SERIAL UNIQUE) WITH (shards = 2)"
              .formatted(name));
    }
    for (int round = 0; round < 6; round++) {
      String write = one.run("BEGIN; SELECT write_id()");
      List<Callable<Long>> parts = new ArrayList<>();
      for (int number = 0; number < 5; number++) {
        List<String> named = Stream.of("a", "b").filter(_ -> random.nextBoolean()).toList();
        String columns =
            "id, sys_op" + named.stream().map(it -> ", " + it).collect(Collectors.joining());
        StringBuilder csv = new StringBuilder();
        for (int row = 0; row < 12; row++) {
          csv.append(random.nextInt(30)).append(',').append(random.nextInt(4) / 3);
          named.forEach(
              _ -> csv.append(',').append(random.nextBoolean() ? "" : random.nextInt(99)));
          csv.append('\n');
        }
        new Sql(two.connection(), table + "each").copy(columns, csv.toString());
        Sql sender = new Sql(part(write, number).connection(), table + "many");
        parts.add(() -> sender.copy(columns, csv.toString()));
      }
      Collections.shuffle(parts, random);
      for (Callable<Long> part : parts) {
        part.call();
      }
      assertThat(one.run("COMMIT; SELECT id, a, b FROM #many ORDER BY 1"))
          .as("seed %d, round %d", seed, round)
          .isEqualTo(one.run("SELECT id, a, b FROM #each ORDER BY 1"));
      assertThat(one.run("SELECT count(*) - count(DISTINCT c) FROM #many")).isEqualTo("0");
    }
  }

  @Test
  void allThePartsOfAWriteHaveItsTransactionsTimeAndZone() throws SQLException {
    one.run("CREATE TABLE #s (id INT PRIMARY KEY, at TIMESTAMP DEFAULT now())");
    String began = one.run("SET TimeZone = 'Asia/Tokyo'; BEGIN; SELECT CAST(now() AS TIMESTAMP)");
    String write = one.run("SELECT write_id()");
    part(write, 0).run("UPSERT INTO #s (id) VALUES (1)");
    part(write, 1).run("SET TimeZone = 'UTC'; UPSERT INTO #s (id) VALUES (2)");
    assertThat(one.run("COMMIT; SELECT DISTINCT at FROM #s")).isEqualTo(began);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(id) SELECT nextval('#_s') FROM generate_series(1, 3)",
        "(v, id) SELECT g, nextval('#_s') FROM generate_series(1, 9) g ORDER BY g DESC LIMIT 3",
        "(v, id) SELECT (SELECT max(n) FROM # WHERE id < g), nextval('#_s') FROM generate_series(1, 3) g",
        "(id) SELECT nextval('#_s') FROM generate_series(1, 3) RETURNING id",
        "(id) SELECT nextval('#_s') FROM generate_series(1, 3) ON CONFLICT (id) DO UPDATE SET v = 0",
        "(id, v) VALUES (nextval('#_s'), 1), (DEFAULT, 2), (nextval('#_s'), 3)",
        "(id, v) VALUES (DEFAULT, 1), (DEFAULT, 2), (DEFAULT, 3) RETURNING id",
        "(id) VALUES (nextval('#_s')), (nextval('#_s')), (nextval('#_s')) ON CONFLICT DO NOTHING",
        "(id, ref) VALUES (DEFAULT, currval('#_s')), (DEFAULT, lastval()), (DEFAULT, DEFAULT)"
      })
  void aDefaultReadsTheNumberThatItsStatementDrewForTheSameRow(String rows) throws SQLException {
    one.run("CREATE SEQUENCE #_s");
    one.run(
        "CREATE TABLE #_t (ref INT DEFAULT currval('#_s'), id INT PRIMARY KEY DEFAULT nextval('#_s'), v INT, last INT DEFAULT lastval())");
    one.run("INSERT INTO #_t " + rows);
    assertThat(one.run("SELECT id, ref, last FROM #_t ORDER BY id")).isEqualTo("1,1,1;2,2,2;3,3,3");
  }

  @Test
  void soDoesTheDefaultOfAnUpsert() throws SQLException {
    one.run(
        "CREATE SEQUENCE #_s; CREATE TABLE #_t (id INT PRIMARY KEY, ref INT DEFAULT currval('#_s'))");
    one.run("UPSERT INTO #_t (id) SELECT nextval('#_s') FROM generate_series(1, 2)");
    assertThat(one.run("TABLE #_t ORDER BY id")).isEqualTo("1,1;2,2");
  }

  @Test
  void soDoesOneWhoseNumberASubqueryDraws() throws SQLException {
    createWithDrawnKey();
    one.run(
        "INSERT INTO #_t (id) SELECT * FROM (SELECT nextval('#_s') FROM generate_series(1, 3)) q");
    assertThat(one.run("SELECT id, ref FROM #_t ORDER BY id")).isEqualTo("2,2;3,3;4,4");
  }

  @Test
  void eachOfSeveralRowsReadsTheNumberThatTheRowBeforeDrew() throws SQLException {
    createWithDrawnKey();
    one.run("INSERT INTO #_t (v) SELECT currval('#_s') FROM generate_series(1, 3)");
    assertThat(one.run("SELECT id, v FROM #_t ORDER BY id")).isEqualTo("2,1;3,2;4,3");
  }

  @Test
  void returningReadsTheNumberOfItsOwnRow() throws SQLException {
    createWithDrawnKey();
    assertThat(one.run("INSERT INTO #_t (v) VALUES (1), (2) RETURNING id, currval('#_s')"))
        .isEqualTo("2,2;3,3");
  }

  @Test
  void anAddedColumnReadsTheNumberThatAnotherDrewForItsRow() throws SQLException {
    createWithDrawnKey();
    one.run("INSERT INTO #_t (v) VALUES (1), (2)");
    one.run("ALTER TABLE #_t ADD a INT DEFAULT nextval('#_s'), ADD b INT DEFAULT currval('#_s')");
    assertThat(one.run("SELECT a - b FROM #_t")).isEqualTo("0;0");
  }

  private void createWithDrawnKey() throws SQLException {
    one.run("CREATE SEQUENCE #_s; SELECT nextval('#_s')");
    one.run(
        "CREATE TABLE #_t (id INT PRIMARY KEY DEFAULT nextval('#_s'), ref INT DEFAULT currval('#_s'), v INT)");
  }

  @Test
  void oneRowIsComputedInTheOrderOfItsTablesColumns() throws SQLException {
    one.run("CREATE TABLE #_t (id INT GENERATED ALWAYS AS IDENTITY PRIMARY KEY, ref INT)");
    one.run("INSERT INTO #_t (ref) VALUES (currval('#_t_id_seq'))");
    one.run("INSERT INTO #_t (ref, id) VALUES (currval('#_t_id_seq'), DEFAULT) RETURNING id");
    one.run("INSERT INTO #_t OVERRIDING USER VALUE VALUES (9, currval('#_t_id_seq'))");
    assertThat(one.run("TABLE #_t ORDER BY id")).isEqualTo("1,1;2,2;3,3");
  }

  @Test
  void aDefaultKeepsTheSequenceWhoseNumberItReads() throws SQLException {
    one.run("CREATE SEQUENCE #_s START 7");
    one.run(
        "CREATE TABLE #_t (id SERIAL PRIMARY KEY, own INT DEFAULT currval('#_t_id_seq'), other INT DEFAULT currval('#_s'::regclass))");
    one.run("ALTER SEQUENCE #_t_id_seq RENAME TO #_ids; ALTER SEQUENCE #_s RENAME TO #_old");
    one.run("CREATE SEQUENCE #_s START 500; SELECT nextval('#_s'), nextval('#_old')");
    one.run("INSERT INTO #_t DEFAULT VALUES");
    assertThat(one.run("TABLE #_t")).isEqualTo("1,1,7");
    assertThat(
            one.run(
                "SELECT column_default FROM information_schema.columns WHERE table_name = '#_t' AND column_name = 'own'"))
        .isEqualTo("currval('" + table + "_ids'::regclass)");
    one.refuses(SqlState.DEPENDED_ON, "DROP SEQUENCE #_old");
    one.run("DROP TABLE #_t; DROP SEQUENCE #_old");
  }

  @Test
  void anyOtherStringInADefaultKeepsItsRelation() throws SQLException {
    insertAfterRename("TEXT DEFAULT '#_s'::regclass");
  }

  @Test
  void soDoesOneInACheck() throws SQLException {
    insertAfterRename("INT CHECK (v <= currval('#_s'))");
  }

  private void insertAfterRename(String column) throws SQLException {
    one.run("CREATE SEQUENCE #_s; CREATE TABLE #_t (id INT, v " + column + ")");
    one.run("SELECT nextval('#_s'); ALTER SEQUENCE #_s RENAME TO #_old");
    one.run("INSERT INTO #_t (id) VALUES (1)");
    assertThat(one.run("SELECT id FROM #_t")).isEqualTo("1");
  }
}
