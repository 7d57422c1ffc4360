package io.isochron.executor.scan;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.error.IsochronException;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.fragment.Failure;
import io.isochron.executor.fragment.Program;
import io.isochron.executor.fragment.ShardRows;
import io.isochron.executor.fragment.Work;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One program, to be run over some shards of a table. */
record ShardScans(
    OpenTable table, Scan scan, Program program, List<Integer> shards, int shardCount) {
  /** In the order of their first column, which is then the key. */
  RowCursor byKey(Task task) {
    List<PageCursor> pages = start();
    return new ShardMerge(
        pages.stream().map(it -> new ShardRows(it, task::checkCancelled)).toList());
  }

  /**
   * A part for each of all the table's shards. Only those of an ordered scan suit other threads.
   */
  Parts byShard() {
    List<PageCursor> pages = start();
    return Parts.light(
            shardCount,
            (shard, task) -> {
              int position = Collections.binarySearch(shards, shard);
              return position < 0 ? () -> null : orError(shard, pages.get(position), task);
            })
        .onClose(() -> pages.forEach(PageCursor::close));
  }

  /** The columns of the program's work, from scans that send every row and get no conditions. */
  Parts computedHere(Task task, boolean byKey) {
    List<Expr> wanted = program.work().columns();
    List<Expr> all =
        ExprTrees.columns(program.layout().columns().stream().map(ScanColumn::type).toList());
    ShardScans plain =
        passing(Stream.concat(wanted.stream().limit(byKey ? 1 : 0), all.stream()).toList());
    return (byKey ? Parts.of(plain.byKey(task)) : plain.byShard())
        .map(
            evaluators -> {
              UnaryOperator<Rows> sieve = evaluators.sieve(program.conditions(), wanted);
              return it -> sieve.apply(it.columnRange(it.width() - all.size(), it.width()));
            });
  }

  private ShardScans passing(List<Expr> columns) {
    Program plain =
        new Program(
            program.layout(),
            program.changesAfter(),
            program.eachDelta(),
            List.of(),
            new Work.Pass(columns, Work.ALL),
            program.zone());
    return new ShardScans(table, ordered(), plain, shards, shardCount);
  }

  /** The scans of the shards from one on, giving the columns of their work without doing it. */
  ShardScans withoutWork(int firstShard) {
    return new ShardScans(
        table,
        ordered(),
        program.rowByRow(),
        shards.stream().filter(shard -> shard >= firstShard).toList(),
        shardCount);
  }

  /** The scans of some of these shards. */
  ShardScans only(List<Integer> some) {
    return new ShardScans(table, scan, program, some, shardCount);
  }

  private List<PageCursor> start() {
    IntFunction<byte[]> programs = program.encoder();
    List<PageCursor> pages = new ArrayList<>();
    try {
      for (int shard : shards) {
        pages.add(closingOnce(table.scan(shard, scan, programs.apply(shard))));
      }
    } catch (IsochronException e) {
      pages.forEach(PageCursor::close);
      throw e;
    }
    return pages;
  }

  private static PageCursor closingOnce(PageCursor pages) {
    return new PageCursor() {
      private boolean closed;

      @Override
      public @Nullable Page next() {
        return pages.next();
      }

      @Override
      public void close() {
        if (!closed) {
          closed = true;
          pages.close();
        }
      }
    };
  }

  private RowCursor orError(int shard, PageCursor pages, Task task) {
    ShardRows part = new ShardRows(pages, task::checkCancelled);
    RowCursor checked =
        () -> {
          Rows rows = part.next();
          Failure failure = part.failure();
          if (rows == null && failure != null) {
            throw (scan.ordered() ? failure : firstInKeyOrder(shard, failure, task)).error();
          }
          return rows;
        };
    return checked.onClose(part::close);
  }

  /** Which failing row an unordered scan meets first depends on the engine, so it is run again. */
  private Failure firstInKeyOrder(int shard, Failure found, Task task) {
    byte[] rowByRow = program.rowByRow().encoder().apply(shard);
    ShardRows again = new ShardRows(table.scan(shard, ordered(), rowByRow), task::checkCancelled);
    again.drain(_ -> {});
    return Objects.requireNonNullElse(again.failure(), found);
  }

  private Scan ordered() {
    return new Scan(
        scan.first(),
        scan.last(),
        scan.changedOnly(),
        ColumnIds.union(scan.columns(), ColumnIds.KEY),
        scan.keys(),
        scan.bounds(),
        true);
  }
}
