package io.isochron.sql.logical;

import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.DataType;
import io.isochron.executor.aggregate.SingleValue;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.Plan.JoinKind;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.WindowCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Turns correlated subqueries into joins, where their shape allows. The others stay as they are,
 * and run once for each distinct row of arguments.
 */
final class Unnesting {
  /** A subquery with its correlated conditions taken out. */
  private record Split(Node rest, List<Expr> conditions) {}

  /** A subquery as a value that is computed from aggregates of its rows. */
  private record Totals(Split rows, List<Definition<AggregateCall>> calls, Expr value) {}

  private final Workspace workspace;

  /** How many limits lie above the node that is being rewritten. */
  private int limits;

  Unnesting(Workspace workspace) {
    this.workspace = workspace;
  }

  Node rewrite(Node original) {
    int own = original instanceof Node.Limit limit && !Barrier.is(limit) ? 1 : 0;
    limits += own;
    Node node = Nodes.mapInputs(original, this::rewrite);
    limits -= own;
    if (node instanceof Node.Filter(Node input, List<Expr> conditions)) {
      Outer outer = new Outer(input);
      conditions.stream().filter(it -> !Nodes.hasSubquery(it)).forEach(outer::filter);
      conditions.stream().filter(Nodes::hasSubquery).forEach(outer::filterBySubquery);
      return outer.node;
    }
    if (node instanceof Node.Extend(Node input, List<Definition<Expr>> definitions)) {
      if (isSorted(input) && Volatility.affects(Nodes.expressions(node))) {
        return node;
      }
      Outer outer = new Outer(input);
      List<Definition<Expr>> replaced = map(definitions, it -> outer.replace(it, false));
      return new Node.Extend(outer.node, replaced);
    }
    return switch (node) {
      case Node.Limit limit -> valuesLast(limit);
      case Node.Group group -> joinedBelow(group);
      case Node.Window window -> joinedBelow(window);
      default -> node;
    };
  }

  /**
   * A join may change the order of rows, so it is not put between a sort and a call that sees it.
   */
  private Node joinedBelow(Node.Group group) {
    if (group.calls().stream().anyMatch(it -> it.value().followsOrder())
        && isSorted(group.input())) {
      return group;
    }
    Outer outer = new Outer(group.input());
    List<Definition<Expr>> keys = map(group.keys(), it -> outer.replace(it, false));
    List<Definition<AggregateCall>> calls = map(group.calls(), outer::replace);
    return new Node.Group(outer.node, keys, calls);
  }

  private Node joinedBelow(Node.Window window) {
    if (isSorted(window.input())) {
      return window;
    }
    Outer outer = new Outer(window.input());
    UnaryOperator<Expr> joined = it -> outer.replace(it, false);
    List<Expr> partition = ExprTrees.map(window.partition(), joined);
    List<SortKey> order = window.order().stream().map(key -> key.map(joined)).toList();
    List<Definition<WindowCall>> calls =
        map(
            window.calls(),
            call ->
                switch (call) {
                  case WindowCall.Aggregated it ->
                      new WindowCall.Aggregated(outer.replace(it.call()), it.frame().map(joined));
                  case WindowCall.Positional it -> it.map(joined);
                });
    return new Node.Window(outer.node, partition, order, calls);
  }

  private static boolean isSorted(Node node) {
    return switch (node) {
      case Node.Sort _ -> true;
      case Node.Filter _, Node.Extend _, Node.Limit _, Node.Repeat _, Node.Lateral _ ->
          isSorted(Nodes.inputs(node).getFirst());
      default -> false;
    };
  }

  private static <T> List<Definition<T>> map(List<Definition<T>> definitions, UnaryOperator<T> f) {
    return definitions.stream()
        .map(it -> new Definition<>(it.column(), f.apply(it.value())))
        .toList();
  }

