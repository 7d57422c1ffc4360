package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.util.PSQLException;

/** Generated materialized views give the rows and errors of their queries, at every delta. */
class MaterializedAgreementTest extends GatewayTest {
  private static final int VIEWS = 4;
  private static final int DELTAS = 12;

  private static final List<String> KEYS =
      List.of(
          "g", "g % 2", "t", "d", "x", "span", "id % 3", "t IS NULL", "sys_from", "sys_shard / 32");

  private static final List<String> CALLS =
      List.of(
          "count(*)",
          "count(t)",
          "sum(g)",
          "avg(big)",
          "sum(big)",
          "sum(x)",
          "avg(x)",
          "sum(d)",
          "avg(d)",
          "sum(span)",
          "min(id)",
          "max(big)",
          "min(t || id)",
          "max(x)",
          "min(d)",
          "max(span)",
          "bool_or(g = 1)",
          "sum(id * 1.25) FILTER (WHERE g > 1)",
          "max(id) FILTER (WHERE t = 'a')",
          "sum(id / 7.0::float8)",
          "sum(1000 / (id + g - 77))");

  private static final List<String> FILTERS =
      List.of(
          "true", "true", "g > 0", "id BETWEEN 50 AND 700", "t IN ('a', 'b') OR d < 1", "part = 1");

  /** For each value column, its type and then the values that it takes. */
  private static final List<String> VALUES =
      List.of(
          "int 0,1,2,3,NULL",
          "text a,b,\"\",NULL",
          "bigint 9223372036854775807,-9223372036854775808,5,NULL",
          "numeric 1,1.0,1.000,-2.5,123456789012345678901234.5,NULL",
          "float8 0,-0,-0,0.1,1e300,-1e300,Infinity,NaN,NULL",
          "interval 1day,24hours,1mon,-3min,NULL");

  private Random random = new Random(0);

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aViewEqualsItsQueryAtEveryDelta(long seed) throws SQLException {
    random = new Random(seed);
    one.run(
        "CREATE TABLE #_t (part int, id int, g int, t text, big bigint, x numeric, d float8, span interval, PRIMARY KEY (part, id)) WITH (shards = %d)"
            .formatted(1 << random.nextInt(4)));
    List<Long> deltas = new ArrayList<>(List.of(one.commit(change()), one.commit(change())));
    List<String> queries = Stream.generate(this::query).limit(VIEWS).toList();
    for (int i = 0; i < VIEWS; i++) {
      one.run("CREATE MATERIALIZED VIEW #_v%d AS %s WITH NO DATA".formatted(i, queries.get(i)));
    }
    while (deltas.size() < DELTAS) {
      deltas.add(one.commit(change()));
      if (random.nextBoolean()) {
        compare(queries, deltas.getLast());
      }
    }
    Collections.shuffle(deltas, random);
    for (long delta : deltas) {
      compare(queries, delta);
    }
    assertThat(one.warning("CHECK TABLE #_t")).isNull();
    one.run("DROP TABLE #_t CASCADE");
  }

  private void compare(List<String> queries, long delta) throws SQLException {
    two.run("SET delta = %d; SET engine = '%s'".formatted(delta, any(List.of("row", "column"))));
    for (int i = 0; i < VIEWS; i++) {
      assertThat(answer("TABLE #_v" + i)).as(queries.get(i)).isEqualTo(answer(queries.get(i)));
    }
  }

  private String answer(String query) throws SQLException {
    try {
      return two.run(query);
    } catch (PSQLException e) {
      if (!String.valueOf(e.getSQLState()).startsWith("22")) {
        throw e;
      }
      return String.valueOf(e.getMessage());
    }
  }

  private String query() {
    List<String> keys = some(KEYS, random.nextInt(3));
    List<String> columns = new ArrayList<>(keys);
    columns.addAll(some(CALLS, random.nextInt(keys.isEmpty() ? 1 : 0, 6)));
    return "SELECT %s FROM #_t WHERE %s %s"
        .formatted(
            IntStream.range(0, columns.size())
                .mapToObj(i -> columns.get(i) + " AS c" + i)
                .collect(Collectors.joining(", ")),
            any(FILTERS),
            keys.isEmpty() ? "" : "GROUP BY " + String.join(", ", keys));
  }

  /** Each change uses few of the values, so that a later one may take the last of a kind away. */
  private String change() {
    int from = random.nextInt(3) == 0 ? 0 : random.nextInt(800);
    int to = from + random.nextInt(random.nextBoolean() ? 5 : 800);
    if (random.nextInt(3) == 0) {
      return "DELETE FROM #_t WHERE id BETWEEN %d AND %d; UPSERT INTO #_t (part, id) VALUES (9, 999)"
          .formatted(from, to);
    }
    StringJoiner values = new StringJoiner(", ");
    for (String column : VALUES) {
      String[] parts = column.split(" ", -1);
      List<String> used = some(List.of(parts[1].split(",", -1)), 3);
      values.add(
          "('{%s}'::%s[])[1 + i / %d %% %d]"
              .formatted(String.join(",", used), parts[0], 1 + random.nextInt(40), used.size()));
    }
    return "UPSERT INTO #_t SELECT i %% 3, i, %s FROM generate_series(%d, %d) i"
        .formatted(values, from, to);
  }

  private List<String> some(List<String> all, int most) {
    return Stream.generate(() -> any(all)).limit(most).distinct().toList();
  }

  private String any(List<String> all) {
    return all.get(random.nextInt(all.size()));
  }
}
