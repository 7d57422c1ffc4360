package io.isochron.executor;

import static io.isochron.executor.FakeCluster.agreed;
import static io.isochron.executor.Sql.aggregate;
import static io.isochron.executor.Sql.column;
import static io.isochron.executor.Sql.decimal;
import static io.isochron.executor.Sql.equal;
import static io.isochron.executor.Sql.integer;
import static io.isochron.executor.Sql.limit;
import static io.isochron.executor.Sql.select;
import static io.isochron.executor.Sql.total;
import static io.isochron.executor.Sql.where;
import static io.isochron.executor.function.Functions.call;
import static io.isochron.executor.plan.Exprs.untyped;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Shards;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.TableRef;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScanTest {
  private static final DataType MONEY = DataType.decimal(12, 2);

  private final History table =
      new History(1, DataType.BIGINT, DataType.varchar(12), MONEY)
          .write(
              IntStream.range(0, 500)
                  .mapToObj(i -> i + "|s" + i % 7 + "|" + (i % 11 == 0 ? "null" : i + ".50"))
                  .toList());
  private final FakeCluster cluster = new FakeCluster(table, 1);
  private final Plan scan = table.scan();
  private final Expr id = column(scan, 0);
  private final Expr status = column(scan, 1);
  private final Expr charge = column(scan, 2);

  @Test
  void wholeKeysAreLookedUpOnceEach() {
    cluster.parameters.add(LongVector.filled(9, 1));
    Expr keys =
        Exprs.in(
            id,
            List.of(
                new Expr.Parameter(0, DataType.BIGINT),
                integer(3),
                integer(3),
                integer(900),
                untyped(null)));
    assertThat(cluster.run(where(scan, keys))).containsExactly("3|s3|3.50", "9|s2|9.50");
    assertThat(cluster.keysLookedUp).isEqualTo(3);
    assertThat(cluster.scans).isEmpty();
  }

  @Test
  void valueThatTheKeyCannotHoldFindsNoRow() {
    table.write(Long.MAX_VALUE + "|top|1", Long.MIN_VALUE + "|bottom|1");
    for (Expr value :
        List.of(
            decimal("1e30"),
            decimal("-1e60"),
            decimal("1.5"),
            decimal("18446744073709551617"),
            untyped(null))) {
      assertThat(cluster.run(where(scan, equal(id, value)))).isEmpty();
    }
    assertThat(cluster.run(where(scan, equal(decimal("2.000"), id)))).containsExactly("2|s2|2.50");
    assertThat(cluster.scans).isEmpty();
  }

  @Test
  void keysOfSeveralColumnsAreFoundByListsAlternativesAndPrefixes() {
    History lines =
        new History(2, DataType.TEXT, DataType.SMALLINT, DataType.INTEGER)
            .write("a|1|1", "a|2|2", "ab|1|3", "b|1|4", "b|-1|5");
    FakeCluster nodes = new FakeCluster(lines, 1);
    Plan all = lines.scan();
    Expr order = column(all, 0);
    Expr line = column(all, 1);
    Expr either =
        Exprs.or(
            List.of(
                Exprs.and(List.of(equal(order, untyped("b")), equal(line, integer(1)))),
                Exprs.and(
                    List.of(
                        equal(order, untyped("a")),
                        Exprs.in(line, List.of(integer(2), integer(65537)))))));
    assertThat(nodes.run(where(all, either))).containsExactly("a|2|2", "b|1|4");
    assertThat(nodes.scans).isEmpty();
    assertThat(nodes.run(where(all, equal(order, untyped("a")))))
        .containsExactlyInAnyOrder("a|1|1", "a|2|2");
    assertThat(nodes.scans).noneMatch(it -> it.keys().isAll());
  }

  @Test
  void prunedScansEqualFiltersInTheGateway() {
    Random random = new Random(7);
    List<Comparison> comparisons = List.of(Comparison.values());
    Plan unpruned = new Plan.Sort(scan, List.of(SortKey.ascending(id)));
    for (int i = 0; i < 150; i++) {
      Expr[] conditions = new Expr[1 + random.nextInt(2)];
      for (int j = 0; j < conditions.length; j++) {
        Comparison comparison = comparisons.get(random.nextInt(comparisons.size()));
        Expr column = List.of(id, status, charge).get(random.nextInt(3));
        Expr value =
            column.equals(status)
                ? untyped("s" + random.nextInt(12))
                : List.of(
                        decimal(random.nextInt(500) + "." + random.nextInt(1000)),
                        decimal(random.nextInt(500) + ".5"),
                        integer(random.nextInt(500)),
                        decimal("-1e25"),
                        decimal("1e50"),
                        untyped(null))
                    .get(random.nextInt(6));
        conditions[j] =
            random.nextBoolean()
                ? Exprs.compare(comparison, column, value)
                : Exprs.compare(comparison, value, column);
      }
      assertThat(cluster.run(where(scan, conditions)).stream().sorted().toList())
          .as("case %d of seed 7", i)
          .isEqualTo(cluster.run(where(unpruned, conditions)).stream().sorted().toList());
    }
    assertThat(cluster.scans).anyMatch(it -> !it.bounds().isEmpty());
  }

  @Test
  void rowsThatAnEngineMaySkipRaiseNoErrorOnAny() {
    Expr divides =
        Exprs.compare(
            Comparison.GREATER,
            call("/", integer(1), call("-", charge, decimal("1.5"))),
            integer(0));
    assertThat(agreed(table, where(scan, divides, equal(charge, decimal("2.5")))))
        .containsExactly("2|s2|2.50");
  }

  @Test
  void conditionOnTheShardReadsOnlyThoseShards() {
    Plan sharded = table.scan(ScanColumn.Hidden.SYS_SHARD);
    List<String> rows =
        cluster.run(where(sharded, equal(call("%", column(sharded, 3), integer(32)), integer(5))));
    assertThat(rows).isNotEmpty().allMatch(row -> row.endsWith("|5") || row.endsWith("|37"));
    assertThat(cluster.scans).hasSize(2);
  }

  @Test
  void everyEngineGivesTheSameRowsInTheSameOrder() {
    assertThat(agreed(table, scan)).hasSize(500).doesNotHaveDuplicates();
  }

  @Test
  void limitBreaksTiesByPrimaryKey() {
    assertThat(agreed(table, limit(select(scan, id), 2, 3))).containsExactly("2", "3", "4");
    Plan byStatus = new Plan.Sort(scan, List.of(new SortKey(status, true, true)));
    assertThat(agreed(table, limit(select(byStatus, id), 1, 3))).containsExactly("13", "20", "27");
    Plan nullsFirst = new Plan.Sort(scan, List.of(new SortKey(charge, true, true)));
    assertThat(agreed(table, limit(nullsFirst, 45, 2)))
        .containsExactly("495|s5|null", "499|s2|499.50");
  }

  @Test
  void rowsCutOffByALimitRaiseNoError() {
    Plan quotients = select(scan, call("/", integer(10), call("-", integer(2), id)));
    assertThat(agreed(table, limit(quotients, 0, 2))).containsExactly("5", "10");
    assertThat(cluster.failure(quotients)).isEqualTo("22012");
  }

  @Test
  void orderByKeyNeedsNoMemory() {
    cluster.memoryLimit = 0;
    assertThat(cluster.run(select(new Plan.Sort(scan, List.of(SortKey.ascending(id))), id)))
        .isEqualTo(IntStream.range(0, 500).mapToObj(Integer::toString).toList());
  }

  @Test
  void historyShowsEveryVersionAndReadsOneShardForOneKey() {
    table.write("7|moved|1").write("7").write("7|back|2");
    Plan all =
        table.scan(
            table.ref(TableRef.Period.HISTORY),
            ScanColumn.Hidden.SYS_FROM,
            ScanColumn.Hidden.SYS_TO);
    assertThat(cluster.run(where(all, equal(id, integer(7)))))
        .containsExactly("7|s0|7.50|1|2", "7|moved|1.00|2|3", "7|back|2.00|4|null");
    assertThat(cluster.scans).hasSize(1);
    assertThat(agreed(table, all)).hasSize(502);
    Plan old = table.scan(table.ref(TableRef.Period.AS_OF_DELTA, 2), ScanColumn.Hidden.SYS_FROM);
    assertThat(cluster.run(where(old, equal(id, integer(7))))).containsExactly("7|moved|1.00|2");
  }

  @Test
  void changesAreNetForEachKey() {
    table
        .write("1|a|1", "2|a|1", "3", "600|a|1", "601|a|1")
        .write("1|b|2", "2", "3|b|2", "600")
        .write("4|later|1");
    Plan changes =
        table.scan(
            table.ref(TableRef.Period.CHANGES, 1, 3),
            ScanColumn.Hidden.SYS_OP,
            ScanColumn.Hidden.SYS_FROM);
    assertThat(agreed(table, changes))
        .containsExactlyInAnyOrder(
            "1|b|2.00|0|3", "2|null|null|1|3", "3|b|2.00|0|3", "601|a|1.00|0|2");
    assertThat(agreed(table, where(changes, equal(status, untyped("a")))))
        .containsExactly("601|a|1.00|0|2");
    assertThat(agreed(table, total(changes, aggregate("count")))).containsExactly("4");
    assertThat(
            agreed(
                table,
                limit(
                    new Plan.Sort(select(changes, id), List.of(new SortKey(id, true, true))),
                    0,
                    2)))
        .containsExactly("601", "3");
  }

  @Test
  void aKeyThatEndsAsItBeganIsNoChangeWhicheverColumnsAreRead() {
    table
        .write("600|a|1", "601|a|1", "602|a|1", "603|a|1")
        .write("600|b|2", "601", "602|a|1", "603|b|2")
        .write("600|a|1", "601|a|1", "603|a|3");
    Plan changes = table.scan(table.ref(TableRef.Period.CHANGES, 2, 4));

    assertThat(agreed(table, select(changes, id, status))).containsExactly("603|a");
  }

  @Test
  void sessionValuesAndSubqueriesTravelAsConstants() {
    Expr delta = new Expr.SessionCall("read_delta", List.of(), DataType.BIGINT);
    Expr most = new Expr.Subquery(total(scan, aggregate("max", charge)), List.of());
    assertThat(cluster.run(select(where(scan, equal(charge, most)), delta, id, delta)))
        .containsExactly("1|499|1");
    assertThat(cluster.sessionCalls).isEqualTo(1);
    assertThat(cluster.scans).hasSize(2 * Shards.DEFAULT);
  }

  @Test
  void correlatedSubqueryRunsForEachRowAndMayGiveOnlyOne() {
    Expr outer = new Expr.Outer(0, DataType.BIGINT);
    Plan next = select(where(scan, equal(id, call("+", outer, integer(1)))), status);
    Plan some = where(scan, Exprs.in(id, List.of(integer(1), integer(499))));
    assertThat(
            cluster.run(
                select(
                    some, new Expr.Subquery(next, List.of(id)), Exprs.exists(next, List.of(id)))))
        .containsExactly("s2|t", "null|f");
    assertThat(cluster.failure(select(some, new Expr.Subquery(select(scan, id), List.of()))))
        .isEqualTo("21000");
  }

  @Test
  void cancellingAtAnyPointLeavesNothingOpen() {
    Plan join =
        new Plan.Join(
            Plan.JoinKind.FULL,
            scan,
            limit(scan, 0, 90),
            equal(id, new Expr.Input(3, DataType.BIGINT)));
    Plan sorted = new Plan.Sort(Plan.Aggregate.distinct(join), List.of(SortKey.ascending(status)));
    for (int checks = 0; checks < 300; checks += 13) {
      cluster.checksUntilCancelled = checks;
      assertThat(cluster.failure(sorted)).isEqualTo("57014");
    }
  }

  @Test
  void whatHoldsTooManyRowsFailsClearly() {
    cluster.memoryLimit = 2000;
    for (Plan plan :
        List.of(
            new Plan.Sort(scan, List.of(SortKey.ascending(status))),
            Plan.Aggregate.distinct(scan),
            new Plan.Join(Plan.JoinKind.INNER, scan, scan, Sql.TRUE),
            new Plan.SetOperation(Plan.SetOperator.EXCEPT, true, scan, scan))) {
      assertThat(cluster.failure(plan)).isEqualTo("53200");
    }
  }

  @Test
  void programOfAnotherVersionIsRefused() {
    assertThatThrownBy(
            () ->
                new ShardFragments()
                    .run(
                        new byte[] {'Q', 99, 0},
                        () -> null,
                        MemoryBudget.unlimited().hold("a test"),
                        () -> {}))
        .isInstanceOf(IsochronException.class)
        .hasMessageContaining("version 1");
  }
}
