package io.isochron.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.isochron.core.schema.DataType;
import io.isochron.testkit.postgres.Answer;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** The planner and the executor together answer as a real PostgreSQL does. */
final class PostgresAgreementTest {
  private static final List<String> ARGUMENTS =
      List.of(
          "'2'",
          "'2.5'",
          "'a2b'",
          "'2027-01-05'",
          "'1 day'",
          "'day'",
          "'{2}'",
          "'t'",
          "null",
          "2",
          "2::int2",
          "2::int8",
          "2.5",
          "2.5::float8",
          "'a2b'::text",
          "'a2b'::varchar",
          "'ab'::bytea",
          "true",
          "date '2027-01-31'",
          "timestamp '2027-01-31 12:00'",
          "timestamptz '2027-01-31 12:00'",
          "interval '1 month'",
          "array[2]");

  private static Oracle oracle;

  @BeforeAll
  static void start() throws Exception {
    oracle = new Oracle();
    oracle.prepare(Scripts.text("tables.sql"));
  }

  @AfterAll
  static void stop() throws Exception {
    oracle.close();
  }

  private static Stream<DynamicTest> eachLine(String name, Consumer<String> check)
      throws IOException {
    return Scripts.lines(name).stream().map(sql -> dynamicTest(sql, () -> check.accept(sql)));
  }

  @TestFactory
  Stream<DynamicTest> queriesGiveTheSameNamesTypesAndRows() throws IOException {
    return eachLine("queries.sql", sql -> assertThat(oracle.check(sql).state()).as(sql).isEmpty());
  }

  @TestFactory
  Stream<DynamicTest> mistakesGiveTheSameSqlState() throws IOException {
    return eachLine(
        "mistakes.sql", sql -> assertThat(oracle.check(sql).state()).as(sql).isNotEmpty());
  }

  @TestFactory
  Stream<DynamicTest> whatOnlyPostgresTakesIsRefusedAsUnsupported() throws IOException {
    return eachLine(
        "unsupported.sql",
        sql -> {
          assertThat(oracle.postgres("begin; " + sql).state()).as(sql).isEmpty();
          oracle.postgres("rollback");
          assertThat(oracle.ours.attempt(sql).state()).as(sql).isEqualTo("0A000");
        });
  }

  @TestFactory
  Stream<DynamicTest> changesLeaveTheSameRows() throws IOException {
    return eachLine(
        "changes.sql",
        sql -> {
          assertThat(oracle.check(sql).state()).as(sql).isEmpty();
          oracle.check("select * from stock");
        });
  }

  @TestFactory
  Stream<DynamicTest> parametersGetTheSameTypes() throws IOException {
    return eachLine(
        "parameters.sql",
        sql -> {
          assertThat(oracle.postgres("deallocate all; prepare p as " + sql).state()).isEmpty();
          Answer expected =
              oracle.postgres(
                  "select unnest(parameter_types)::text from pg_prepared_statements where name = 'p'");
          assertThat(oracle.ours.plan(sql).parameterTypes())
              .as(sql)
              .map(DataType::toString)
              .isEqualTo(expected.rows());
        });
  }

  @Test
  void aParameterThatTwoColumnsWouldReadDifferentlyIsRefused() {
    for (String sql :
        List.of(
            "insert into u (id, day, at) values (9, $1, $1)",
            "update u set day = $1, at = $1",
            "select id from u where $1 in (day, at)",
            "insert into u (id, at) select id, $1 from u where day <= $1")) {
      assertThat(oracle.ours.attempt(sql, "2027-01-05 18:00").state())
          .as(sql)
          .isEqualTo(oracle.postgres("prepare refused as " + sql).state())
          .isEqualTo("42P08");
    }
  }

  @Test
  void aLaterUseTypesAParameterThatCannotBeText() {
    assertThat(oracle.ours.plan("select $1 || 'x' from t where id = $1").parameterTypes())
        .containsExactly(DataType.BIGINT);
  }

  @Test
  void theMergedColumnOfUsingHasTheSameScale() {
    oracle.check("select k from (values (7)) a (k) join (select 7.0::decimal(2,1) k) b using (k)");
    for (String key :
        List.of(
            "'7.0'::decimal(2,1)",
            "(select 7.0)",
            "(select 3.5 * 2)",
            "(select 7::decimal(5,1))",
            "(select 7.0::decimal(2,1))")) {
      oracle.check("select k from (values (7)) a (k) join (select " + key + " k) b using (k)");
    }
  }

  /** Replay with -Dseed=N; run more with -Dqueries=N. */
  @Test
  void randomJoinsAndSubqueriesGiveTheSameRows() {
    long seed = Long.getLong("seed", System.nanoTime());
    System.out.println("seed " + seed);
    RandomQueries queries = new RandomQueries(seed);
    oracle.prepare(queries.tables());
    for (int i = Integer.getInteger("queries", 300); i > 0; i--) {
      String sql = queries.next();
      // PostgreSQL refuses a few FULL joins that we answer.
      if (!oracle.postgres(sql).state().equals("0A000")) {
        assertThat(oracle.check(sql).state()).as(sql).isEmpty();
      }
    }
  }

  /**
   * A literal without a type picks among a function's overloads, so one that Isochron lacks can
   * change what a call means. Replay with -Dseed=N; try more with -Dcalls=N.
   */
  @Test
  void aCallThatBothTakeMeansTheSameWhateverItsLiteralsLookLike() throws IOException {
    long seed = Long.getLong("seed", System.nanoTime());
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    List<String> forms = Scripts.lines("calls.sql");
    Set<String> differences = new TreeSet<>();
    for (int i = Integer.getInteger("calls", 3000); i > 0; i--) {
      String sql =
          "select "
              + Pattern.compile("\\?")
                  .matcher(forms.get(random.nextInt(forms.size())))
                  .replaceAll(_ -> ARGUMENTS.get(random.nextInt(ARGUMENTS.size())));
      Answer actual = oracle.ours.attempt(sql);
      Answer expected = actual.state().isEmpty() ? oracle.postgres(sql) : actual;
      // A literal that is no time goes unnoticed here where it is never computed.
      if (!expected.state().startsWith("42")
          && !expected.state().equals("22007")
          && !expected.equals(actual)) {
        differences.add(sql + ": " + actual + " for " + expected);
      }
    }
    assertThat(differences).isEmpty();
  }

  @Test
  void theComparisonNoticesAWrongRow() {
    oracle.prepare("create table planted (k int primary key)");
    oracle.ours.run("insert into planted values (1)");
    assertThatThrownBy(() -> oracle.check("select * from planted"))
        .isInstanceOf(AssertionError.class);
  }
}
