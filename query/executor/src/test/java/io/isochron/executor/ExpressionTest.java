package io.isochron.executor;

import static io.isochron.executor.Sql.column;
import static io.isochron.executor.Sql.decimal;
import static io.isochron.executor.Sql.equal;
import static io.isochron.executor.Sql.integer;
import static io.isochron.executor.Sql.rowsOf;
import static io.isochron.executor.Sql.select;
import static io.isochron.executor.Sql.value;
import static io.isochron.executor.Sql.where;
import static io.isochron.executor.function.Functions.call;
import static io.isochron.executor.plan.Exprs.untyped;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ExpressionTest {
  private final FakeCluster cluster = new FakeCluster();
  private final Plan numbers = rowsOf(List.of(DataType.INTEGER), List.of("0", "5", "null", "2"));
  private final Expr number = column(numbers, 0);
  private final Expr isZero = equal(number, integer(0));
  private final Expr quotient = call("/", integer(10), number);

  private List<String> evaluate(Expr expr) {
    return cluster.run(select(numbers, expr));
  }

  @Test
  void branchesThatAreNotTakenRaiseNoError() {
    Expr isTwo = equal(quotient, integer(2));
    Expr never = call("/", integer(1), integer(0));
    assertThat(cluster.failure(select(numbers, quotient))).isEqualTo("22012");
    assertThat(
            evaluate(
                Exprs.when(List.of(isZero, isTwo), List.of(integer(-1), integer(-2)), quotient)))
        .containsExactly("-1", "-2", "null", "5");
    assertThat(evaluate(Exprs.or(List.of(isZero, isTwo)))).containsExactly("t", "t", "null", "f");
    assertThat(evaluate(Exprs.and(List.of(Exprs.not(isZero), isTwo))))
        .containsExactly("f", "t", "null", "f");
    assertThat(evaluate(Exprs.coalesce(List.of(number, integer(7), never))))
        .containsExactly("0", "5", "7", "2");
    assertThat(cluster.run(select(where(numbers, Expr.Literal.FALSE), never))).isEmpty();
  }

  @Test
  void logicHasThreeValues() {
    List<String> truths = List.of("t", "f", "null");
    Plan pairs =
        rowsOf(
            List.of(DataType.BOOLEAN, DataType.BOOLEAN),
            truths.stream().flatMap(a -> truths.stream().map(b -> a + "|" + b)).toList());
    List<Expr> both = ExprTrees.columns(pairs.types());
    assertThat(cluster.run(select(pairs, Exprs.and(both))))
        .containsExactly("t", "f", "null", "f", "f", "f", "null", "f", "null");
    assertThat(cluster.run(select(pairs, Exprs.or(both))))
        .containsExactly("t", "t", "t", "t", "f", "null", "t", "null", "null");
    assertThat(
            cluster.run(
                select(pairs, Exprs.compare(Comparison.DISTINCT, both.getFirst(), both.getLast()))))
        .containsExactly("f", "t", "t", "t", "f", "t", "t", "t", "f");
  }

  @Test
  void inListComparesValuesOfAnyScaleAndMindsNull() {
    assertThat(evaluate(Exprs.in(number, List.of(decimal("5.000"), decimal("2.5")))))
        .containsExactly("f", "t", "null", "f");
    assertThat(evaluate(Exprs.not(Exprs.in(number, List.of(integer(5), untyped(null))))))
        .containsExactly("null", "f", "null", "null");
    assertThat(evaluate(Exprs.in(integer(2), List.of(number, integer(9)))))
        .containsExactly("f", "f", "null", "t");
  }

  @Test
  void wideConstantsCompareExactlyWithNarrowColumns() {
    Function<String, List<String>> below =
        text -> evaluate(Exprs.compare(Comparison.GREATER, value(DataType.NUMERIC, text), number));
    assertThat(below.apply("2.000")).containsExactly("t", "f", "null", "f");
    assertThat(below.apply("2.001")).containsExactly("t", "f", "null", "t");
    assertThat(below.apply("1e30")).containsExactly("t", "t", "null", "t");
  }

  @Test
  void eachBranchKeepsItsOwnScale() {
    assertThat(evaluate(Exprs.when(List.of(isZero), List.of(decimal("1.50")), number)))
        .containsExactly("1.50", "5", "null", "2");
  }

  @Test
  void untypedValuesTakeTheTypeOfTheirUseAndAreNotRoundedToFit() {
    assertThat(evaluate(call("+", number, untyped("1")))).containsExactly("1", "6", "null", "3");
    assertThat(evaluate(equal(decimal("1.5"), untyped("1.54")))).containsOnly("f");
    Expr parameter = new Expr.Untyped(new Expr.Parameter(0, DataType.TEXT));
    assertThat(ExprTrees.walk(equal(number, parameter)))
        .contains(new Expr.Parameter(0, DataType.INTEGER));
  }

  @Test
  void assignmentRefusesTheTextThatACastCuts() {
    DataType three = DataType.varchar(3);
    assertThat(evaluate(Exprs.cast(untyped("😀bcd"), three))).containsOnly("😀bc");
    assertThat(evaluate(Exprs.assign(untyped("abc  "), three, "c"))).containsOnly("abc");
    assertThat(cluster.failure(select(numbers, Exprs.assign(untyped("abcd"), three, "c"))))
        .isEqualTo("22001");
  }

  @Test
  void valuesTooLargeToHoldAreRefused() {
    assertThat(
            cluster.failure(
                select(numbers, call("repeat", untyped("abc"), integer(Integer.MAX_VALUE)))))
        .isEqualTo("53200");
    assertThat(
            cluster.failure(
                select(numbers, call("~", untyped("a"), untyped("((a{999}){999}){999}")))))
        .isEqualTo("2201B");
  }
}
