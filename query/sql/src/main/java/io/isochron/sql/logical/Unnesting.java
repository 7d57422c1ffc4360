package io.isochron.sql.logical;

import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan.JoinKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns correlated subqueries into joins, where their shape allows. The others stay as they are,
 * and run once for each distinct row of arguments.
 */
final class Unnesting {
  /** A subquery with its correlated conditions taken out. */
  private record Split(Node rest, List<Expr> conditions) {}

  private final Workspace workspace;

  Unnesting(Workspace workspace) {
    this.workspace = workspace;
  }

  Node rewrite(Node original) {
    Node node = Nodes.mapInputs(original, this::rewrite);
    if (node instanceof Node.Filter(Node input, List<Expr> conditions)) {
      Outer outer = new Outer(input);
      conditions.stream().filter(it -> !Nodes.hasSubquery(it)).forEach(outer::filter);
      conditions.stream().filter(Nodes::hasSubquery).forEach(outer::filterBySubquery);
      return outer.node;
    }
    if (node instanceof Node.Extend(Node input, List<Definition<Expr>> definitions)) {
      Outer outer = new Outer(input);
      List<Definition<Expr>> replaced =
          definitions.stream()
              .map(it -> new Definition<>(it.column(), outer.replace(it.value())))
              .toList();
      return new Node.Extend(outer.node, replaced);
    }
    return node;
  }

  /** The rows for which subqueries are evaluated, and the joins that they have gained so far. */
  private final class Outer {
    private Node node;

    Outer(Node node) {
      this.node = node;
    }

    void filter(Expr condition) {
      List<Expr> conditions = new ArrayList<>();
      if (node instanceof Node.Filter filter) {
        conditions.addAll(filter.conditions());
        node = filter.input();
      }
      conditions.add(condition);
      node = new Node.Filter(node, conditions);
    }

    void filterBySubquery(Expr condition) {
      boolean wanted = false;
      Expr test = condition;
      for (; test instanceof Expr.Not(Expr operand); test = operand) {
        wanted = !wanted;
      }
      Workspace.Nested nested =
          test instanceof Expr.IsNull(Expr.Subquery subquery) ? workspace.source(subquery) : null;
      Split split = nested != null && nested.value() == null ? split(nested.node(), false) : null;
      if (split != null) {
        JoinKind kind = wanted ? JoinKind.SEMI : JoinKind.ANTI;
        node = new Node.Join(kind, node, rewrite(split.rest()), split.conditions());
      } else {
        filter(replace(condition));
      }
    }

    Expr replace(Expr expr) {
      Workspace.Nested nested =
          expr instanceof Expr.Subquery subquery ? workspace.source(subquery) : null;
      if (nested != null) {
        Expr joined =
            nested.value() == null
                ? mark(nested.node())
                : total(nested.node(), nested.value(), expr);
        return joined == null ? expr : joined;
      }
      return ExprTrees.mapOperands(expr, this::replace);
    }

    /** TRUE where a subquery has rows, and NULL where it has none. */
    private @Nullable Expr mark(Node subquery) {
      Definition<AggregateCall> count = workspace.count(Expr.Literal.TRUE);
      Split split = split(subquery, false);
      return split != null && joinGroups(split, List.of(count))
          ? Exprs.compare(Comparison.EQUAL, count.column(), count.column())
          : null;
    }

    /**
     * The value of a subquery that aggregates all its rows into one.
     *
     * @param original the subquery, which is still run to raise the error of a group that has one
     */
    private @Nullable Expr total(Node subquery, Expr value, Expr original) {
      if (!(subquery instanceof Node.Group group)
          || !group.keys().isEmpty()
          || Nodes.hasSubquery(value)) {
        return null;
      }
      Split split =
          split(group.input(), group.calls().stream().anyMatch(it -> it.value().followsOrder()));
      if (split == null) {
        return null;
      }
      FailingRows failing = new FailingRows(workspace, split.rest(), group.calls());
      List<Definition<AggregateCall>> calls = new ArrayList<>();
      Map<Expr.Input, Expr> results = new HashMap<>();
      for (Definition<AggregateCall> call : group.calls()) {
        Expr.Input column = workspace.newColumn(call.column().type());
        calls.add(new Definition<>(column, failing.skippedBy(call.value())));
        // A row that finds no group must see the aggregate of no rows, which is NULL for most.
        switch (call.value().name()) {
          case "count" ->
              results.put(
                  call.column(),
                  Exprs.coalesce(List.of(column, Expr.Literal.of(DataType.BIGINT, 0))));
          case "sys_checksum" -> {
            return null;
          }
          default -> results.put(call.column(), column);
        }
      }
      Expr total = ExprTrees.mapInputs(value, it -> results.getOrDefault(it, it));
      if (failing.arePossible()) {
        calls.add(workspace.count(failing.test()));
        Expr failed =
            Exprs.compare(
                Comparison.GREATER, calls.getLast().column(), Expr.Literal.of(DataType.BIGINT, 0));
        total = new Expr.Case(List.of(failed), List.of(original), total);
      }
      return joinGroups(new Split(failing.input(), split.conditions()), calls) ? total : null;
    }

    /** Joins each row to the aggregates of its subquery, if only equalities correlate that. */
    private boolean joinGroups(Split split, List<Definition<AggregateCall>> calls) {
      BitSet inner = Nodes.columns(split.rest());
      List<Definition<Expr>> keys = new ArrayList<>();
      List<Expr> conditions = new ArrayList<>();
      for (Expr condition : split.conditions()) {
        Conditions.Equality sides = Conditions.equality(condition, inner);
        if (sides == null) {
          return false;
        }
        keys.add(workspace.define(sides.own()));
        conditions.add(new Expr.Compare(Comparison.EQUAL, sides.other(), keys.getLast().column()));
      }
      Node groups = new Node.Group(split.rest(), keys, calls);
      if (!Nodes.outerColumns(groups, List.of()).isEmpty()) {
        return false;
      }
      node = new Node.Join(JoinKind.LEFT, node, rewrite(groups), conditions);
      return true;
    }
  }

  /**
   * Null unless the subquery is correlated, and only by conditions that can be lifted out.
   *
   * @param ordered whether the order of its rows matters
   */
  private static @Nullable Split split(Node subquery, boolean ordered) {
    BitSet outer = Nodes.uses(List.copyOf(Nodes.outerColumns(subquery, List.of())));
    List<Expr> conditions = new ArrayList<>();
    Node rest = lift(subquery, outer, ordered, conditions);
    return !conditions.isEmpty() && Nodes.outerColumns(rest, List.of()).isEmpty()
        ? new Split(rest, conditions)
        : null;
  }

  private static Node lift(Node node, BitSet outer, boolean ordered, List<Expr> lifted) {
    return switch (node) {
      case Node.Filter filter -> {
        List<Expr> kept = new ArrayList<>();
        for (Expr condition : filter.conditions()) {
          (Nodes.avoids(condition, outer) ? kept : lifted).add(condition);
        }
        yield Node.filter(lift(filter.input(), outer, ordered, lifted), kept);
      }
      case Node.Sort sort ->
          ordered
              ? new Node.Sort(lift(sort.input(), outer, true, lifted), sort.keys())
              : lift(sort.input(), outer, false, lifted);
      case Node.Join join when join.kind() == JoinKind.INNER ->
          Nodes.mapInputs(join, input -> lift(input, outer, ordered, lifted));
      default -> node;
    };
  }
}
