package io.isochron.executor.fragment;

import io.isochron.core.schema.DataType;
import io.isochron.executor.aggregate.Groups;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.operator.Sorter;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Columns;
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

  /** The same work with another limit. */
  default Work limitedTo(long limit) {
    return switch (this) {
      case Pass pass -> new Pass(pass.columns, limit);
      case Top top -> new Top(top.columns, top.order, limit);
      case Group group -> new Group(group.keys, group.calls, limit);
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
      List<DataType> types = ExprTrees.types(columns);
      Columns keyed = new Columns(types, order.stream().map(SortKey::value).toList());
      RowCursor withKeys = rows.map(evaluators.projection(keyed.exprs()));
      return Sorter.sort(withKeys, keyed.types(), keyed.over(order), limit, memory)
          .map(it -> it.columnRange(0, types.size()));
    }
  }

  /**
   * Makes partial {@link Groups}. One group may come several times.
   *
   * @param limit about the bytes of partial groups beyond which it gives {@link #TOO_MANY} and ends
   */
  record Group(List<Expr> keys, List<AggregateCall> calls, long limit) implements Work {
    /** Says that the groups so far are void, and that the rows should be asked for instead. */
    public static final Rows TOO_MANY = Rows.ONE;

    /** The size at which the groups so far are sent, and new ones begun, if memory lasts. */
    private static final long MAX_BYTES = 16 << 20;

    /** Groups take about so many times the bytes of their partial rows. */
    private static final int OVERHEAD = 3;

    /** If under 4% of the rows so far were repeats, about 200,000 groups or more are to come. */
    private static final int TELLING_GROUPS = 16_000;

    /** Whether a batch is {@link #TOO_MANY}. Groups have a key or a call. */
    public static boolean isTooMany(Rows batch) {
      return batch.width() == 0;
    }

    @Override
    public List<Expr> columns() {
      return Groups.inputs(keys, calls);
    }

    @Override
    public Work mapColumns(UnaryOperator<Expr> f) {
      return new Group(
          ExprTrees.map(keys, f), calls.stream().map(call -> call.map(f)).toList(), limit);
    }

    @Override
    public RowCursor over(RowCursor rows, Evaluators evaluators, Memory memory) {
      Memory.Share share = memory.share("grouping");
      long[] room = {limit};
      return Cursors.inTurn(
              () -> {
                share.set(0);
                Rows first = room[0] < 0 ? null : rows.next();
                return first == null ? null : RowCursor.of(group(first, rows, share, room));
              })
          .onClose(share::close)
          .onClose(rows::close);
    }

    private Rows group(Rows first, RowCursor rest, Memory.Share share, long[] room) {
      Groups groups = new Groups(ExprTrees.types(keys), calls);
      long bytes = 0;
      long count = 0;
      for (Rows rows = first; rows != null; ) {
        groups.add(rows);
        count += rows.count();
        if (limit != ALL && groups.size() > TELLING_GROUPS && count < groups.size() * 1.04) {
          room[0] = -1;
        }
        bytes = groups.byteSize();
        boolean hasRoom = bytes < MAX_BYTES && bytes / OVERHEAD <= room[0] && share.trySet(bytes);
        rows = hasRoom ? rest.next() : null;
      }
      room[0] -= keys.isEmpty() ? 0 : bytes / OVERHEAD;
      return room[0] < 0 ? TOO_MANY : groups.partial();
    }
  }
}
