package io.isochron.executor.plan;

import io.isochron.core.bytes.Since;
import io.isochron.core.schema.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query as a tree of relational operators, whose columns are known by position.
 *
 * <p>The planner decides the order of joins, puts filters as low as they go, and names only the
 * columns that are needed. The executor decides the rest: from the filters over a scan it finds key
 * lookups, key ranges, shards and block bounds; it moves filters, projections, aggregates, sorts
 * and limits to the engine nodes; and it finds the keys in a join's condition.
 *
 * <p>Every plan gives its rows in an order that depends only on the data, so a planner need add
 * nothing to break ties.
 */
public sealed interface Plan {
  List<DataType> types();

  /** A plan whose columns are those of its one input. */
  sealed interface SameColumns extends Plan {
    Plan input();

    @Override
    default List<DataType> types() {
      return input().types();
    }
  }

  /** The rows of a table. */
  record TableScan(TableRef table, List<ScanColumn> columns) implements Plan {
    @Override
    public List<DataType> types() {
      return columns.stream().map(ScanColumn::type).toList();
    }
  }

  /** The rows of a view that the gateway makes, such as {@code sys.deltas}, with every column. */
  record SystemView(String name, List<DataType> types, @Since(5) Set<Integer> unread)
      implements Plan {
    /** One of which every column may be read. */
    public SystemView(String name, List<DataType> types) {
      this(name, types, Set.of());
    }
  }

  /** Given rows. A SELECT without FROM reads one row of no columns. */
  record Values(List<DataType> types, List<List<Expr>> rows) implements Plan {
    public static final Values ONE_ROW = new Values(List.of(), List.of(List.of()));
  }

  /**
   * {@code generate_series} over values that read no column: three integers of one type, or two
   * timestamps and an interval.
   */
  record Series(Expr start, Expr stop, Expr step) implements Plan {
    @Override
    public List<DataType> types() {
      return List.of(start.type());
    }
  }

  record Filter(Plan input, Expr condition) implements SameColumns {}

  record Project(Plan input, List<Expr> columns) implements Plan {
    @Override
    public List<DataType> types() {
      return ExprTrees.types(columns);
    }
  }

  /**
   * Each row as often as an INTEGER says, with a last column that counts those times from 1.
   *
   * @param arrays how many of the last columns are arrays, whose elements take their places in
   *     turn. A row repeats for as long as any has one.
   */
  record Repeat(Plan input, Expr times, int arrays) implements Plan {
    @Override
    public List<DataType> types() {
      List<DataType> types = new ArrayList<>(input.types());
      types.subList(types.size() - arrays, types.size()).replaceAll(DataType::element);
      return concat(types, List.of(DataType.INTEGER));
    }
  }

  /** GROUP BY: the keys, then the calls. Without keys there is always one row. */
  record Aggregate(Plan input, List<Expr> keys, List<AggregateCall> calls) implements Plan {
    /** SELECT DISTINCT, of at least one column. */
    public static Aggregate distinct(Plan input) {
      return new Aggregate(input, ExprTrees.columns(input.types()), List.of());
    }

    @Override
    public List<DataType> types() {
      return concat(ExprTrees.types(keys), calls.stream().map(AggregateCall::type).toList());
    }
  }

  /** ORDER BY. Filters, projections and limits above it keep the order. */
  record Sort(Plan input, List<SortKey> keys) implements SameColumns {}

  /** OFFSET and LIMIT: BIGINT values that read no column. Absent or NULL means none. */
  record Limit(Plan input, @Nullable Expr offset, @Nullable Expr count) implements SameColumns {}

  /**
   * A join: the left columns, then the right ones unless it is SEMI or ANTI. Put the smaller input
   * on the right.
   *
   * @param condition over the left columns and then the right ones
   */
  record Join(JoinKind kind, Plan left, Plan right, Expr condition) implements Plan {
    @Override
    public List<DataType> types() {
      return kind == JoinKind.SEMI || kind == JoinKind.ANTI
          ? left.types()
          : concat(left.types(), right.types());
    }
  }

  /**
   * Inner joins, some of which may multiply rows. The executor may join their tables in another
   * order, if statistics show that to be much better.
   */
  record Reorderable(Plan input) implements SameColumns {}

  /**
   * Rows that are computed once for all the plans with this id.
   *
   * @param outer the indexes of the {@link Expr.Outer} values that it reads. It runs again whenever
   *     one of them comes from another row.
   */
  record Once(int id, List<Integer> outer, Plan input) implements Plan {
    @Override
    public List<DataType> types() {
      return input.types();
    }
  }

  /** SEMI keeps the left rows for which the condition is ever true, and ANTI the others. */
  enum JoinKind {
    INNER,
    LEFT,
    RIGHT,
    FULL,
    SEMI,
    ANTI;

    public boolean keepsUnmatchedLeft() {
      return this == LEFT || this == FULL || this == ANTI;
    }

    public boolean keepsUnmatchedRight() {
      return this == RIGHT || this == FULL;
    }
  }

  /** Combines two inputs with the same types; {@link Exprs#unify} makes them so. */
  record SetOperation(SetOperator operator, boolean all, Plan left, Plan right) implements Plan {
    @Override
    public List<DataType> types() {
      return left.types();
    }
  }

  /**
   * WITH RECURSIVE: the rows of {@code first}, then those that {@code next} makes of them, then
   * those that it makes of these, until there are none.
   *
   * @param next reads the last round's rows as the {@link WorkTable} of this id
   * @param all whether a row is kept that has come before
   */
  record Recursive(int id, boolean all, Plan first, Plan next) implements Plan {
    @Override
    public List<DataType> types() {
      return first.types();
    }
  }

  /** The rows of the last round of the {@link Recursive} above it that has this id. */
  record WorkTable(int id, List<DataType> types) implements Plan {}

  /**
   * A LATERAL join that runs its right side for each left row.
   *
   * @param arguments over the left rows; the right side reads them as {@link Expr.Outer}
   */
  record Lateral(Plan left, Plan right, List<Expr> arguments, boolean keepsUnmatched)
      implements Plan {
    @Override
    public List<DataType> types() {
      return concat(left.types(), right.types());
    }
  }

  /** The operators of {@link SetOperation}. */
  enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }

  /** The input's columns, then one for each call. */
  record Window(Plan input, List<Expr> partition, List<SortKey> order, List<WindowCall> calls)
      implements Plan {
    @Override
    public List<DataType> types() {
      return concat(input.types(), calls.stream().map(WindowCall::type).toList());
    }
  }

  private static List<DataType> concat(List<DataType> first, List<DataType> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
