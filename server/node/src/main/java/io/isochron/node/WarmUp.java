package io.isochron.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.disk.Disk;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.KeyCodec;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.EngineProvider;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.executor.fragment.Layout;
import io.isochron.executor.fragment.Program;
import io.isochron.executor.fragment.Work;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.ScanColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Runs the commonest reports over a scratch table, on one thread, so that a node's first real one
 * finds its code compiled. Until then the code counts its own branches, and many threads that do so
 * at once mostly fight over the counters.
 */
final class WarmUp {
  private static final String FOLDER = "warm-up";
  private static final long ENGINE_BYTES = 64 << 20;
  private static final int KEYS = 24_000;
  private static final int DELTAS = 4;

  /** After each delta. The optimizing compiler takes up a method with a loop after 600 calls. */
  static final int ROUNDS = 80;

  private static final Column KEY = column(0, DataType.BIGINT);
  private static final Column PLACE = column(1, DataType.TEXT);
  private static final Column STATE = column(2, DataType.TEXT);
  private static final Column AMOUNT = column(3, DataType.decimal(12, 2));
  private static final Column DAY = column(4, DataType.DATE);
  private static final Schema SCHEMA =
      new Schema(List.of(KEY, PLACE, STATE, AMOUNT, DAY), List.of(KEY.id()));
  private static final List<String> STATES = List.of("new", "accepted", "on its way", "closed");

  private WarmUp() {}

  private static Column column(int nth, DataType type) {
    return new Column(ColumnIds.of(nth, type.holdsBytes()), "c" + nth, type, false, null);
  }

  /**
   * Whether a node scans with so many threads at once that cold code would slow them badly. Where
   * bulk work takes only the time that is left, fewer cores can afford it.
   */
  static boolean pays(Sizing size) {
    return size.cores() >= (size.idlesBulkWork() ? 4 : 8) && size.heapBytes() >= 1 << 30;
  }

  /** Takes a few seconds of one core, and leaves nothing on the disk. Returns the pages made. */
  static long run(EngineProvider provider, Disk disk, int rounds) {
    disk.delete(FOLDER);
    try (Engine engine = provider.open(disk.folder(FOLDER), ENGINE_BYTES);
        Copy copy = engine.open(new CopyId(1, 0))) {
      SplittableRandom random = new SplittableRandom(1);
      List<Program> reports = reports();
      long pages = 0;
      for (int delta = 1; delta <= DELTAS; delta++) {
        copy.apply(delta, SCHEMA, BatchCursor.of(changes(delta == 1 ? 1 : 10, random)));
        if (delta % 2 == 1) {
          copy.checkpoint();
        }
        for (int round = 0; round < rounds; round++) {
          for (Program report : reports) {
            pages += run(report, copy, Math.max(1, delta - round % 2));
          }
        }
      }
      ApplyWarmUp.run(engine, Math.ceilDiv(rounds, 3));
      return pages;
    } finally {
      disk.delete(FOLDER);
    }
  }

  private static long run(Program report, Copy copy, long delta) {
    long count = 0;
    try (PageCursor pages =
        Program.run(
            report.encoder().apply(0),
            copy.scan(Scan.at(delta, report.layout().ids())),
            MemoryBudget.unlimited().hold(FOLDER),
            () -> {})) {
      while (pages.next() != null) {
        count++;
      }
    }
    return count;
  }

  /** Totals; groups by two columns; and filtered groups by one. */
  private static List<Program> reports() {
    Layout totals = layout(AMOUNT, KEY);
    Layout grouped = layout(AMOUNT, PLACE, STATE);
    Layout filtered = layout(AMOUNT, STATE, DAY);
    Expr amount = input(totals, 0);
    AggregateCall count = call("count");
    AggregateCall sum = call("sum", amount);
    Expr recent =
        Exprs.compare(Comparison.GREATER, input(filtered, 2), Expr.Literal.of(DataType.DATE, 100));
    return List.of(
        report(totals, List.of(), List.of(), count, sum, call("sum", input(totals, 1))),
        report(grouped, List.of(), List.of(input(grouped, 1), input(grouped, 2)), count, sum),
        report(
            filtered,
            List.of(recent),
            List.of(input(filtered, 1)),
            call("avg", amount),
            call("max", amount)));
  }

  private static Program report(
      Layout layout, List<Expr> conditions, List<Expr> keys, AggregateCall... calls) {
    return new Program(
        layout, null, conditions, new Work.Group(keys, List.of(calls), Work.ALL), "UTC");
  }

  private static Layout layout(Column... columns) {
    return new Layout(
        Stream.of(columns).map(ScanColumn::of).toList(),
        List.of(new ScanColumn.Stored(KEY.id(), KEY.type())));
  }

  private static Expr input(Layout layout, int index) {
    return new Expr.Input(index, layout.columns().get(index).type());
  }

  private static AggregateCall call(String name, Expr... arguments) {
    return Functions.aggregate(name, List.of(arguments), false, Expr.Literal.TRUE);
  }

  /** Changes to about one key in so many. */
  private static List<Batch> changes(int oneIn, SplittableRandom random) {
    int[] ids = ColumnIds.union(SCHEMA.valueIds(), ColumnIds.KEY, ColumnIds.OP);
    Batch batch = new Batch(0, ids, Batch.newVectors(ids, 0));
    LongVector keys = new LongVector(KEYS);
    for (long key = 0; key < KEYS; key += 1 + random.nextInt(2 * oneIn - 1)) {
      keys.append(64 * key + key * key % 61);
      boolean deletes = oneIn > 1 && random.nextInt(20) == 0;
      batch.longs(ColumnIds.OP).append(deletes ? ColumnIds.DELETE : ColumnIds.UPSERT);
      if (deletes) {
        Stream.of(PLACE, STATE, AMOUNT, DAY).forEach(it -> batch.column(it.id()).appendNull());
        continue;
      }
      ((BytesVector) batch.column(PLACE.id()))
          .append(("P" + random.nextInt(100, 900)).getBytes(UTF_8));
      ((BytesVector) batch.column(STATE.id()))
          .append(STATES.get(random.nextInt(STATES.size())).getBytes(UTF_8));
      batch.longs(AMOUNT.id()).append(random.nextInt(1_000_000));
      batch.longs(DAY.id()).append(random.nextInt(365));
    }
    batch
        .keys()
        .appendRange(new KeyCodec(List.of(KEY.type())).encode(new Vector[] {keys}), 0, keys.size());
    Batch all = new Batch(keys.size(), ids, batch.vectors());
    List<Batch> batches = new ArrayList<>();
    for (int from = 0; from < all.rows(); from += Batch.ROWS) {
      batches.add(all.slice(from, Math.min(all.rows(), from + Batch.ROWS)));
    }
    return batches;
  }
}
