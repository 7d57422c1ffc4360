package io.isochron.executor;

import static io.isochron.executor.Sql.aggregate;
import static io.isochron.executor.Sql.column;
import static io.isochron.executor.Sql.equal;
import static io.isochron.executor.Sql.integer;
import static io.isochron.executor.Sql.limit;
import static io.isochron.executor.Sql.select;
import static io.isochron.executor.function.Functions.call;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.disk.Disk;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.DataType;
import io.isochron.engine.Scan;
import io.isochron.executor.exchange.ReportPool;
import io.isochron.executor.exchange.Resources;
import io.isochron.executor.exchange.Scratch;
import io.isochron.executor.exchange.Sizes;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.WindowCall;
import io.isochron.executor.rows.RowCursor;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Work that is split over threads and scratch files gives one answer, and leaves nothing behind.
 */
class ExchangeTest {
  private static final Sizes SMALL = new Sizes(4000, 40);

  /** An id; a key that half the rows share, and that some lack; and a double. */
  private final History table =
      new History(1, DataType.INTEGER, DataType.INTEGER, DataType.DOUBLE)
          .write(
              IntStream.range(0, 1500)
                  .mapToObj(
                      i ->
                          "%d|%s|%de%d"
                              .formatted(
                                  i,
                                  i % 2 == 0 ? "7" : i % 11 == 0 ? "null" : "" + i / 3,
                                  i % 9 - 4,
                                  i % 30))
                  .toList());

  private final Plan scan = table.scan();
  private final Expr id = column(scan, 0);
  private final Expr key = column(scan, 1);
  private final Expr amount = column(scan, 2);
  private final Plan sorted = new Plan.Sort(scan, List.of(SortKey.ascending(amount)));

  private List<Plan> plans() {
    List<Plan> plans = new ArrayList<>();
    Expr otherId = ExprTrees.shift(id, 3);
    Expr sameKey = equal(key, ExprTrees.shift(key, 3));
    Expr rare = equal(call("%", call("+", id, otherId), integer(700)), integer(0));
    for (Plan.JoinKind kind : Plan.JoinKind.values()) {
      plans.add(new Plan.Join(kind, scan, scan, Exprs.and(List.of(sameKey, rare))));
      plans.add(new Plan.Join(kind, scan, scan, equal(key, otherId)));
    }
    Expr failsLate = equal(call("/", integer(1), call("-", id, integer(900))), integer(0));
    Expr sameId = equal(id, otherId);
    plans.add(new Plan.Join(Plan.JoinKind.LEFT, scan, scan, Exprs.and(List.of(sameId, failsLate))));
    plans.add(new Plan.Aggregate(scan, List.of(key), List.of(aggregate("sum", amount))));
    plans.add(new Plan.Aggregate(scan, List.of(failsLate), List.of()));
    plans.add(new Plan.Aggregate(scan, List.of(key), List.of(aggregate("array_agg", id))));
    plans.add(Plan.Aggregate.distinct(select(scan, call("%", id, integer(40)))));
    plans.add(sorted);
    plans.add(limit(sorted, 700, 9));
    WindowCall sum = Functions.window("sum", List.of(amount), Sql.TRUE, WindowCall.Frame.DEFAULT);
    plans.add(new Plan.Window(scan, List.of(key), List.of(SortKey.ascending(id)), List.of(sum)));
    plans.add(
        new Plan.SetOperation(Plan.SetOperator.EXCEPT, true, select(scan, key), select(scan, id)));
    return plans;
  }

  private FakeCluster spilling(long seed, ReportPool pool) {
    FakeCluster cluster = new FakeCluster(table, seed);
    cluster.pool = pool;
    cluster.bufferLimit = 0;
    return cluster;
  }

  @Test
  void rowsAndErrorsComeInOneOrderOnAnyEngineThreadsAndMemory() {
    for (Plan plan : plans()) {
      List<String> first = spilling(0, Pools.of(SMALL, 1)).outcome(plan);
      for (int seed = 1; seed < 4; seed++) {
        FakeCluster cluster = spilling(seed, Pools.of(SMALL, 1 + seed));
        cluster.bufferLimit = List.of(0, 30_000, 1 << 28).get(seed - 1);

        assertThat(cluster.outcome(plan)).as("seed %d of %s", seed, plan).isEqualTo(first);
      }
      List<String> unsplit = new FakeCluster(table, 0).outcome(plan);
      if (first.getLast().startsWith("22012")) {
        assertThat(unsplit.getLast()).isEqualTo(first.getLast());
      } else {
        assertThat(first.stream().sorted().toList()).isEqualTo(unsplit.stream().sorted().toList());
      }
    }
  }

