package io.isochron.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.isochron.core.schema.DataType;
import io.isochron.testkit.postgres.Answer;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** The planner and the executor together answer as a real PostgreSQL does. */
final class PostgresAgreementTest {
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

  @Test
  void theComparisonNoticesAWrongRow() {
    oracle.prepare("create table planted (k int primary key)");
    oracle.ours.run("insert into planted values (1)");
    assertThatThrownBy(() -> oracle.check("select * from planted"))
        .isInstanceOf(AssertionError.class);
  }
}
