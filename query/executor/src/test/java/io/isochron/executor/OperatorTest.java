package io.isochron.executor;

import static io.isochron.executor.FakeCluster.agreed;
import static io.isochron.executor.Sql.column;
import static io.isochron.executor.Sql.decimal;
import static io.isochron.executor.Sql.equal;
import static io.isochron.executor.Sql.integer;
import static io.isochron.executor.Sql.limit;
import static io.isochron.executor.Sql.rowsOf;
import static io.isochron.executor.Sql.select;
import static io.isochron.executor.Sql.where;
import static io.isochron.executor.function.Functions.call;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.plan.WindowCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OperatorTest {
  private static final List<DataType> PAIR = List.of(DataType.INTEGER, DataType.INTEGER);

  private final FakeCluster cluster = new FakeCluster();

  private static List<String> randomRows(Random random, int count, int keys) {
    Supplier<String> cell =
        () -> random.nextInt(8) == 0 ? "null" : Integer.toString(random.nextInt(keys));
    return Stream.generate(() -> cell.get() + "|" + cell.get()).limit(count).toList();
  }

  @Test
  void rowsThatGoThroughSeveralWindowsArePaidForOnce() {
    Plan numbers = new Plan.Series(integer(1), integer(4000), integer(1));
    Plan plan =
        select(numbers, column(numbers, 0), call("repeat", Expr.Literal.text("x"), integer(2000)));
    WindowCall rank = Functions.window("rank", List.of(), Sql.TRUE, WindowCall.Frame.DEFAULT);
    List<SortKey> order = List.of(SortKey.ascending(column(plan, 0)));
    plan = new Plan.Window(plan, List.of(), order, List.of(rank));
    plan = new Plan.Window(plan, List.of(), List.of(), List.of(rank));
    plan = new Plan.Window(plan, List.of(), order, List.of(rank));
    cluster.memoryLimit = 10 << 20;
    assertThat(cluster.run(plan)).hasSize(4000);
    cluster.memoryLimit = 7 << 20;
    assertThat(cluster.failure(plan)).isEqualTo("53200");
  }

  @Test
  void aLongJoinKeepsItsRowsOrderAndRaisesAnErrorInItsPlace() {
    Plan numbers = new Plan.Series(integer(0), integer(200_000), integer(1));
    Expr n = column(numbers, 0);
    Expr zero = call("/", integer(0), call("-", n, integer(150_000)));
    Plan streamed = select(numbers, n, call("%", call("+", n, zero), integer(3000)));
    Plan keys = new Plan.Series(integer(0), integer(2999), integer(20));
    List<Expr> both = ExprTrees.columns(Collections.nCopies(3, DataType.INTEGER));
    Plan join = new Plan.Join(Plan.JoinKind.LEFT, streamed, keys, equal(both.get(1), both.get(2)));
    assertThat(cluster.run(limit(join, 0, 150_000)))
        .isEqualTo(
            IntStream.range(0, 150_000)
                .mapToObj(i -> i + "|" + i % 3000 + "|" + (i % 20 == 0 ? "" + i % 3000 : "null"))
                .toList());
    assertThat(cluster.failure(limit(join, 0, 150_001))).isEqualTo("22012");
  }

  @Test
  void joinsMatchNestedLoops() {
    Random random = new Random(11);
    List<Expr> both = ExprTrees.columns(Collections.nCopies(4, DataType.INTEGER));
    for (int trial = 0; trial < 120; trial++) {
      // The larger trials give many batches of pairs.
      int most = trial % 10 == 0 ? 300 : 8;
      List<String> left = randomRows(random, random.nextInt(most), 4);
      List<String> right = randomRows(random, random.nextInt(most), 4);
      Comparison key =
          List.of(Comparison.EQUAL, Comparison.NOT_DISTINCT, Comparison.LESS)
              .get(random.nextInt(3));
      boolean residual = random.nextBoolean();
      Expr condition =
          Exprs.and(
              List.of(
                  Exprs.compare(key, both.get(2), both.get(0)),
                  residual
                      ? Exprs.compare(Comparison.GREATER, both.get(1), both.get(3))
                      : Sql.TRUE));
      BiPredicate<List<String>, List<String>> matches =
          (l, r) ->
              holds(key, r.getFirst(), l.getFirst())
                  && (!residual || holds(Comparison.GREATER, l.getLast(), r.getLast()));
      for (Plan.JoinKind kind : Plan.JoinKind.values()) {
        assertThat(
                cluster
                    .run(new Plan.Join(kind, rowsOf(PAIR, left), rowsOf(PAIR, right), condition))
                    .stream()
                    .sorted()
                    .toList())
            .as("%s in trial %d of seed 11", kind, trial)
            .isEqualTo(nestedLoops(kind, left, right, matches));
      }
    }
  }

  private static boolean holds(Comparison comparison, String one, String other) {
    return one == null || other == null
        ? comparison == Comparison.NOT_DISTINCT && Objects.equals(one, other)
        : comparison.holds(one.compareTo(other));
  }

  private static List<String> nestedLoops(
      Plan.JoinKind kind,
      List<String> left,
      List<String> right,
      BiPredicate<List<String>, List<String>> matches) {
    List<String> rows = new ArrayList<>();
    List<String> unmatched = new ArrayList<>(right);
    for (String one : left) {
      List<String> partners =
          right.stream().filter(it -> matches.test(Sql.cells(one), Sql.cells(it))).toList();
      unmatched.removeAll(Set.copyOf(partners));
      if (kind != Plan.JoinKind.SEMI && kind != Plan.JoinKind.ANTI) {
        partners.forEach(partner -> rows.add(one + "|" + partner));
      } else if (partners.isEmpty() == (kind == Plan.JoinKind.ANTI)) {
        rows.add(one);
      }
      if (partners.isEmpty() && (kind == Plan.JoinKind.LEFT || kind == Plan.JoinKind.FULL)) {
        rows.add(one + "|null|null");
      }
    }
    if (kind == Plan.JoinKind.RIGHT || kind == Plan.JoinKind.FULL) {
      unmatched.forEach(other -> rows.add("null|null|" + other));
    }
    return rows.stream().sorted().toList();
  }

  @Test
  void joinGivesTheSameOrderOnEveryEngine() {
    History table =
        new History(1, DataType.INTEGER, DataType.INTEGER)
            .write(IntStream.range(0, 600).mapToObj(i -> i + "|" + i * 7 % 900).toList());
    Plan scan = table.scan();
    Plan join =
        new Plan.Join(
            Plan.JoinKind.FULL,
            scan,
            scan,
            equal(column(scan, 1), new Expr.Input(2, DataType.INTEGER)));
    assertThat(agreed(table, join)).hasSizeGreaterThan(600);
  }

  @Test
  void keysOfASmallInputBecomeLookupsAndChangeNoResult() {
    History table =
        new History(1, DataType.BIGINT, DataType.INTEGER)
            .write(IntStream.range(0, 300).mapToObj(i -> i + "|" + i % 9).toList());
    Plan opaque = new Plan.Limit(table.scan(), null, null);
    for (List<String> rows :
        List.of(List.of("7|1", "7|2", "null|3", "999|4", "8|5"), List.<String>of())) {
      Plan few = rowsOf(PAIR, rows);
      for (Plan.JoinKind kind : Plan.JoinKind.values()) {
        for (int column = 0; column < 2; column++) {
          FakeCluster nodes = new FakeCluster(table, 1);
          Expr key = column(opaque, column);
          Expr fewFirst = equal(column(few, 0), ExprTrees.shift(key, 2));
          List<String> filtered = nodes.run(new Plan.Join(kind, few, table.scan(), fewFirst));
          assertThat(nodes.scans.isEmpty())
              .isEqualTo(!kind.keepsUnmatchedRight() && (column == 0 || rows.isEmpty()));
          assertThat(filtered)
              .containsExactlyInAnyOrderElementsOf(
                  nodes.run(new Plan.Join(kind, few, opaque, fewFirst)));
          Expr fewLast = equal(key, ExprTrees.shift(column(few, 0), 2));
          assertThat(nodes.run(new Plan.Join(kind, table.scan(), few, fewLast)))
              .containsExactlyInAnyOrderElementsOf(
                  nodes.run(new Plan.Join(kind, opaque, few, fewLast)));
        }
      }
    }
  }

  @Test
  void tableIsJoinedWithItsOlderSelfAShardAtATime() {
    History table =
        new History(1, DataType.INTEGER, DataType.INTEGER)
            .write(IntStream.range(0, 25_000).mapToObj(i -> i + "|0").toList())
            .write("5|1", "6", "30000|1");
    FakeCluster nodes = new FakeCluster(table, 1);
    nodes.memoryLimit = 200_000;
    List<Expr> both = ExprTrees.columns(Collections.nCopies(4, DataType.INTEGER));
    Plan old = table.scan(table.ref(TableRef.Period.AS_OF_DELTA, 1));
    Plan join =
        new Plan.Join(Plan.JoinKind.FULL, old, table.scan(), equal(both.get(0), both.get(2)));
    assertThat(nodes.run(where(join, Exprs.compare(Comparison.DISTINCT, both.get(1), both.get(3)))))
        .containsExactlyInAnyOrder("5|0|5|1", "6|0|null|null", "null|null|30000|1");
    assertThat(Query.prepare(join).explain())
        .containsExactly("Hash join (full, by shard)", "  Scan on t (as of delta)", "  Scan on t");
  }

  @Test
  void windowWithoutKeysSpansEveryRow() {
    Plan many = new Plan.Series(integer(1), integer(100_000), integer(1));
    WindowCall sum =
        Functions.window("sum", List.of(column(many, 0)), Sql.TRUE, WindowCall.Frame.DEFAULT);
    assertThat(
            cluster.run(
                limit(new Plan.Window(many, List.of(), List.of(), List.of(sum)), 99_999, 5)))
        .containsExactly("100000|5000050000");
  }

  @Test
  void joinHoldsOnlyItsSmallerInput() {
    cluster.memoryLimit = 200_000;
    Plan many = new Plan.Series(integer(1), integer(500_000), integer(1));
    Plan few = rowsOf(List.of(DataType.INTEGER), List.of("499999", "0"));
    Expr same = equal(new Expr.Input(0, DataType.INTEGER), new Expr.Input(1, DataType.INTEGER));
    assertThat(cluster.run(new Plan.Join(Plan.JoinKind.INNER, many, few, same)))
        .containsExactly("499999|499999");
    assertThat(cluster.run(new Plan.Join(Plan.JoinKind.ANTI, few, many, same)))
        .containsExactly("0");
  }

  @Test
  void setOperationsCountRepeatsAndTreatNullsAsEqual() {
    Plan left = rowsOf(List.of(DataType.INTEGER), List.of("1", "1", "1", "2", "2", "null", "null"));
    Plan right = rowsOf(List.of(DataType.INTEGER), List.of("1", "1", "3", "null"));
    BiFunction<Plan.SetOperator, Boolean, List<String>> run =
        (operator, all) -> cluster.run(new Plan.SetOperation(operator, all, left, right));
    assertThat(run.apply(Plan.SetOperator.UNION, true)).hasSize(11);
    assertThat(run.apply(Plan.SetOperator.UNION, false)).containsExactly("1", "2", "3", "null");
    assertThat(run.apply(Plan.SetOperator.INTERSECT, true)).containsExactly("1", "1", "null");
    assertThat(run.apply(Plan.SetOperator.INTERSECT, false)).containsExactly("1", "null");
    assertThat(run.apply(Plan.SetOperator.EXCEPT, true)).containsExactly("1", "2", "2", "null");
    assertThat(run.apply(Plan.SetOperator.EXCEPT, false)).containsExactly("2");
  }

  @Test
  void everyTypeSortsAsItCompares() {
    Map.of(
            DataType.DOUBLE,
            List.of("-Infinity", "-1e-300", "0", "5e-324", "Infinity", "NaN"),
            DataType.NUMERIC,
            List.of(
                "-100",
                "-1.25",
                "-1.2",
                "0.00",
                "0.001",
                "1.2",
                "1.25",
                "10",
                "1" + "0".repeat(40)),
            DataType.decimal(30, 0),
            List.of("-" + "9".repeat(30), "-1", "0", "256", "9".repeat(30)),
            DataType.TEXT,
            List.of("", "A", "a", "a ", "ab", "ｚ", "😀"),
            DataType.BYTEA,
            List.of("\\x", "\\x00", "\\x0000", "\\x0001", "\\x01", "\\xff"),
            DataType.INTERVAL,
            List.of("-1 days", "23:00:00", "1 day", "25:00:00", "1 mon", "31 days"))
        .forEach(
            (type, ascending) -> {
              List<String> mixed = new ArrayList<>(ascending);
              mixed.add("null");
              Collections.shuffle(mixed, new Random(1));
              Plan input = rowsOf(List.of(type), mixed);
              List<String> expected = Stream.concat(ascending.stream(), Stream.of("null")).toList();
              assertThat(
                      cluster.run(
                          new Plan.Sort(input, List.of(SortKey.ascending(column(input, 0))))))
                  .isEqualTo(expected);
              assertThat(
                      cluster.run(
                          new Plan.Sort(input, List.of(new SortKey(column(input, 0), true, true)))))
                  .isEqualTo(expected.reversed());
            });
  }

  @Test
  void limitKeepsASortSmall() {
    cluster.memoryLimit = 1 << 20;
    Plan many = new Plan.Series(integer(300_000), integer(1), integer(-1));
    Plan sorted =
        new Plan.Sort(many, List.of(SortKey.ascending(call("%", column(many, 0), integer(1000)))));
    assertThat(cluster.run(limit(sorted, 299, 3))).containsExactly("300000", "1", "1001");
    assertThat(cluster.failure(limit(sorted, 0, -1))).isEqualTo("2201W");
  }

  @Test
  void seriesStopsAtTheEndOfItsType() {
    assertThat(
            cluster.run(
                new Plan.Series(
                    integer(Long.MAX_VALUE - 1),
                    integer(Long.MAX_VALUE),
                    Expr.Literal.of(DataType.BIGINT, 1))))
        .hasSize(2);
  }

  /** One call over the values 10, 20, 20, 40 of one partition and 5 of the next. */
  private String window(String name, WindowCall.Frame frame, Expr... arguments) {
    Plan input = rowsOf(PAIR, List.of("1|20", "2|5", "1|40", "1|10", "1|20"));
    WindowCall call = Functions.window(name, List.of(arguments), Sql.TRUE, frame);
    Plan plan =
        new Plan.Window(
            input,
            List.of(column(input, 0)),
            List.of(SortKey.ascending(column(input, 1))),
            List.of(call));
    return String.join(" ", cluster.run(select(plan, column(plan, 2))));
  }

  @Test
  void windowFunctionsSeeTheirPartitionAndFrame() {
    Expr value = new Expr.Input(1, DataType.INTEGER);
    WindowCall.Frame usual = WindowCall.Frame.DEFAULT;
    assertThat(window("row_number", usual)).isEqualTo("1 2 3 4 1");
    assertThat(window("rank", usual)).isEqualTo("1 2 2 4 1");
    assertThat(window("dense_rank", usual)).isEqualTo("1 2 2 3 1");
    assertThat(window("cume_dist", usual)).isEqualTo("0.25 0.75 0.75 1 1");
    assertThat(window("ntile", usual, integer(3))).isEqualTo("1 1 2 3 1");
    assertThat(window("lag", usual, value)).isEqualTo("null 10 20 20 null");
    assertThat(window("lead", usual, value, integer(2), decimal("0.5")))
        .isEqualTo("20 40 0.5 0.5 0.5");
    assertThat(window("nth_value", usual, value, integer(2))).isEqualTo("null 20 20 20 null");
    assertThat(window("sum", usual, value)).isEqualTo("10 50 50 90 5");
    assertThat(window("sum", new WindowCall.Frame(WindowCall.Unit.ROWS, -1L, 1L), value))
        .isEqualTo("30 50 80 60 5");
    assertThat(window("min", new WindowCall.Frame(WindowCall.Unit.ROWS, 1L, null), value))
        .isEqualTo("20 20 40 null null");
    assertThat(window("count", new WindowCall.Frame(WindowCall.Unit.GROUPS, -1L, -1L)))
        .isEqualTo("0 1 1 2 0");
    assertThat(window("last_value", new WindowCall.Frame(WindowCall.Unit.ROWS, null, null), value))
        .isEqualTo("40 40 40 40 5");
  }
}
