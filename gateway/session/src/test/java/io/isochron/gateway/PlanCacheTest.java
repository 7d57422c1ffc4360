package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget;
import io.isochron.gateway.read.PlanCache;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.Statements;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A plan counts for what its views expand to, and not only for its own text. */
class PlanCacheTest {
  private static final Tables.View LARGE =
      new Tables.View("v", "SELECT 1 IN (" + "2, ".repeat(10_000) + "3) AS x", List.of());

  private final PlanCache plans = new PlanCache();

  private void plan(String sql, MemoryBudget.Account memory) {
    plan(sql, memory, () -> {});
  }

  private void plan(String sql, MemoryBudget.Account memory, Runnable check) {
    var _ =
        plans.plan(
            (Statement.Plannable) Statements.parse(sql).getFirst(),
            List.of(),
            ZoneOffset.UTC,
            _ -> LARGE,
            memory,
            check);
  }

  @Test
  void fewPlansOfALargeViewAreKept() {
    List<String> queries =
        IntStream.range(0, 30).mapToObj(i -> "SELECT x, " + i + " FROM v").toList();
    queries.forEach(sql -> plan(sql, MemoryBudget.unlimited()));
    assertThat(queries)
        .filteredOn(sql -> plans.cached(sql, List.of(), ZoneOffset.UTC) != null)
        .hasSizeBetween(1, 10);
  }

  @Test
  void aStatementIsRefusedIfItsViewsDoNotFitItsMemory() {
    MemoryBudget.Account memory = new MemoryBudget(64 << 20).open();
    assertThatThrownBy(() -> plan("TABLE v UNION ALL ".repeat(20) + "TABLE v", memory))
        .isInstanceOfSatisfying(
            IsochronException.class, e -> assertThat(e.state()).isEqualTo(SqlState.OUT_OF_MEMORY));
    plan("TABLE v", memory);
  }

  @Test
  void longPlanningKeepsLookingForACancellation() {
    AtomicInteger checks = new AtomicInteger();
    plan("TABLE v", MemoryBudget.unlimited(), checks::incrementAndGet);
    assertThat(checks).hasValueGreaterThan(10);
    for (int passes : List.of(1, checks.get() - 1)) {
      AtomicInteger left = new AtomicInteger(passes);
      Runnable check =
          () -> {
            if (left.decrementAndGet() < 0) {
              throw SqlState.CANCELLED.error("cancelled");
            }
          };
      assertThatThrownBy(() -> plan("TABLE  v", MemoryBudget.unlimited(), check))
          .hasMessage("cancelled");
    }
  }
}