  @Test
  void fewGroupsComeInKeyOrderThoughTheyMetInPartitions() {
    Plan few = Plan.Aggregate.distinct(select(scan, call("%", id, integer(40))));
    assertThat(spilling(0, Pools.of(SMALL, 3)).run(few))
        .isEqualTo(IntStream.range(0, 40).mapToObj(Integer::toString).toList());
  }

  @Test
  void shardsWithTooManyGroupsSendTheirRowsInstead() {
    Plan groups = new Plan.Aggregate(scan, List.of(key), List.of(aggregate("sum", amount)));
    FakeCluster roomy = spilling(0, Pools.of(SMALL, 3));
    FakeCluster tight = spilling(0, Pools.of(SMALL, 3));
    tight.memoryLimit = 100_000;
    assertThat(tight.run(groups)).isEqualTo(roomy.run(groups));
    assertThat(roomy.scans).noneMatch(Scan::ordered);
    assertThat(tight.scans).anyMatch(Scan::ordered);
  }

  @Test
  void whatIsManyTimesAQuerysMemoryIsSortedGroupedAndJoined() {
    FakeCluster cluster = new FakeCluster();
    cluster.pool = Pools.of(new Sizes(100_000, 1000), 4);
    cluster.memoryLimit = 600_000;
    Plan many = new Plan.Series(integer(1), integer(400_000), integer(1));
    Expr n = column(many, 0);
    Plan down = new Plan.Sort(many, List.of(new SortKey(n, true, false)));
    Plan join = new Plan.Join(Plan.JoinKind.INNER, many, many, equal(n, ExprTrees.shift(n, 1)));
    WindowCall rank = Functions.window("rank", List.of(), Sql.TRUE, WindowCall.Frame.DEFAULT);
    Plan window = new Plan.Window(many, List.of(), List.of(SortKey.ascending(n)), List.of(rank));
    Plan both = new Plan.SetOperation(Plan.SetOperator.INTERSECT, false, many, many);
    for (Plan plan : List.of(down, Plan.Aggregate.distinct(many), join, window, both)) {
      Plan total = Sql.total(plan, aggregate("sum", column(plan, plan.types().size() - 1)));
      assertThat(cluster.run(total)).containsExactly("80000200000");
      assertThat(Query.prepare(total).analyze(cluster, System::nanoTime).getLast())
          .startsWith("Scratch files: ");
    }
  }

  /** Work is checked for cancellation every so many rows, so the checks count it. */
  @Test
  void aFrameThatSlidesCostsTheSameWhateverItsWidth() {
    Plan many = new Plan.Series(integer(1), integer(60_000), integer(1));
    Expr n = column(many, 0);
    WindowCall.Frame frame = new WindowCall.Frame(WindowCall.Unit.ROWS, -6000L, 7000L);
    WindowCall sum = Functions.window("sum", List.of(n), Sql.TRUE, frame);
    Plan window = new Plan.Window(many, List.of(), List.of(SortKey.ascending(n)), List.of(sum));
    FakeCluster cluster = new FakeCluster();
    cluster.checksUntilCancelled = 1000;
    List<String> expected = new ArrayList<>();
    for (long i = 1; i <= 60_000; i++) {
      long low = Math.max(1, i - 6000);
      long high = Math.min(60_000, i + 7000);
      expected.add(i + "|" + (low + high) * (high - low + 1) / 2);
    }
    assertThat(cluster.run(window)).isEqualTo(expected);
  }

  /** {@link FakeCluster#run} checks that no file or scan is left. */
  @Test
  void aQueryThatIsCancelledAtAnyPointLeavesNothingBehind() {
    for (Plan plan : plans()) {
      for (int checks : List.of(0, 40, 150, 220, 400)) {
        FakeCluster cluster = spilling(checks, Pools.of(SMALL, 3));
        cluster.checksUntilCancelled = checks;
        List<String> outcome = cluster.outcome(plan);
        assertThat(outcome.getLast().startsWith("57014"))
            .isEqualTo(cluster.checksUntilCancelled < 0);
      }
    }
  }

