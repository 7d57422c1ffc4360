package io.isochron.sql.logical;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.LongVector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.ArrayFunctions;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.Plan.JoinKind;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.WindowCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins a FROM item to the earlier ones whose columns it reads. Where its shape allows, that is an
 * ordinary join. Otherwise the item runs once for each of their rows.
 */
public final class Laterals {
  private final Workspace workspace;
  private final JoinKind kind;
  private final Node left;
  private final BitSet leftColumns;

  private Laterals(Workspace workspace, JoinKind kind, Node left) {
    this.workspace = workspace;
    this.kind = kind;
    this.left = left;
    leftColumns = Nodes.columns(left);
  }

  /** Whether one node reads columns of another. */
  public static boolean reads(Node right, Node left) {
    return reads(right, Nodes.columns(left));
  }

  private static boolean reads(Node node, BitSet columns) {
    return Nodes.outerColumns(node, List.of()).stream().anyMatch(it -> columns.get(it.index()));
  }

  /**
   * An inner or left join.
   *
   * @param columns those of the right side that anything above may read
   */
  public static Node join(
      Workspace workspace,
      JoinKind kind,
      Node left,
      Node right,
      List<Expr.Input> columns,
      List<Expr> conditions) {
    Laterals laterals = new Laterals(workspace, kind, left);
    Node joined = laterals.asJoin(right, conditions);
    if (joined != null) {
      return joined;
    }
    Node matching = Node.filter(right, conditions);
    List<Expr.Input> outer = Nodes.outerColumns(matching, List.of());
    Plan plan = workspace.plan(matching, List.copyOf(columns), outer);
    return new Node.Lateral(
        left,
        plan,
        workspace.volatility().arguments(outer, matching, List.of()),
        kind == JoinKind.LEFT,
        columns);
  }

  private @Nullable Node asJoin(Node right, List<Expr> given) {
    List<Expr> conditions = given.stream().filter(it -> !it.equals(Expr.Literal.TRUE)).toList();
    if (kind == JoinKind.INNER && !conditions.isEmpty()) {
      Node joined = asJoin(right, List.of());
      return joined == null ? null : Node.filter(joined, conditions);
    }
    Node unnested = conditions.isEmpty() ? asElements(right) : null;
    if (unnested != null) {
      return unnested;
    }
    if (right instanceof Node.Extend extend
        && conditions.isEmpty()
        && (kind == JoinKind.INNER && !drawsInSubquery(extend) || hasOneRow(extend))) {
      Node joined = asJoin(extend.input(), conditions);
      return joined == null ? null : new Node.Extend(joined, extend.definitions());
    }
    if (conditions.isEmpty() && right.equals(Node.ONE_ROW)) {
      return left;
    }
    if (drawsForEachRow(right)) {
      return null;
    }
    if (conditions.isEmpty() && right instanceof Node.Group group && group.keys().isEmpty()) {
      return Node.extend(left, group.calls().stream().map(it -> asSubquery(group, it)).toList());
    }
    List<Expr> lifted = new ArrayList<>();
    Node rest = lift(right, lifted);
    if (reads(rest, leftColumns)) {
      return null;
    }
    lifted.addAll(conditions);
    return kind == JoinKind.INNER
        ? Node.filter(new Node.Join(kind, left, rest, List.of()), lifted)
        : new Node.Join(kind, left, rest, lifted);
  }

  /** Such a subquery may read a WITH query, which is to run once for each row of the left. */
  private static boolean drawsInSubquery(Node node) {
    return Volatility.affects(Nodes.expressions(node).stream().filter(Nodes::hasSubquery).toList());
  }

  private boolean drawsForEachRow(Node node) {
    return Volatility.affects(Nodes.expressions(node))
        ? reads(node, leftColumns)
        : Nodes.inputs(node).stream().anyMatch(this::drawsForEachRow);
  }

