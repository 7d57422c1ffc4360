package io.isochron.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.schema.DataType;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.context.QueryContext;
import io.isochron.executor.exchange.ReportPool;
import io.isochron.executor.exchange.Resources;
import io.isochron.executor.exchange.Sizes;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Serves one table with all the freedom that engines and the coordinator have: any batch sizes, any
 * order where none is asked for, bounds used or ignored, and scans that resume on another copy.
 */
final class FakeCluster implements QueryContext {
  final List<Scan> scans = new ArrayList<>();
  final List<Vector> parameters = new ArrayList<>();
  int keysLookedUp;
  int sessionCalls;
  final AtomicInteger openCursors = new AtomicInteger();
  ReportPool pool = Pools.of(Sizes.STANDARD, 4);
  long bufferLimit = Long.MAX_VALUE;
  long memoryLimit = 1 << 28;
  int checksUntilCancelled = Integer.MAX_VALUE;
  long programBytes;
  int mostBatchRows = 100;
  MemoryBudget nodeMemory = new MemoryBudget(Long.MAX_VALUE);
  Runnable nodeCheck = () -> {};
  ZoneId zone = ZoneOffset.UTC;

  private final History table;
  private final Random random;

  FakeCluster(History table, long seed) {
    this.table = table;
    random = new Random(seed);
  }

  FakeCluster() {
    this(new History(1, DataType.BIGINT), 0);
  }

  /** The rows of a plan, having checked that they are the same bytes on several unlike engines. */
  static List<String> agreed(History table, Plan plan) {
    List<String> first = new FakeCluster(table, 0).run(plan);
    for (long seed = 1; seed < 5; seed++) {
      assertThat(new FakeCluster(table, seed).run(plan)).as("seed %d", seed).isEqualTo(first);
    }
    return first;
  }

  /** The rows that a plan gives and then its error, if any, checked on many unlike engines. */
  static List<String> agreedOutcome(History table, Plan plan) {
    List<String> first = new FakeCluster(table, 0).outcome(plan);
    for (long seed = 1; seed < 12; seed++) {
      assertThat(new FakeCluster(table, seed).outcome(plan)).as("seed %d", seed).isEqualTo(first);
    }
    return first;
  }

  List<String> outcome(Plan plan) {
    List<String> lines = new ArrayList<>();
    try {
      run(plan, lines);
    } catch (IsochronException e) {
      lines.add(e.state().code() + " " + e.getMessage());
    }
    return lines;
  }

  List<String> run(Plan plan) {
    List<String> lines = new ArrayList<>();
    run(plan, lines);
    return lines;
  }

  private void run(Plan plan, List<String> lines) {
    try {
      Query.prepare(plan)
          .run(this)
          .drain(
              rows -> {
                assertThat(rows.count()).isPositive();
                lines.addAll(Sql.print(rows, plan.types(), zone));
              });
    } finally {
      assertThat(openCursors.get()).as("cursors left open").isZero();
      assertThat(Pools.DISK.list()).as("scratch files left").isEmpty();
    }
  }

  /** The SQLSTATE with which a plan fails. */
  String failure(Plan plan) {
    return assertThrows(IsochronException.class, () -> run(plan)).state().code();
  }

  @Override
  public OpenTable open(TableRef ref, long[] arguments) {
    long last = arguments.length == 0 ? table.last : arguments[arguments.length - 1];
    long first =
        switch (ref.period()) {
          case HISTORY -> 0;
          case CHANGES, EACH_CHANGE -> arguments[0];
          default -> last;
        };
    return new Open(first, last);
  }

  private final class Open implements OpenTable {
    private final long first;
    private final long last;

    Open(long first, long last) {
      this.first = first;
      this.last = last;
    }

    @Override
    public long first() {
      return first;
    }

    @Override
    public long last() {
      return last;
    }

