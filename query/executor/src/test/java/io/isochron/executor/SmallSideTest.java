package io.isochron.executor;

import static io.isochron.executor.FakeCluster.agreed;
import static io.isochron.executor.Sql.aggregate;
import static io.isochron.executor.Sql.column;
import static io.isochron.executor.Sql.equal;
import static io.isochron.executor.Sql.integer;
import static io.isochron.executor.Sql.limit;
import static io.isochron.executor.Sql.select;
import static io.isochron.executor.Sql.where;
import static io.isochron.executor.function.Functions.call;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.schema.DataType;
import io.isochron.executor.fragment.Pages;
import io.isochron.executor.operator.Series;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.FewKeys;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What engine nodes are told of a join's small side spares rows, and changes no answer. */
class SmallSideTest {
  /** An id, a reference to a third of the ids or NULL, that reference as text, and a digit. */
  private final History table =
      new History(1, DataType.BIGINT, DataType.BIGINT, DataType.TEXT, DataType.BIGINT)
          .write(
              IntStream.range(0, 3000)
                  .mapToObj(
                      i ->
                          i % 17 == 0
                              ? i + "|null|null|0"
                              : "%d|%d|the row with id %<d|%d".formatted(i, i * 7 % 1000, i % 10))
                  .toList());

  private final Plan scan = table.scan();

  /** A limit hides a scan, so nothing can be sent to it. */
  private static Plan hidden(Plan plan) {
    return limit(plan, 0, Long.MAX_VALUE);
  }

  private Plan below(long id) {
    return where(scan, Exprs.compare(Comparison.LESS, column(scan, 0), integer(id)));
  }

  private static Plan join(Plan.JoinKind kind, Plan left, int key, Plan right, int rightKey) {
    Expr other = new Expr.Input(left.types().size() + rightKey, right.types().get(rightKey));
    return new Plan.Join(kind, left, right, equal(column(left, key), other));
  }

  private static Plan report(Plan input) {
    Expr last = column(input, input.types().size() - 1);
    return new Plan.Aggregate(
        input, List.of(last), List.of(aggregate("count"), aggregate("sum", column(input, 0))));
  }

  private List<String> analyze(Plan plan) {
    return Query.prepare(plan).analyze(new FakeCluster(table, 1), () -> 0);
  }

  @Test
  void manyKeysFilterTheOtherSideOnTheNodes() {
    for (int key : List.of(1, 2)) {
      Plan plan = join(Plan.JoinKind.INNER, scan, key, below(400), key);
      assertThat(agreed(table, plan))
          .containsExactlyInAnyOrderElementsOf(
              agreed(table, join(Plan.JoinKind.INNER, hidden(scan), key, hidden(below(400)), key)));
      assertThat(analyze(plan).getLast())
          .matches("  Scan on t \\(filter\\)  \\(rows=1[01]\\d\\d .*");
    }
  }

  @Test
  void aggregateOverASmallTableBeginsOnTheNodes() {
    for (Plan.JoinKind kind :
        List.of(Plan.JoinKind.INNER, Plan.JoinKind.LEFT, Plan.JoinKind.SEMI, Plan.JoinKind.ANTI)) {
      for (Plan small : List.of(below(0), below(5), below(700))) {
        Plan plan = report(join(kind, scan, 1, small, 0));
        assertThat(new FakeCluster(table, 2).run(plan))
            .isEqualTo(
                new FakeCluster(table, 3).run(report(join(kind, hidden(scan), 1, small, 0))));
        assertThat(analyze(plan).getLast()).contains("partial aggregate");
      }
    }
  }

  @Test
  void smallTablesChainAndRepeatedKeysStayInTheGateway() {
    Plan digits = select(below(7), column(scan, 0), call("*", column(scan, 0), integer(3)));
    for (int key : List.of(0, 1, 3)) {
      UnaryOperator<Plan> over =
          large ->
              report(
                  join(
                      Plan.JoinKind.LEFT,
                      join(Plan.JoinKind.INNER, large, 1, below(500), key),
                      7,
                      digits,
                      0));
      assertThat(agreed(table, over.apply(scan)))
          .isEqualTo(agreed(table, over.apply(hidden(scan))));
      assertThat(analyze(over.apply(scan)).getLast().contains("partial aggregate"))
          .isEqualTo(key != 3);
    }
  }

  @Test
  void manyGroupsAreSplitAndStillEachComesOnce() {
    Plan numbers = new Plan.Series(integer(1), integer(150_000), integer(1));
    Expr key = call("%", column(numbers, 0), integer(50_000));
    Plan groups =
        new Plan.Aggregate(
            numbers,
            List.of(key),
            List.of(aggregate("count"), aggregate("min", column(numbers, 0))));
    assertThat(new FakeCluster().run(groups).stream().sorted().toList())
        .isEqualTo(
            IntStream.rangeClosed(1, 50_000)
                .mapToObj(i -> i % 50_000 + "|3|" + i)
                .sorted()
                .toList());
  }

  @Test
  void aLargeKeyTableThatHasJustGrownTakesUnderFortyOneBytesAKey() {
    KeyTable keys = new KeyTable(List.of(DataType.BIGINT));
    Series.ofNumbers(1, 2_100_000, 1)
        .drain(rows -> assertThat(keys.add(rows)).endsWith(keys.size() - 1));
    assertThat(keys.size()).isEqualTo(2_100_000);
    assertThat(keys.byteSize()).isLessThan(41L * keys.size());
  }

  @Test
  void analysisCountsTheRowsOfEachStep() {
    assertThat(analyze(limit(report(below(20)), 0, 3)))
        .containsExactly(
            "Limit  (rows=3 time=0.000 ms)",
            "  Aggregate  (rows=10 time=0.000 ms, stopped early)",
            "    Scan on t (key range, filter, partial aggregate)  (rows=20 time=0.000 ms)");
  }

  @Test
  void fewKeysAreNumberedAsTheTableWouldUntilTheyAreMany() {
    Random random = new Random(5);
    List<DataType> types = List.of(DataType.BIGINT, DataType.TEXT);
    for (int longest : List.of(15, 17)) {
      KeyTable plain = new KeyTable(types);
      FewKeys cached = new FewKeys(new KeyTable(types), types.size());
      for (int range = 2; range < 20_000; range += 1 + range / 4) {
        List<String> numbers = new ArrayList<>();
        List<String> texts = new ArrayList<>();
        for (int row = 0; row < 500; row++) {
          numbers.add(random.nextInt(9) == 0 ? null : "" + (random.nextInt(range) - 1));
          texts.add(
              range % 3 == 0 && random.nextInt(9) == 0
                  ? null
                  : "x".repeat(random.nextInt(1 + Math.min(range, longest))));
        }
        Rows rows =
            new Rows(500, Sql.vector(types.get(0), numbers), Sql.vector(types.get(1), texts));
        if (range % 2 == 0) {
          Batch unpacked =
              PackedBatch.wrap(new ByteSource(PackedBatch.pack(Pages.toBatch(rows)))).unpack();
          rows = new Rows(500, unpacked.vectors());
        }
        assertThat(cached.add(rows)).as("range %d of seed 5", range).isEqualTo(plain.add(rows));
      }
    }
  }
}
