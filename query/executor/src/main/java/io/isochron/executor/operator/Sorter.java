package io.isochron.executor.operator;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.rows.Collation;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowBuffer;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sorts rows, keeping only as many as a LIMIT can use. Equal rows keep their order. */
public final class Sorter {
  private final Collation collation;

  /** Adds the keys that are not among the columns. */
  private final UnaryOperator<Rows> withKeys;

  private final int[] placeOfKey;
  private final List<DataType> types;
  private final long wanted;
  private final Memory memory;
  private final Memory.Share share;

  /** The columns and then the computed keys of the rows that may yet be wanted. */
  private RowBuffer buffer;

  /** The keys of the last wanted row so far, once there are enough. */
  private @Nullable Rows threshold;

  private Sorter(
      List<DataType> columns,
      List<SortKey> keys,
      long wanted,
      Evaluators evaluators,
      Memory memory) {
    List<Expr> values =
        Stream.concat(ExprTrees.columns(columns).stream(), keys.stream().map(SortKey::value))
            .distinct()
            .toList();
    this.collation = new Collation(keys);
    this.withKeys = evaluators.projection(values);
    this.placeOfKey = keys.stream().mapToInt(key -> values.indexOf(key.value())).toArray();
    this.types = ExprTrees.types(values);
    this.wanted = wanted;
    this.memory = memory;
    this.share = memory.share("a sort");
    this.buffer = new RowBuffer(types, share, Integer.BYTES);
  }

  /**
   * The first {@code wanted} rows, at least one, of an input with these types. Reads it all now.
   */
  public static RowCursor sort(
      RowCursor input,
      List<DataType> types,
      List<SortKey> keys,
      long wanted,
      Evaluators evaluators,
      Memory memory) {
    Sorter sorter = new Sorter(types, keys, wanted, evaluators, memory);
    input.map(sorter.withKeys).drain(sorter::add);
    Rows rows = sorter.buffer.rows();
    return Cursors.handingOver(
        Cursors.inOrder(
            rows.columnRange(0, types.size()),
            sorter.order(),
            (int) Math.min(wanted, rows.count())),
        sorter.share);
  }

  private void add(Rows rows) {
    Rows last = threshold;
    Rows keys = keys(rows);
    buffer.add(
        last == null
            ? rows
            : new Selection(rows.count())
                .keep(row -> collation.compare(keys, row, last, 0) < 0)
                .of(rows));
    if (buffer.count() / 2 > Math.max(wanted, Batch.ROWS / 8)) {
      Rows kept = buffer.rows().select(order(), (int) wanted);
      threshold = keys(kept).slice(kept.count() - 1, kept.count());
      share.set(0);
      buffer = new RowBuffer(types, share, Integer.BYTES);
      buffer.add(kept);
    }
  }

  private int[] order() {
    return collation.sort(keys(buffer.rows()), memory);
  }

  private Rows keys(Rows rows) {
    return new Rows(
        rows.count(), IntStream.of(placeOfKey).mapToObj(rows::column).toArray(Vector[]::new));
  }
}