  /** {@code unnest} of the left's arrays, as a repetition of its rows. Null for anything else. */
  private @Nullable Node asElements(Node right) {
    if (!(right
        instanceof
        Node.Extend(
            Node.Leaf(Plan.Series series, List<Expr.Input> index),
            List<Definition<Expr>> columns))) {
      return null;
    }
    List<Definition<Expr>> elements = new ArrayList<>();
    for (Definition<Expr> column : columns) {
      if (!(column.value() instanceof Expr.Call(String name, List<Expr> arguments, _))
          || !name.equals(ArrayFunctions.SUBSCRIPT)
          || !arguments.getLast().equals(index.getFirst())
          || Nodes.hasSubquery(column.value())) {
        return null;
      }
      elements.add(new Definition<>(column.column(), arguments.getFirst()));
    }
    Expr one = Expr.Literal.of(DataType.INTEGER, 1);
    List<Expr> sizes =
        elements.stream().map(it -> Functions.call("cardinality", it.value())).toList();
    return sizes.isEmpty()
            || !series.equals(new Plan.Series(one, Functions.call("greatest", sizes), one))
        ? null
        : new Node.Repeat(
            left,
            kind == JoinKind.LEFT ? one : Expr.Literal.of(DataType.INTEGER, 0),
            index.getFirst(),
            elements);
  }

  private static boolean hasOneRow(Node node) {
    return node instanceof Node.Extend extend
        ? hasOneRow(extend.input())
        : node.equals(Node.ONE_ROW) || node instanceof Node.Group group && group.keys().isEmpty();
  }

  /** {@link Unnesting} knows when such a subquery can be a join. */
  private Definition<Expr> asSubquery(Node.Group group, Definition<AggregateCall> call) {
    Expr.Input value = workspace.newColumn(call.column().type());
    Node one =
        new Node.Group(group.input(), List.of(), List.of(new Definition<>(value, call.value())));
    return new Definition<>(
        call.column(), workspace.scalar(new Relation(one, List.of(""), List.of(value))));
  }

  /** Takes out the conditions on the left's columns that a join can test instead. */
  private Node lift(Node node, List<Expr> lifted) {
    return switch (node) {
      case Node.Filter filter -> {
        List<Expr> kept = new ArrayList<>();
        for (Expr condition : filter.conditions()) {
          (Nodes.avoids(condition, leftColumns) ? kept : lifted).add(condition);
        }
        yield Node.filter(lift(filter.input(), lifted), kept);
      }
      case Node.Extend extend when cannotFail(Nodes.expressions(extend)) ->
          Nodes.mapInputs(node, input -> lift(input, lifted));
      case Node.Join join when join.kind() == JoinKind.INNER ->
          Nodes.mapInputs(node, input -> lift(input, lifted));
      case Node.Limit limit when limit.offset() == null && limit.count() instanceof Expr.Literal ->
          firstOfEach(limit, lifted);
      default -> node;
    };
  }

  /** The first rows for each value that the left may ask for, by numbering those of all values. */
  private Node firstOfEach(Node.Limit limit, List<Expr> lifted) {
    Expr.Literal count = (Expr.Literal) requireNonNull(limit.count());
    List<SortKey> order = limit.input() instanceof Node.Sort sort ? sort.keys() : List.of();
    Node input = limit.input() instanceof Node.Sort sort ? sort.input() : limit.input();
    List<Expr> equalities = new ArrayList<>();
    Node rows = lift(input, equalities);
    BitSet own = Nodes.columns(rows);
    List<Expr> partition = new ArrayList<>();
    for (Expr condition : equalities) {
      Conditions.Equality sides = Conditions.equality(condition, own);
      if (sides == null) {
        return limit;
      }
      partition.add(sides.own());
    }
    WindowCall numbering =
        Functions.window("row_number", List.of(), Expr.Literal.TRUE, WindowCall.Frame.DEFAULT);
    Expr.Input number = workspace.newColumn(DataType.BIGINT);
    Node window =
        new Node.Window(rows, partition, order, List.of(new Definition<>(number, numbering)));
    List<Expr> computed = new ArrayList<>();
    Nodes.visitExpressions(window, computed::add);
    if (partition.isEmpty()
        || !cannotFail(computed)
        || count.value() == null
        || ((LongVector) count.toVector()).get(0) < 0) {
      return limit;
    }
    lifted.addAll(equalities);
    return new Node.Filter(window, List.of(Exprs.compare(Comparison.LESS_OR_EQUAL, number, count)));
  }

  /** A join computes rows that nothing on the left asks for, and must raise no error for those. */
  private static boolean cannotFail(List<Expr> exprs) {
    return exprs.stream().noneMatch(FailingRows::mayFail);
  }
}
