package io.isochron.executor.fragment;

import io.isochron.executor.aggregate.Groups;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.operator.Sorter;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** What becomes of the rows that pass a scan's filter, before they go to the gateway. */
public sealed interface Work {
  /** The count of rows that stands for no limit. */
  long ALL = Long.MAX_VALUE;

  /** The columns that are computed from each row. */
  List<Expr> columns();

  /** Everything that is computed from each row, the keys of a sort included. */
  default List<Expr> computed() {
    List<Expr> all = new ArrayList<>(columns());
    if (this instanceof Top top) {
      top.order.forEach(
          key -> all.add(ExprTrees.mapInputs(key.value(), it -> top.columns.get(it.index()))));
    }
    return all;
  }

  /** The same work with each expression over the scan's columns replaced. */
  Work mapColumns(UnaryOperator<Expr> f);

  /** The same work with every expression replaced. */
  default Work map(UnaryOperator<Expr> f) {
    return this instanceof Top top
        ? new Top(
            ExprTrees.map(top.columns, f),
            top.order.stream().map(key -> key.map(f)).toList(),
            top.limit)
        : mapColumns(f);
  }

  /** The same work with another limit, if it has one. */
  default Work limitedTo(long limit) {
    return switch (this) {
      case Pass pass -> new Pass(pass.columns, limit);
      case Top top -> new Top(top.columns, top.order, limit);
      case Group group -> group;
    };
  }

  /** Does the work on batches of {@link #columns}. Closing the result closes them. */
  RowCursor over(RowCursor rows, Evaluators evaluators, Memory memory);

  /** Passes on the first rows, which come in key order. */
  record Pass(List<Expr> columns, long limit) implements Work {
    @Override
    public Work mapColumns(UnaryOperator<Expr> f) {
      return new Pass(ExprTrees.map(columns, f), limit);
    }

    @Override
    public RowCursor over(RowCursor rows, Evaluators evaluators, Memory memory) {
      return limit == ALL ? rows : Cursors.limit(rows, 0, limit);
    }
  }

  /** Keeps the first rows in an order, whose keys read the columns and must leave no ties. */
  record Top(List<Expr> columns, List<SortKey> order, long limit) implements Work {
    @Override
    public Work mapColumns(UnaryOperator<Expr> f) {
      return new Top(ExprTrees.map(columns, f), order, limit);
    }

    @Override
    public RowCursor over(RowCursor rows, Evaluators evaluators, Memory memory) {
      return Cursors.lazy(
              () -> Sorter.sort(rows, ExprTrees.types(columns), order, limit, evaluators, memory))
          .onClose(rows::close);
    }
  }

  /** Makes partial {@link Groups}. One group may come several times. */
  record Group(List<Expr> keys, List<AggregateCall> calls) implements Work {
    /** The size at which the groups so far are sent, and new ones begun, if memory lasts. */
    private static final long MAX_BYTES = 16 << 20;

    @Override
    public List<Expr> columns() {
      return Groups.inputs(keys, calls);
    }

    @Override
    public Work mapColumns(UnaryOperator<Expr> f) {
      return new Group(ExprTrees.map(keys, f), calls.stream().map(call -> call.map(f)).toList());
    }

    @Override
    public RowCursor over(RowCursor rows, Evaluators evaluators, Memory memory) {
      Memory.Share share = memory.share("grouping");
      return Cursors.inTurn(
              () -> {
                share.set(0);
                Rows first = rows.next();
                return first == null ? null : RowCursor.of(group(first, rows, share));
              })
          .onClose(share::close)
          .onClose(rows::close);
    }

    private Rows group(Rows first, RowCursor rest, Memory.Share share) {
      Groups groups = new Groups(ExprTrees.types(keys), calls);
      for (Rows rows = first; rows != null; ) {
        groups.add(rows);
        long bytes = groups.byteSize();
        rows = bytes < MAX_BYTES && share.trySet(bytes) ? rest.next() : null;
      }
      return groups.partial();
    }
  }
}
