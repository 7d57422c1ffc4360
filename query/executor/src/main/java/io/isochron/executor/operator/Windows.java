package io.isochron.executor.operator;

import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.aggregate.Accumulators;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.WindowCall;
import io.isochron.executor.rows.Collation;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowBuffer;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Window functions. Their rows come sorted by the partition keys and then by the window's order.
 */
public final class Windows {
  /** Appends the values of one call for the rows of one partition. */
  @FunctionalInterface
  interface Computation {
    void append(Partition partition, Vector out);
  }

  private Windows() {}

  /**
   * Reads the whole input now.
   *
   * @param check throws if the query should stop
   */
  public static RowCursor compute(
      Plan.Window window, RowCursor input, Evaluators evaluators, Memory memory, Runnable check) {
    List<SortKey> partitionKeys = window.partition().stream().map(SortKey::ascending).toList();
    List<SortKey> keys = Stream.concat(partitionKeys.stream(), window.order().stream()).toList();
    List<DataType> types = window.input().types();
    Memory.Share share = memory.share("a window");
    RowCursor sorted =
        keys.isEmpty()
            ? input
            : Sorter.sort(input, types, keys, Long.MAX_VALUE, evaluators, memory);

    // Everything is evaluated a batch at a time, and kept side by side.
    List<List<Expr>> sections = new ArrayList<>();
    sections.add(ExprTrees.columns(types));
    sections.add(keys.stream().map(SortKey::value).toList());
    window.calls().forEach(call -> sections.add(arguments(call)));
    List<RowBuffer> buffers =
        sections.stream()
            .map(it -> new RowBuffer(ExprTrees.types(it), share, Integer.BYTES))
            .toList();
    sorted
        .map(evaluators.projection(sections.stream().flatMap(List::stream).toList()))
        .drain(
            rows -> {
              check.run();
              for (int i = 0, from = 0; i < buffers.size(); from += sections.get(i++).size()) {
                buffers.get(i).add(rows.columnRange(from, from + sections.get(i).size()));
              }
            });

    Rows rows = buffers.getFirst().rows();
    Rows keyValues = buffers.get(1).rows();
    Collation byPartition = new Collation(partitionKeys);
    Collation byPeers = new Collation(keys);
    Vector[] results =
        window.calls().stream()
            .map(call -> call.type().newVector(rows.count()))
            .toArray(Vector[]::new);
    LongConsumer onGrowth =
        bytes -> {
          check.run();
          share.add(bytes);
        };
    List<Computation> computations =
        IntStream.range(0, results.length)
            .mapToObj(i -> computation(window.calls().get(i), buffers.get(2 + i).rows(), onGrowth))
            .toList();
    for (int first = 0, end = 1; end <= rows.count(); end++) {
      if (end == rows.count() || byPartition.compare(keyValues, first, keyValues, end) != 0) {
        Partition partition =
            new Partition(
                first, end, row -> byPeers.compare(keyValues, row - 1, keyValues, row) == 0);
        for (int i = 0; i < results.length; i++) {
          computations.get(i).append(partition, results[i]);
        }
        first = end;
      }
    }
    return Cursors.handingOver(RowCursor.of(rows.beside(new Rows(rows.count(), results))), share);
  }

  private static List<Expr> arguments(WindowCall call) {
    return switch (call) {
      case WindowCall.Aggregated aggregated -> Accumulators.arguments(aggregated.call());
      case WindowCall.Positional positional -> positional.arguments();
    };
  }

  private static Computation computation(WindowCall call, Rows arguments, LongConsumer onGrowth) {
    return switch (call) {
      case WindowCall.Aggregated aggregated -> new FrameAggregate(aggregated, arguments, onGrowth);
      case WindowCall.Positional positional -> new Positions(positional, arguments, onGrowth);
    };
  }
}
