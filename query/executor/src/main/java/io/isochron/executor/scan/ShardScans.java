package io.isochron.executor.scan;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.error.IsochronException;
import io.isochron.engine.Scan;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.fragment.Failure;
import io.isochron.executor.fragment.Program;
import io.isochron.executor.fragment.ShardRows;
import io.isochron.executor.fragment.Work;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** One program, to be run over some shards of a table. */
record ShardScans(
    OpenTable table, Scan scan, Program program, List<Integer> shards, Runnable check) {

  /** In the order of their first column, which is then the key, or else each shard's in turn. */
  RowCursor rows(boolean byKey) {
    return byKey ? new ShardMerge(start()) : inTurn();
  }

  /** The same scans, giving these columns of every row. */
  ShardScans passing(List<Expr> columns) {
    Program plain =
        new Program(
            program.layout(),
            program.changesAfter(),
            List.of(),
            new Work.Pass(columns, Work.ALL),
            program.zone());
    return new ShardScans(table, ordered(), plain, shards, check);
  }

  private RowCursor inTurn() {
    List<ShardRows> parts = start();
    return Cursors.concat(
        IntStream.range(0, parts.size())
            .mapToObj(i -> orError(shards.get(i), parts.get(i)))
            .toList());
  }

  private List<ShardRows> start() {
    IntFunction<byte[]> programs = program.encoder();
    List<ShardRows> parts = new ArrayList<>();
    try {
      for (int position = 0; position < shards.size(); position++) {
        parts.add(start(shards.get(position), scan, programs));
      }
    } catch (IsochronException e) {
      parts.forEach(RowCursor::close);
      throw e;
    }
    return parts;
  }

  private ShardRows start(int shard, Scan wanted, IntFunction<byte[]> programs) {
    return new ShardRows(table.scan(shard, wanted, programs.apply(shard)), check);
  }

  private RowCursor orError(int shard, ShardRows part) {
    RowCursor checked =
        () -> {
          Rows rows = part.next();
          Failure failure = part.failure();
          if (rows == null && failure != null) {
            throw (scan.ordered() ? failure : firstInKeyOrder(shard, failure)).error();
          }
          return rows;
        };
    return checked.onClose(part::close);
  }

  /** Which failing row an unordered scan meets first depends on the engine, so it is run again. */
  private Failure firstInKeyOrder(int shard, Failure found) {
    ShardRows again = start(shard, ordered(), program.rowByRow().encoder());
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
