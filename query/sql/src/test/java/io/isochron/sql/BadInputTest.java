package io.isochron.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.IsochronException.Field;
import io.isochron.core.error.SqlState;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.Statements;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whatever a client sends, it gets an answer or an SQLSTATE, and the node lives on. */
final class BadInputTest {
  private final MemoryDatabase database = new MemoryDatabase();

  @BeforeEach
  void createTables() throws IOException {
    database.run(Scripts.text("tables.sql"));
  }

  private String state(String sql) {
    return database.attempt(sql).state();
  }

  private String position(String sql) {
    return assertThrows(IsochronException.class, () -> database.run(sql))
        .fields()
        .get(Field.POSITION);
  }

  /** Replay with -Dseed=N; run more with -Dmutations=N. */
  @Test
  void mutatedStatementsNeverBreakAnInvariant() throws IOException {
    long seed = Long.getLong("seed", System.nanoTime());
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    List<List<String>> samples = new ArrayList<>();
    for (String file :
        List.of("queries", "mistakes", "unsupported", "changes", "parameters", "own")) {
      Scripts.lines(file + ".sql")
          .forEach(sql -> samples.add(List.of(sql.split(" |(?=[(),])|(?<=\\()"))));
    }
    Supplier<List<String>> sample = () -> samples.get(random.nextInt(samples.size()));
    for (int i = Integer.getInteger("mutations", 5_000); i > 0; i--) {
      List<String> words = new ArrayList<>(sample.get());
      for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
        List<String> other = random.nextBoolean() ? words : sample.get();
        int from = random.nextInt(other.size() + 1);
        List<String> piece =
            List.copyOf(other.subList(from, Math.min(other.size(), from + random.nextInt(5))));
        int at = random.nextInt(words.size() + 1);
        words.subList(at, Math.min(words.size(), at + random.nextInt(3))).clear();
        words.addAll(at, piece);
      }
      String sql = String.join(" ", words);
      database.cancelAfter(100_000); // A recursive query may have lost the condition that ends it.
      try {
        Template.of(sql);
        for (Statement statement : Statements.parse(sql)) {
          if (statement instanceof Statement.Plannable plannable) {
            Planned planned = Planner.plan(plannable, List.of(), database.timeZone(), database);
            if (planned instanceof Planned.Select) {
              database.run(planned, new String[planned.parameterTypes().size()]);
            }
          }
        }
      } catch (IsochronException e) {
        assertThat(e.state()).as(sql).isNotEqualTo(SqlState.INTERNAL);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(sql, e);
      }
    }
  }

  @Test
  void anOperatorThatTheParserTakesIntoAnInIsRefused() {
    assertThat(state("select 1 from t where id in (select a from u) like 'a'")).isEqualTo("0A000");
  }

  @Test
  void aStarIsNoFunctionsName() {
    assertThat(state("select pg_catalog.*(a) from t")).isEqualTo("42601");
    assertThat(state("select * from pg_catalog.*(1)")).isEqualTo("42601");
  }

  @Test
  void errorsPointAtTheirCauseInCharactersFromTheStartOfTheMessage() {
    assertThat(position("select '😀'; select id, nothing from t")).isEqualTo("24");
    assertThat(position("select id\nfrom t where where")).isEqualTo("24");
    assertThat(position("select (1 ")).isEqualTo("11");
    assertThat(position("select * from  nothing")).isEqualTo("16");
    assertThat(position("select 1 limit 1 + nothing")).isEqualTo("20");
    assertThat(position("insert into stock values ('a', 'x')")).isEqualTo("32");
    assertThat(position("create table x (a int primary kee)")).isEqualTo("23");
  }

  @Test
  void deepNestingIsRefused() {
    int deep = 50_000;
    assertThat(state("select " + "(".repeat(deep) + 1 + ")".repeat(deep))).isEqualTo("54001");
    assertThat(state("select " + "case when true then ".repeat(deep) + 1)).isEqualTo("54001");
    assertThat(state("select 1" + " + 1".repeat(5_000))).isEqualTo("54001");
    assertThat(state("select " + "not ".repeat(5_000) + "true")).isEqualTo("54001");
    assertThat(state("select 1" + "::int".repeat(5_000))).isEqualTo("54001");
    assertThat(state("select 1" + " union select 1".repeat(5_000))).isEqualTo("54001");
    assertThat(state("select 1 from t" + ", t".repeat(5_000))).isEqualTo("54001");
    assertThat(state("select true" + " or true".repeat(deep))).isEqualTo("54001");
    assertThat(state("select 1" + " limit (select 1".repeat(500) + ")".repeat(500)))
        .isEqualTo("54001");
  }

  @Test
  void aShortTextWithAHugePlanIsRefused() {
    String doubling =
        IntStream.range(0, 40)
            .mapToObj(
                i ->
                    ", q%d as (select * from q%d union all select * from q%2$d)"
                        .formatted(i + 1, i))
            .collect(Collectors.joining());
    assertThat(state("with q0 as (select 1)" + doubling + " select * from q40")).isEqualTo("54001");
    assertThat(state("select " + "(".repeat(60) + "true" + " between false and true)".repeat(60)))
        .isEqualTo("54001");
    assertThat(state("select " + "true in (select ".repeat(40) + "true" + ")".repeat(40)))
        .isEqualTo("54001");
    assertThat(
            state(
                "select "
                    + "case ".repeat(60)
                    + "1"
                    + " when 1 then 1 when 2 then 2 end".repeat(60)))
        .isEqualTo("54001");
    assertThat(state("select " + "nullif(".repeat(60) + "1" + ", 2)".repeat(60))).isIn("", "54001");
    String layers =
        "select a + a as a from (".repeat(40)
            + "select 0 as a from t"
            + " union all select 0) x".repeat(40);
    assertThat(state("select * from (" + layers + ") x where a = 0")).isIn("", "54001");
  }

  @Test
  void longListsAreTaken() {
    String keys =
        IntStream.range(0, 100_000).mapToObj(Integer::toString).collect(Collectors.joining(","));
    assertThat(database.run("select count(*) from t where id in (" + keys + ")").rows())
        .containsExactly("6");
    assertThat(
            database.run("select count(*) from t where a = 1" + " or a = 20".repeat(2_000)).rows())
        .containsExactly("2");
    String rows = "('" + keys.replace(",", "', 1, 2.5), ('") + "', 1, 2.5)";
    assertThat(database.run("upsert into stock values " + rows).rows()).containsExactly("100000");
  }
}