  /**
   * Only the joins must lie below a sort. Values are computed for the rows that its limit keeps.
   */
  private static Node valuesLast(Node.Limit limit) {
    if (Barrier.is(limit)
        || !(limit.input() instanceof Node.Sort(Node.Extend extend, List<SortKey> keys))) {
      return limit;
    }
    BitSet sortedBy = Nodes.uses(keys.stream().map(SortKey::value).toList());
    List<Definition<Expr>> last =
        extend.definitions().stream()
            .filter(it -> Nodes.hasSubquery(it.value()) && !sortedBy.get(it.column().index()))
            .toList();
    List<Definition<Expr>> first = new ArrayList<>(extend.definitions());
    first.removeAll(last);
    Node sorted = new Node.Sort(Node.extend(extend.input(), first), keys);
    return Node.extend(new Node.Limit(sorted, limit.offset(), limit.count()), last);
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
        filter(replace(condition, false));
      }
    }

    private boolean mayRunOften(Workspace.Nested subquery) {
      return limits == 0
          && !JoinOrder.hasFewRows(node)
          && Nodes.uses(subquery.arguments()).stream().allMatch(Nodes.columns(node)::get);
    }

    /** Only the rows that pass a call's filter reach its values. */
    AggregateCall replace(AggregateCall call) {
      Expr filter = replace(call.filter(), false);
      boolean guarded = !filter.equals(Expr.Literal.TRUE);
      return call.withFilter(filter).map(it -> it.equals(filter) ? it : replace(it, guarded));
    }

    /** {@code guarded} says that some rows may not reach the expression, or even all. */
    Expr replace(Expr expr, boolean guarded) {
      Workspace.Nested nested =
          expr instanceof Expr.Subquery subquery ? workspace.source(subquery) : null;
      if (nested != null) {
        Totals totals =
            nested.value() == null ? mark(nested.node()) : total(nested.node(), nested.value());
        if (totals == null && nested.value() != null && mayRunOften(nested)) {
          totals = onlyRow(nested.node(), nested.value());
        }
        Expr joined = totals == null ? null : join(totals, expr, guarded);
        return joined == null ? expr : joined;
      }
      boolean chooses =
          expr instanceof Expr.Case
              || expr instanceof Expr.Coalesce
              || expr instanceof Expr.And
              || expr instanceof Expr.Or;
      Expr first = chooses ? ExprTrees.operands(expr).getFirst() : null;
      return ExprTrees.mapOperands(
          expr, it -> replace(it, guarded || first != null && !it.equals(first)));
    }

    /**
     * Joins each row to the aggregates of its subquery, if only equalities correlate that. The join
     * computes more than the rows ask for, and must raise no error for it.
     *
     * @param original the subquery, which is still run for a row whose group cannot be computed
     */
    private @Nullable Expr join(Totals totals, Expr original, boolean guarded) {
      BitSet inner = Nodes.columns(totals.rows().rest());
      List<Definition<Expr>> keys = new ArrayList<>();
      List<Expr> conditions = new ArrayList<>();
      List<Expr> failures = new ArrayList<>();
      for (Expr condition : totals.rows().conditions()) {
        Conditions.Equality sides = Conditions.equality(condition, inner);
        if (sides == null) {
          return null;
        }
        keys.add(workspace.define(sides.own()));
        Expr sought = sides.other();
        if (guarded && (FailingRows.mayFail(sought) || FailingRows.mayFailForAll(sought))) {
          failures.add(new Expr.Fails(workspace.again(sought)));
          Expr none = new Expr.Literal(sought.type(), null);
          sought = new Expr.Case(List.of(failures.getLast()), List.of(none), sought);
        }
        conditions.add(new Expr.Compare(Comparison.EQUAL, sought, keys.getLast().column()));
      }
      FailingRows failing = new FailingRows(workspace, totals.rows().rest(), totals.calls());
      List<Definition<AggregateCall>> calls = new ArrayList<>();
      totals
          .calls()
          .forEach(it -> calls.add(new Definition<>(it.column(), failing.skippedBy(it.value()))));
      if (failing.arePossible()) {
        calls.add(workspace.count(failing.test()));
        failures.add(
            Exprs.compare(
                Comparison.GREATER, calls.getLast().column(), Expr.Literal.of(DataType.BIGINT, 0)));
      }
      Node.Group groups = new Node.Group(failing.input(), keys, calls);
      if (!Nodes.outerColumns(groups, List.of()).isEmpty()) {
        return null;
      }
      Node right = rewrite(groups);
      List<Expr> computed = new ArrayList<>();
      Nodes.visitExpressions(groups, computed::add);
      if (failing.mayEscape()
          || keys.stream().anyMatch(it -> FailingRows.mayFail(it.value()))
          || guarded && calls.stream().anyMatch(it -> it.value().name().startsWith("percentile_"))
          || guarded && computed.stream().anyMatch(FailingRows::mayFailForAll)) {
        failures.add(trial(groups));
        // A condition without columns is tested before any row.
        right = new Node.Filter(Node.fence(right), List.of(Exprs.not(failures.getLast())));
      }
      node = new Node.Join(JoinKind.LEFT, node, right, conditions);
      return failures.isEmpty()
          ? totals.value()
          : new Expr.Case(List.of(Exprs.or(failures)), List.of(original), totals.value());
    }
  }

  /** Whether computing all the groups fails. It costs computing them once more. */
  private Expr trial(Node.Group groups) {
    Definition<AggregateCall> readsAll =
        workspace.count(
            Exprs.or(
                groups.calls().stream().<Expr>map(it -> new Expr.IsNull(it.column())).toList()));
    Node total = new Node.Group(groups, List.of(), List.of(readsAll));
    return new Expr.Fails(
        workspace.scalar(new Relation(total, List.of(""), List.of(readsAll.column()))));
  }

  /** TRUE where a subquery has rows, and NULL where it has none. */
  private @Nullable Totals mark(Node subquery) {
    Definition<AggregateCall> count = workspace.count(Expr.Literal.TRUE);
    Split split = split(subquery, false);
    return split == null
        ? null
        : new Totals(
            split, List.of(count), Exprs.compare(Comparison.EQUAL, count.column(), count.column()));
  }

  /**
   * The value of a subquery that finds at most one row of a table. For a few rows, as under a
   * limit, running it for each costs less than this.
   */
  private @Nullable Totals onlyRow(Node subquery, Expr value) {
    Split split =
        subquery instanceof Node.Filter(Node.Leaf(Plan.TableScan _, _), List<Expr> conditions)
                && conditions.stream().noneMatch(it -> Nodes.hasSubquery(it) || Nodes.acts(it))
                && !Nodes.hasSubquery(value)
                && !Nodes.acts(value)
            ? split(subquery, false)
            : null;
    if (split == null) {
      return null;
    }
    Definition<AggregateCall> count = workspace.count(Expr.Literal.TRUE);
    DataType type = value.type();
    Definition<AggregateCall> only =
        new Definition<>(
            workspace.newColumn(type),
            new AggregateCall("min", List.of(value), false, Expr.Literal.TRUE, List.of(), type));
    Expr several =
        Exprs.compare(Comparison.GREATER, count.column(), Expr.Literal.of(DataType.BIGINT, 1));
    IsochronException error = SingleValue.secondRow();
    Expr raise = new Expr.Raise(error.state(), error.getMessage(), type);
    return new Totals(
        split,
        List.of(count, only),
        new Expr.Case(List.of(several), List.of(raise), only.column()));
  }

  /** The value of a subquery that aggregates all its rows into one. */
  private @Nullable Totals total(Node subquery, Expr value) {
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
    List<Definition<AggregateCall>> calls = new ArrayList<>();
    Map<Expr.Input, Expr> results = new HashMap<>();
    for (Definition<AggregateCall> call : group.calls()) {
      Expr.Input column = workspace.newColumn(call.column().type());
      calls.add(new Definition<>(column, call.value()));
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
    return new Totals(split, calls, ExprTrees.mapInputs(value, it -> results.getOrDefault(it, it)));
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
