package io.isochron.sql.logical;

import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.Plan.JoinKind;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.WindowCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A relational operator over columns that are known by id. */
public sealed interface Node {
  /** The input of a SELECT without FROM. */
  Node ONE_ROW = new Leaf(Plan.Values.ONE_ROW, List.of());

  /** A table, a view, VALUES or a series, with a column for each of the plan's. */
  record Leaf(Plan plan, List<Expr.Input> columns) implements Node {}

  record Filter(Node input, List<Expr> conditions) implements Node {}

  /** The input's columns and some more. */
  record Extend(Node input, List<Definition<Expr>> definitions) implements Node {}

  /**
   * Each row so many times, which {@code index} counts from 1.
   *
   * @param elements columns that go through the elements of arrays; a row repeats for as long as
   *     any has one
   */
  record Repeat(Node input, Expr times, Expr.Input index, List<Definition<Expr>> elements)
      implements Node {}

  record Join(JoinKind kind, Node left, Node right, List<Expr> conditions) implements Node {}

  /** See {@link Plan.Reorderable}. */
  record Reorderable(Node input) implements Node {}

  /** See {@link Plan.Once}. It gives these of its input's columns. */
  record Once(int id, boolean isCorrelated, Node input, List<Expr.Input> columns) implements Node {}

  /** A key that is a plain column may keep its id. */
  record Group(Node input, List<Definition<Expr>> keys, List<Definition<AggregateCall>> calls)
      implements Node {}

  record Window(
      Node input, List<Expr> partition, List<SortKey> order, List<Definition<WindowCall>> calls)
      implements Node {}

  record Sort(Node input, List<SortKey> keys) implements Node {}

  record Limit(Node input, @Nullable Expr offset, @Nullable Expr count) implements Node {}

  /** See {@link Plan.Lateral}, whose right side gives these columns. */
  record Lateral(
      Node input,
      Plan right,
      List<Expr> arguments,
      boolean keepsUnmatched,
      List<Expr.Input> columns)
      implements Node {}

  /** See {@link Plan.Recursive}. */
  record Recursive(int id, boolean all, Relation first, Relation next, List<Expr.Input> columns)
      implements Node {}

  /** UNION, INTERSECT or EXCEPT. */
  record Combine(
      Plan.SetOperator operator,
      boolean all,
      Relation left,
      Relation right,
      List<Expr.Input> columns)
      implements Node {}

  static Node filter(Node input, List<Expr> conditions) {
    return conditions.isEmpty() ? input : new Filter(input, conditions);
  }

  /** The same rows. Nothing moves below a limit. */
  static Node fence(Node input) {
    return new Limit(input, Expr.Literal.of(DataType.BIGINT, 0), null);
  }

  static Node extend(Node input, List<Definition<Expr>> definitions) {
    return definitions.isEmpty() ? input : new Extend(input, definitions);
  }
}