    @Override
    public List<StoredRow> lookup(BytesVector keys) {
      keysLookedUp += keys.size();
      return IntStream.range(0, keys.size())
          .mapToObj(
              row ->
                  table.versions.getOrDefault(keys.get(row), List.of()).stream()
                      .filter(it -> it.from <= last && last < it.to)
                      .map(it -> StoredRow.of(it.from, it.row, 0))
                      .findAny()
                      .orElse(StoredRow.ABSENT))
          .toList();
    }

    @Override
    public PageCursor scan(int shard, Scan scan, byte[] program) {
      scans.add(scan);
      programBytes += program.length;
      openCursors.incrementAndGet();
      return new PageCursor() {
        private PageCursor copy = start(scan);
        private Scan rest = scan;

        private PageCursor start(Scan part) {
          return new ShardFragments()
              .run(program, batches(shard, part), nodeMemory.open().hold("a test"), nodeCheck);
        }

        @Override
        public Page next() {
          Page page = copy.next();
          if (page != null && page.lastKey() != null) {
            rest = scan.within(scan.keys().after(page.lastKey()));
          }
          if (page != null && scan.ordered() && random.nextInt(4) == 0) {
            copy.close();
            copy = start(rest);
          }
          return page;
        }

        @Override
        public void close() {
          copy.close();
          openCursors.decrementAndGet();
        }
      };
    }
  }

  private BatchCursor batches(int shard, Scan scan) {
    boolean usesBounds = random.nextBoolean();
    List<Batch> rows = new ArrayList<>();
    table.versions.forEach(
        (key, versions) -> {
          for (History.Version version :
              Sharding.DEFAULT.of(key) == shard ? versions : List.<History.Version>of()) {
            if (scan.keys().contains(BytesVector.of(key), 0)
                && scan.wants(version.from, version.to)
                && (!usesBounds
                    || scan.bounds().stream().allMatch(it -> passes(it, version.row)))) {
              rows.add(
                  version
                      .row
                      .with(ColumnIds.SYS_FROM, LongVector.filled(version.from, 1))
                      .with(ColumnIds.SYS_TO, LongVector.filled(scan.clip(version.to), 1))
                      .project(scan.columns()));
            }
          }
        });
    if (!scan.ordered()) {
      Collections.shuffle(rows, random);
    }
    List<Batch> batches = new ArrayList<>();
    for (int from = 0, to; from < rows.size(); from = to) {
      to =
          Math.min(
              rows.size(), from + 1 + random.nextInt(random.nextBoolean() ? 3 : mostBatchRows));
      batches.add(Batch.concat(rows.subList(from, to)));
    }
    return BatchCursor.of(batches);
  }

  private static boolean passes(Scan.Bound bound, Batch row) {
    Vector value = row.column(bound.column());
    return !value.isNull(0)
        && switch (bound) {
          case Scan.LongBound(_, long min, long max) ->
              ((LongVector) value).get(0) >= min && ((LongVector) value).get(0) <= max;
          case Scan.BytesBound(_, byte[] min, byte[] max) ->
              ((BytesVector) value).compare(0, min) >= 0
                  && (max == null || ((BytesVector) value).compare(0, max) <= 0);
        };
  }

  @Override
  public RowCursor systemView(String name) {
    return RowCursor.of(new Rows(1, BytesVector.of(name.getBytes(UTF_8))));
  }

  @Override
  public Vector call(Expr.SessionCall function, Rows arguments) {
    sessionCalls += arguments.count();
    return LongVector.filled(table.last, arguments.count());
  }

  @Override
  public Vector parameter(int index) {
    return parameters.get(index);
  }

  @Override
  public ZoneId timeZone() {
    return zone;
  }

  @Override
  public void checkCancelled() {
    if (checksUntilCancelled-- <= 0) {
      throw SqlState.CANCELLED.error("cancelled");
    }
  }

  @Override
  public Resources newResources() {
    return pool.lease();
  }

  @Override
  public long bufferLimit() {
    return Math.min(bufferLimit, memoryLimit);
  }

  @Override
  public long memoryLimit() {
    return memoryLimit;
  }
}
