package io.isochron.executor;

import static io.isochron.executor.Sql.aggregate;
import static io.isochron.executor.Sql.column;
import static io.isochron.executor.Sql.integer;
import static io.isochron.executor.Sql.limit;
import static io.isochron.executor.Sql.select;
import static io.isochron.executor.Sql.total;
import static io.isochron.executor.Sql.where;
import static io.isochron.executor.function.Functions.call;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Elements;
import io.isochron.executor.function.ArrayFunctions;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** However large its values, a query gets its answer, 53200 or 57014. */
class LargeValuesTest {
  private final History table =
      new History(1, DataType.BIGINT, DataType.BIGINT, DataType.TEXT)
          .write(IntStream.range(0, 200).mapToObj(i -> i + "|" + i * 1000 + "|a").toList());
  private final FakeCluster cluster = new FakeCluster(table, 1);
  private final Plan scan = table.scan();

  private static Expr text(String value) {
    return Expr.Literal.text(value);
  }

  /** Calls whose time is the product of two lengths, over a run of the letter a. */
  private static List<Expr> slowCalls(Expr run) {
    Expr almost = text("a".repeat(20_000) + "b");
    Expr others = text("b".repeat(20_000) + "a");
    return List.of(
        call("like", run, call("||", text("%"), almost)),
        call("ilike", run, call("||", text("%"), almost)),
        call("strpos", run, almost),
        call("replace", run, almost, text("")),
        call("split_part", run, almost, integer(2)),
        call("translate", run, others, text("")),
        call("btrim", run, others),
        call("~", run, text("(a|aa){200}b")),
        call("substring", run, text("(?:a|aa){200}b")),
        call(
            "regexp_replace",
            call("left", run, integer(9000)),
            text("a*b|a"),
            text(""),
            text("g")));
  }

  @Test
  void oneSlowCallCanBeCancelled() {
    for (Expr slow : slowCalls(text("a".repeat(40_000)))) {
      cluster.checksUntilCancelled = 10;
      assertThat(cluster.failure(select(Plan.Values.ONE_ROW, slow))).isEqualTo("57014");
    }
  }

  @Test
  void aFewRowsOfVeryLongNumbersCanBeCancelled() {
    Plan few = Sql.rowsOf(List.of(DataType.NUMERIC), Collections.nCopies(20, "7".repeat(50_000)));
    Expr number = column(few, 0);
    for (Expr slow :
        List.of(
            call("sqrt", number), call("/", number, number), Exprs.cast(number, DataType.TEXT))) {
      cluster.checksUntilCancelled = 10;
      assertThat(cluster.failure(select(few, slow))).isEqualTo("57014");
    }
  }

  @Test
  void arithmeticOnNumbersOfAnyLengthIsKeptOffTheNetworkThreads() {
    Plan row = where(scan, Sql.equal(column(scan, 1), integer(1)));
    Expr number = Exprs.cast(column(scan, 1), DataType.NUMERIC);
    assertThat(LightQuery.of(select(row, number), _ -> false)).isNotNull();
    assertThat(LightQuery.of(select(row, call("power", number, number)), _ -> false)).isNull();
  }

  @Test
  void aNodeGivesUpOneSlowCallWhenItsScanIsClosed() {
    cluster.nodeCheck =
        () -> {
          throw SqlState.UNAVAILABLE.error("the scan was closed");
        };
    for (Expr slow : slowCalls(call("repeat", column(scan, 2), integer(40_000)))) {
      assertThat(cluster.failure(limit(where(scan, new Expr.Not(new Expr.IsNull(slow))), 0, 1)))
          .isEqualTo("55000");
    }
  }

  /** The length of three values of some size, which are all alive at once. */
  private Expr threeOf(int bytes) {
    Expr one = call("repeat", column(scan, 2), integer(bytes));
    return call("length", call("||", one, call("||", one, one)));
  }

  @Test
  void theValuesOfAnExpressionCountAgainstTheMemoryOfItsNodeOrGateway() {
    cluster.nodeMemory = new MemoryBudget(4 << 20);
    cluster.memoryLimit = 4 << 20;
    Plan few = limit(scan, 0, 20);
    assertThat(cluster.run(total(scan, aggregate("min", threeOf(200_000)))))
        .containsExactly("600000");
    assertThat(cluster.run(total(few, aggregate("min", threeOf(200_000)))))
        .containsExactly("600000");
    assertThat(cluster.failure(total(scan, aggregate("min", threeOf(2_500_000)))))
        .isEqualTo("53200");
    assertThat(cluster.failure(total(few, aggregate("min", threeOf(2_500_000)))))
        .isEqualTo("53200");
  }

  private Expr anyOfFirst(int count, Comparison comparison) {
    long[] values = LongStream.range(0, count).toArray();
    cluster.parameters.clear();
    cluster.parameters.add(BytesVector.of(Elements.pack(new LongVector(values, count))));
    return ArrayFunctions.any(
        comparison, column(scan, 1), new Expr.Parameter(0, DataType.arrayOf(DataType.BIGINT)));
  }

  @Test
  void aLargeArrayIsNotCopiedForEachShard() {
    cluster.memoryLimit = 32 << 20;
    Plan among = where(scan, anyOfFirst(150_000, Comparison.EQUAL));
    assertThat(cluster.run(total(among, aggregate("count")))).containsExactly("150");
    assertThat(cluster.run(limit(select(among, column(scan, 0)), 148, 5)))
        .containsExactly("148", "149");
    Plan below = where(scan, anyOfFirst(150_000, Comparison.LESS));
    assertThat(cluster.run(total(below, aggregate("count")))).containsExactly("150");
    assertThat(cluster.programBytes).isLessThan(cluster.memoryLimit);
  }

  @Test
  void anArrayThatAQueryHasNoMemoryForIsRefused() {
    cluster.memoryLimit = 8 << 20;
    assertThat(cluster.failure(where(limit(scan, 0, 5), anyOfFirst(500_000, Comparison.EQUAL))))
        .isEqualTo("53200");
  }

  @Test
  void anArrayOfEachRowLeavesNothingBehind() {
    table.write(IntStream.range(200, 20_000).mapToObj(i -> i + "|-1|a").toList());
    cluster.nodeMemory = new MemoryBudget(2 << 20);
    Plan scan = table.scan();
    Expr own =
        call(
            "array",
            IntStream.range(0, 100).mapToObj(i -> call("+", column(scan, 0), integer(i))).toList());
    Expr among = ArrayFunctions.any(Comparison.EQUAL, column(scan, 1), own);
    assertThat(cluster.run(total(where(scan, among), aggregate("count")))).containsExactly("1");
  }

  @Test
  void aTemplateOfAnyLengthIsQuicklyRefused() {
    Expr moment = Sql.value(DataType.TIMESTAMP, "2027-01-05 12:00");
    for (Expr call :
        List.of(
            call("to_date", text("2027"), text("-".repeat(2000) + "YYYY")),
            call("to_char", moment, text("-".repeat(2000))),
            call("to_char", integer(1), text("9".repeat(2000))))) {
      assertThat(cluster.failure(select(Plan.Values.ONE_ROW, call))).isEqualTo("54000");
    }
  }
}