  /** One report at a time, on one thread, so that no file changes between two reads of its rows. */
  private static ReportPool poolOn(Disk disk) {
    return new ReportPool(Pools.SCHEDULER, new Scratch(disk), SMALL, 1, 1);
  }

  @Test
  void aDamagedScratchFileFailsTheQuery(@TempDir Path folder) throws IOException {
    Disk disk = new LocalDisk(folder, UUID.randomUUID());
    try (RowCursor rows = Query.prepare(sorted).run(spilling(0, poolOn(disk)))) {
      assertThat(rows.next()).isNotNull();
      for (String name : disk.list()) {
        byte[] bytes = Files.readAllBytes(folder.resolve(name));
        for (int at = bytes.length / 2; at < bytes.length; at += 50) {
          bytes[at] ^= 1;
        }
        Files.write(folder.resolve(name), bytes);
      }
      assertThatThrownBy(() -> rows.drain(_ -> {})).hasMessageContaining("fails its checksum");
    }
    assertThat(disk.list()).isEmpty();
  }

  @Test
  void whatACrashLeftIsDeletedAtTheNextStart(@TempDir Path folder) {
    Disk disk = new LocalDisk(folder, UUID.randomUUID());
    assertThat(Query.prepare(sorted).run(spilling(0, poolOn(disk))).next()).isNotNull();
    assertThat(disk.list()).isNotEmpty();
    var _ = new Scratch(disk);
    assertThat(disk.list()).isEmpty();
  }

  @Test
  void scratchFilesTakeAtMostHalfTheFreeSpaceAndGiveItBack(@TempDir Path folder) {
    Disk real = new LocalDisk(folder, UUID.randomUUID());
    Disk small =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) ->
                    method.getName().equals("freeBytes")
                        ? (Object) (400_000 - real.usedBytes(""))
                        : method.invoke(real, arguments));
    ReportPool pool = poolOn(small);
    Plan many = new Plan.Series(integer(1), integer(200_000), integer(1));
    assertThat(spilling(0, pool).failure(Plan.Aggregate.distinct(many))).isEqualTo("53100");
    assertThat(real.list()).isEmpty();
    assertThat(spilling(0, pool).run(sorted)).hasSize(1500);
  }

  @Test
  void aReportWaitsInLineAndCanBeCancelledThere(@TempDir Path folder) {
    ReportPool pool = poolOn(new LocalDisk(folder, UUID.randomUUID()));
    CompletableFuture<List<String>> second;
    try (Resources first = pool.lease()) {
      first.admit(() -> {});
      Runnable cancelled =
          () -> {
            throw SqlState.CANCELLED.error("cancelled");
          };
      assertThatThrownBy(() -> pool.lease().admit(cancelled)).hasMessage("cancelled");
      second = Pools.SCHEDULER.spawn(() -> spilling(0, pool).run(sorted));
      assertThat(Pools.SCHEDULER.awaitDone(second, Duration.ofMillis(500))).isFalse();
    }
    assertThat(second.join()).hasSize(1500);
  }

  @Test
  @Timeout(60)
  void aQueryRunsAndCanBeCancelledWhileOthersKeepEveryThread() {
    CompletableFuture<Done> release = new CompletableFuture<>();
    for (int i = 0; i < Pools.SCHEDULER.threads(Scheduler.Pool.REPORT); i++) {
      var _ = Pools.SCHEDULER.compute(Scheduler.Pool.REPORT, release::join);
    }
    try {
      ReportPool pool = Pools.of(SMALL, 3);
      assertThat(spilling(0, pool).run(sorted)).hasSize(1500);
      FakeCluster cancelled = spilling(0, pool);
      cancelled.checksUntilCancelled = 400;
      assertThat(cancelled.failure(sorted)).isEqualTo("57014");
    } finally {
      release.complete(Done.DONE);
    }
  }

  @Test
  void aReportWhoseClientIsNotReadingLetsTheNextOneRun(@TempDir Path folder) {
    ReportPool pool = poolOn(new LocalDisk(folder, UUID.randomUUID()));
    try (RowCursor suspended = Query.prepare(sorted).run(spilling(0, pool))) {
      int[] count = {suspended.next().count()};
      assertThat(spilling(1, pool).run(sorted)).hasSize(1500);
      suspended.drain(rows -> count[0] += rows.count());
      assertThat(count[0]).isEqualTo(1500);
    }
  }
}
