package io.isochron.executor;

import static io.isochron.executor.FakeCluster.agreedOutcome;
import static io.isochron.executor.Sql.aggregate;
import static io.isochron.executor.Sql.column;
import static io.isochron.executor.Sql.equal;
import static io.isochron.executor.Sql.integer;
import static io.isochron.executor.Sql.limit;
import static io.isochron.executor.Sql.select;
import static io.isochron.executor.Sql.total;
import static io.isochron.executor.Sql.where;
import static io.isochron.executor.function.Functions.call;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.TableRef;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A row that cannot be computed has the same effect wherever the engines cut their batches. */
class RowErrorTest {
  private static final String DIVISION = "22012 division by zero";

  /** The text is a number below id 1000, and from there on names its row. */
  private final History table =
      new History(1, DataType.BIGINT, DataType.BIGINT, DataType.TEXT)
          .write(
              IntStream.range(0, 2000)
                  .mapToObj(i -> i + "|" + i % 10 + "|" + (i < 1000 ? "" : "row ") + i)
                  .toList());

  private final Plan scan = table.scan();
  private final Expr id = column(scan, 0);
  private final Expr parsed = new Expr.Cast(column(scan, 2), DataType.BIGINT, true);

  /** True, unless the value is the given one. */
  private static Expr failsAt(Expr value, long bad) {
    return new Expr.Not(new Expr.IsNull(call("/", integer(1), call("-", value, integer(bad)))));
  }

  @Test
  void filterFailsOnlyIfTheLimitReachesTheRow() {
    Plan filtered = select(where(scan, failsAt(id, 100)), id);
    assertThat(agreedOutcome(table, limit(filtered, 98, 2))).containsExactly("98", "99");
    assertThat(agreedOutcome(table, limit(filtered, 98, 3))).containsExactly("98", "99", DIVISION);
  }

  @Test
  void projectionUnderAFilterFailsOnlyIfTheLimitReachesTheRow() {
    Plan numbers = select(limit(scan, 0, 1500), parsed);
    Plan filtered = where(numbers, failsAt(column(numbers, 0), -1));
    assertThat(agreedOutcome(table, limit(filtered, 999, 1))).containsExactly("999");
    assertThat(agreedOutcome(table, limit(filtered, 999, 2)).getLast()).contains("row 1000");
  }

  @Test
  void earlierVersionsOfAKeyComeBeforeTheOneThatFails() {
    table.write("1|77|1").write("1|78|1");
    Plan versions = table.scan(table.ref(TableRef.Period.HISTORY));
    Expr value = column(versions, 1);
    assertThat(
            agreedOutcome(table, limit(select(where(versions, failsAt(value, 78)), value), 0, 9)))
        .containsExactly("0", "1", "77", DIVISION);
  }

  @Test
  void ofManyErrorsEveryEngineRaisesTheSame() {
    Expr other = failsAt(column(scan, 1), 3);
    Plan stream = limit(scan, 995, 500);
    List<SortKey> order = List.of(SortKey.ascending(other), SortKey.ascending(parsed));
    for (Plan plan :
        List.of(
            select(scan, parsed),
            select(scan, parsed, other),
            total(scan, aggregate("sum", parsed)),
            total(scan, aggregate("sum", parsed), aggregate("count", other)),
            limit(new Plan.Sort(scan, List.of(SortKey.ascending(parsed))), 0, 1),
            new Plan.Sort(stream, order),
            select(stream, other, parsed))) {
      assertThat(agreedOutcome(table, plan).getLast()).startsWith("22");
    }
  }

  @Test
  void joinGivesTheRowsBeforeAPairThatFails() {
    Plan few = select(limit(scan, 0, 40), column(scan, 1), id);
    Expr sameDigit = equal(column(scan, 1), new Expr.Input(3, DataType.BIGINT));
    Expr sum = call("+", id, new Expr.Input(4, DataType.BIGINT));
    for (Plan.JoinKind kind : Plan.JoinKind.values()) {
      Plan join = new Plan.Join(kind, scan, few, Exprs.and(List.of(sameDigit, failsAt(sum, 1200))));
      List<String> outcome = agreedOutcome(table, join);
      assertThat(outcome.getLast()).isEqualTo(DIVISION);
      if (outcome.size() > 1) {
        assertThat(agreedOutcome(table, limit(join, 0, outcome.size() - 1)))
            .isEqualTo(outcome.subList(0, outcome.size() - 1));
      }
    }
  }

  @Test
  void semiJoinTriesNoPairAfterAMatch() {
    Plan few = select(limit(scan, 0, 40), column(scan, 1), id);
    Expr condition =
        Exprs.and(
            List.of(
                equal(column(scan, 1), new Expr.Input(3, DataType.BIGINT)),
                failsAt(new Expr.Input(4, DataType.BIGINT), 25)));
    assertThat(agreedOutcome(table, new Plan.Join(Plan.JoinKind.SEMI, scan, few, condition)))
        .hasSize(2000);
  }

  @Test
  void aValueOfAnInListThatFailsIsAnErrorWhereverItStands() {
    Expr bad = call("/", integer(1), integer(0));
    for (List<Expr> list : List.of(List.of(bad, integer(3)), List.of(integer(3), bad))) {
      Expr notIn = Exprs.not(Exprs.in(column(scan, 1), list));
      for (Plan rows : List.of(scan, limit(scan, 0, 1500))) {
        assertThat(agreedOutcome(table, where(rows, notIn))).containsExactly(DIVISION);
        assertThat(agreedOutcome(table, total(where(rows, notIn), aggregate("count"))))
            .containsExactly(DIVISION);
      }
    }
  }
}
