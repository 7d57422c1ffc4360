package io.isochron.executor;

import static io.isochron.executor.FakeCluster.agreed;
import static io.isochron.executor.Sql.aggregate;
import static io.isochron.executor.Sql.column;
import static io.isochron.executor.Sql.integer;
import static io.isochron.executor.Sql.select;
import static io.isochron.executor.Sql.total;
import static io.isochron.executor.function.Functions.call;
import static io.isochron.executor.plan.Exprs.untyped;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.LongVector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.aggregate.Groups;
import io.isochron.executor.fragment.Work;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.Rows;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AggregateTest {
  /** A table of a key and one column with these values. */
  private static History table(DataType type, String... values) {
    return new History(1, DataType.INTEGER, type)
        .write(IntStream.range(0, values.length).mapToObj(i -> i + "|" + values[i]).toList());
  }

  private static String of(String name, DataType type, String... values) {
    History table = table(type, values);
    return agreed(table, total(table.scan(), aggregate(name, column(table.scan(), 1)))).getFirst();
  }

  @Test
  void groupsMatchAModelAndComeInKeyOrder() {
    Random random = new Random(3);
    List<String> rows = new ArrayList<>();
    Map<String, List<BigDecimal>> model = new TreeMap<>();
    for (int i = 0; i < 3000; i++) {
      String key = "k".repeat(random.nextInt(20)) + random.nextInt(3) + "|" + random.nextInt(5);
      BigDecimal charge = BigDecimal.valueOf(random.nextLong() / 10, 2);
      rows.add(i + "|" + key + "|" + charge);
      model.computeIfAbsent(key, _ -> new ArrayList<>()).add(charge);
    }
    History table =
        new History(1, DataType.INTEGER, DataType.TEXT, DataType.SMALLINT, DataType.decimal(18, 2))
            .write(rows);
    Plan scan = table.scan();
    Expr charge = column(scan, 3);
    Plan plan =
        new Plan.Aggregate(
            scan,
            List.of(column(scan, 1), column(scan, 2)),
            List.of(aggregate("sum", charge), aggregate("count"), aggregate("min", charge)));
    assertThat(agreed(table, plan))
        .isEqualTo(
            model.entrySet().stream()
                .map(
                    it ->
                        "%s|%s|%d|%s"
                            .formatted(
                                it.getKey(),
                                it.getValue().stream().reduce(BigDecimal.ZERO, BigDecimal::add),
                                it.getValue().size(),
                                Collections.min(it.getValue())))
                .toList());
  }

  @Test
  void nodeWithManyGroupsSendsThemInParts() {
    int count = 600_000;
    Plan numbers = new Plan.Series(integer(1), integer(count), integer(1));
    List<Expr> keys = List.of(column(numbers, 0));
    List<AggregateCall> calls = List.of(aggregate("count"));
    FakeCluster cluster = new FakeCluster();
    Plan twice = new Plan.SetOperation(Plan.SetOperator.UNION, true, numbers, numbers);
    Memory memory = new Memory(cluster.memoryLimit);
    Groups merged = new Groups(numbers.types(), calls);
    List<Rows> parts = new ArrayList<>();
    new Work.Group(keys, calls, Work.ALL)
        .over(Query.prepare(twice).run(cluster), null, memory)
        .drain(parts::add);
    parts.forEach(merged::merge);
    assertThat(parts.stream().mapToInt(Rows::count).sum()).isGreaterThan(count);
    LongSummaryStatistics counts = new LongSummaryStatistics();
    merged
        .inKeyOrder(memory)
        .drain(
            rows ->
                Arrays.stream(((LongVector) rows.column(1)).values(), 0, rows.count())
                    .forEach(counts));
    assertThat(List.of(counts.getCount(), counts.getMin(), counts.getMax()))
        .containsExactly((long) count, 2L, 2L);
  }

  @Test
  void noRowsGiveOneRowOnlyWithoutKeys() {
    History table = table(DataType.INTEGER);
    Expr value = column(table.scan(), 1);
    assertThat(
            agreed(
                table,
                total(
                    table.scan(),
                    aggregate("count"),
                    aggregate("sum", value),
                    aggregate("max", value))))
        .containsExactly("0|null|null");
    assertThat(agreed(table, Plan.Aggregate.distinct(table.scan()))).isEmpty();
  }

  @Test
  void exactSumsNeverWrap() {
    String most = Long.toString(Long.MAX_VALUE);
    assertThat(of("sum", DataType.BIGINT, most, most, "null", most, "-1"))
        .isEqualTo("27670116110564327420");
    assertThat(of("sum", DataType.BIGINT, "" + Long.MIN_VALUE, "" + Long.MIN_VALUE))
        .isEqualTo("-18446744073709551616");
    assertThat(of("sum", DataType.INTEGER, "2147483647", "1")).isEqualTo("2147483648");
    assertThat(of("sum", DataType.decimal(38, 0), "9".repeat(38), "1"))
        .isEqualTo("1" + "0".repeat(38));
    assertThat(of("sum", DataType.NUMERIC, "1", "2.50", "1e30", "0.125"))
        .isEqualTo("1000000000000000000000000000003.625");
  }

  @Test
  void meansAndVariancesHavePostgresScales() {
    assertThat(of("avg", DataType.INTEGER, "1", "2")).isEqualTo("1.5000000000000000");
    assertThat(of("avg", DataType.decimal(5, 2), "1", "2", "2", "null"))
        .isEqualTo("1.6666666666666667");
    assertThat(of("var_samp", DataType.INTEGER, "1", "2", "4")).isEqualTo("2.3333333333333333");
    assertThat(of("stddev", DataType.INTEGER, "1", "2", "4")).isEqualTo("1.5275252316519467");
    assertThat(of("stddev", DataType.INTEGER, "1")).isEqualTo("null");
    assertThat(of("var_pop", DataType.DOUBLE, "1", "3")).isEqualTo("1");
    assertThat(of("avg", DataType.INTERVAL, "1 mon", "2 days")).isEqualTo("16 days");
  }

  @Test
  void sumOfDoublesIsExactAndRoundedOnce() {
    assertThat(of("sum", DataType.DOUBLE, "1e308", "1e308", "1", "-1e308", "-1e308"))
        .isEqualTo("1");
    assertThat(of("sum", DataType.DOUBLE, "9007199254740992", "1", "5e-324"))
        .isEqualTo("9.007199254740994e+15");
    assertThat(of("sum", DataType.DOUBLE, "-0", "-0")).isEqualTo("-0");
    assertThat(of("sum", DataType.DOUBLE, "-0", "1", "-1")).isEqualTo("0");
    assertThat(of("sum", DataType.DOUBLE, "Infinity", "1", "-Infinity")).isEqualTo("NaN");
    Random random = new Random(5);
    for (int trial = 0; trial < 40; trial++) {
      int centre = random.nextInt(-1090, 900);
      double[] values =
          random
              .doubles(50, -1, 1)
              .map(it -> Math.scalb(it, centre + random.nextInt(90)))
              .toArray();
      BigDecimal exact =
          Arrays.stream(values).mapToObj(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);
      String sum =
          of(
              "sum",
              DataType.DOUBLE,
              Arrays.stream(values).mapToObj(Double::toString).toArray(String[]::new));
      assertThat(Double.parseDouble(sum))
          .as("trial %d of seed 5", trial)
          .isEqualTo(exact.doubleValue());
    }
  }

  @Test
  void equalValuesThatLookDifferentShowAlikeOnEveryEngine() {
    History doubles = table(DataType.DOUBLE, "-0", "0", "NaN", "null", "NaN", "-0", "Infinity");
    Plan plan =
        new Plan.Aggregate(
            doubles.scan(), List.of(column(doubles.scan(), 1)), List.of(aggregate("count")));
    assertThat(agreed(doubles, plan)).containsExactly("0|3", "Infinity|1", "NaN|2", "null|1");
    History numerics = table(DataType.NUMERIC, "1.0", "1.00", "1", "-10", "-9.5", "0.0", "0");
    assertThat(
            agreed(
                numerics,
                Plan.Aggregate.distinct(select(numerics.scan(), column(numerics.scan(), 1)))))
        .containsExactly("-10", "-9.5", "0.0", "1.00");
    assertThat(of("max", DataType.DOUBLE, "Infinity", "NaN", "1")).isEqualTo("NaN");
    assertThat(of("min", DataType.DOUBLE, "0", "-0", "0")).isEqualTo("-0");
    assertThat(of("max", DataType.TEXT, "ｚ", "😀", "z")).isEqualTo("😀");
  }

  @Test
  void distinctAndFilterChooseTheRowsThatCount() {
    History table = table(DataType.INTEGER, "0", "2", "2", "null", "5");
    Plan scan = table.scan();
    Expr value = column(scan, 1);
    Expr nonZero = Exprs.compare(Comparison.NOT_EQUAL, value, integer(0));
    AggregateCall count = Functions.aggregate("count", List.of(value), true, Sql.TRUE);
    AggregateCall filtered =
        Functions.aggregate("sum", List.of(call("/", integer(10), value)), false, nonZero);
    assertThat(agreed(table, total(scan, count))).containsExactly("3");
    assertThat(
            agreed(
                table,
                total(scan, filtered, Functions.aggregate("count", List.of(), false, nonZero))))
        .containsExactly("12|3");
    assertThat(
            agreed(
                table,
                total(
                    scan,
                    count,
                    filtered,
                    Functions.aggregate("sum", List.of(value), true, nonZero))))
        .containsExactly("3|12|7");
  }

  @Test
  void textsAreJoinedInTheOrderOfTheirInput() {
    History table = table(DataType.TEXT, "b", "null", "a", "c");
    Expr value = column(table.scan(), 1);
    Plan sorted = new Plan.Sort(table.scan(), List.of(SortKey.ascending(value)));
    assertThat(agreed(table, total(sorted, aggregate("string_agg", value, untyped(", ")))))
        .containsExactly("a, b, c");
  }

  @Test
  void checksumIsTheDocumentedOneAndTheSumOfItsShards() {
    History table =
        new History(1, DataType.INTEGER, DataType.TEXT, DataType.TIMESTAMPTZ)
            .write("1|a\tb|2027-01-05 12:00:00+01", "2||null", "3|null|null");
    TableRef ref = table.ref(TableRef.Period.CURRENT);
    FakeCluster cluster = new FakeCluster(table, 0);
    cluster.zone = ZoneId.of("Asia/Tokyo");
    String expected = "6de2498598543c4bd9de9eabc2be2d4d"; // From docs/checksum.py.

    BigInteger sum =
        cluster.run(Checksums.ofShards(ref)).stream()
            .map(it -> new BigInteger(Sql.cells(it).getLast(), 16))
            .reduce(BigInteger.ZERO, BigInteger::add);
    assertThat(sum.mod(BigInteger.TWO.pow(128))).isEqualTo(new BigInteger(expected, 16));
    assertThat(agreed(table.write("1", "2", "3"), Checksums.ofShards(ref))).isEmpty();
  }
}
