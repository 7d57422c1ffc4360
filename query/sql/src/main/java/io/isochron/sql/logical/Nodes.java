package io.isochron.sql.logical;

import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.Plan.JoinKind;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.WindowCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Walks and rewrites trees of nodes. */
public final class Nodes {
  private Nodes() {}

  /** The node with each direct input replaced. */
  public static Node mapInputs(Node node, UnaryOperator<Node> f) {
    return switch (node) {
      case Node.Leaf n -> n;
      case Node.Filter n -> new Node.Filter(f.apply(n.input()), n.conditions());
      case Node.Extend n -> new Node.Extend(f.apply(n.input()), n.definitions());
      case Node.Join n ->
          new Node.Join(n.kind(), f.apply(n.left()), f.apply(n.right()), n.conditions());
      case Node.Group n -> new Node.Group(f.apply(n.input()), n.keys(), n.calls());
      case Node.Window n ->
          new Node.Window(f.apply(n.input()), n.partition(), n.order(), n.calls());
      case Node.Repeat n -> new Node.Repeat(f.apply(n.input()), n.times(), n.index(), n.elements());
      case Node.Lateral n ->
          new Node.Lateral(
              f.apply(n.input()), n.right(), n.arguments(), n.keepsUnmatched(), n.columns());
      case Node.Recursive n ->
          new Node.Recursive(
              n.id(),
              n.all(),
              n.first().withNode(f.apply(n.first().node())),
              n.next().withNode(f.apply(n.next().node())),
              n.columns());
      case Node.Reorderable n -> new Node.Reorderable(f.apply(n.input()));
      case Node.Once n -> new Node.Once(n.id(), n.isCorrelated(), f.apply(n.input()), n.columns());
      case Node.Sort n -> new Node.Sort(f.apply(n.input()), n.keys());
      case Node.Limit n -> new Node.Limit(f.apply(n.input()), n.offset(), n.count());
      case Node.Combine n ->
          new Node.Combine(
              n.operator(),
              n.all(),
              n.left().withNode(f.apply(n.left().node())),
              n.right().withNode(f.apply(n.right().node())),
              n.columns());
    };
  }

  public static List<Node> inputs(Node node) {
    List<Node> inputs = new ArrayList<>();
    Node _ =
        mapInputs(
            node,
            input -> {
              inputs.add(input);
              return input;
            });
    return inputs;
  }

  /** The expressions that a node itself evaluates. */
  public static List<Expr> expressions(Node node) {
    Stream<Expr> all =
        switch (node) {
          case Node.Leaf(Plan.Values values, _) -> values.rows().stream().flatMap(List::stream);
          case Node.Leaf(Plan.Series series, _) ->
              Stream.of(series.start(), series.stop(), series.step());
          case Node.Leaf(Plan.TableScan scan, _) -> scan.table().arguments().stream();
          case Node.Leaf _, Node.Reorderable _, Node.Once _ -> Stream.of();
          case Node.Filter n -> n.conditions().stream();
          case Node.Extend n -> n.definitions().stream().map(Definition::value);
          case Node.Join n -> n.conditions().stream();
          case Node.Group n ->
              Stream.concat(
                  n.keys().stream().map(Definition::value),
                  n.calls().stream().flatMap(it -> operands(it.value())));
          case Node.Window n ->
              Stream.concat(
                  Stream.concat(n.partition().stream(), n.order().stream().map(SortKey::value)),
                  n.calls().stream().flatMap(it -> operands(it.value())));
          case Node.Repeat n ->
              Stream.concat(Stream.of(n.times()), n.elements().stream().map(Definition::value));
          case Node.Lateral n -> n.arguments().stream();
          case Node.Recursive n ->
              Stream.concat(n.first().values().stream(), n.next().values().stream());
          case Node.Sort n -> n.keys().stream().map(SortKey::value);
          case Node.Limit n ->
              Stream.concat(Stream.ofNullable(n.offset()), Stream.ofNullable(n.count()));
          case Node.Combine n ->
              Stream.concat(n.left().values().stream(), n.right().values().stream());
        };
    return all.toList();
  }

  static Stream<Expr> operands(AggregateCall call) {
    return Stream.concat(call.values().stream(), Stream.of(call.filter()));
  }

  public static Stream<Expr> operands(WindowCall call) {
    Stream<Expr> own =
        switch (call) {
          case WindowCall.Aggregated it -> operands(it.call());
          case WindowCall.Positional it -> it.arguments().stream();
        };
    return Stream.concat(own, call.frame().range().stream());
  }

  /** The ids of the columns that a node gives. */
  public static BitSet columns(Node node) {
    BitSet ids = new BitSet();
    addColumns(node, ids);
    return ids;
  }

  private static void addColumns(Node node, BitSet ids) {
    switch (node) {
      case Node.Leaf n -> n.columns().forEach(it -> ids.set(it.index()));
      case Node.Combine n -> n.columns().forEach(it -> ids.set(it.index()));
      case Node.Once n -> n.columns().forEach(it -> ids.set(it.index()));
      case Node.Recursive n -> n.columns().forEach(it -> ids.set(it.index()));
      case Node.Lateral n -> {
        addColumns(n.input(), ids);
        n.columns().forEach(it -> ids.set(it.index()));
      }
      case Node.Group n -> {
        add(n.keys(), ids);
        add(n.calls(), ids);
      }
      case Node.Extend n -> {
        addColumns(n.input(), ids);
        add(n.definitions(), ids);
      }
      case Node.Repeat n -> {
        addColumns(n.input(), ids);
        ids.set(n.index().index());
        add(n.elements(), ids);
      }
      case Node.Window n -> {
        addColumns(n.input(), ids);
        add(n.calls(), ids);
      }
      case Node.Join n when n.kind() == JoinKind.SEMI || n.kind() == JoinKind.ANTI ->
          addColumns(n.left(), ids);
      case Node.Join _, Node.Reorderable _, Node.Filter _, Node.Sort _, Node.Limit _ ->
          inputs(node).forEach(input -> addColumns(input, ids));
    }
  }

  private static void add(List<? extends Definition<?>> definitions, BitSet ids) {
    definitions.forEach(it -> ids.set(it.column().index()));
  }

  /** The ids of the columns that these expressions read. */
  public static BitSet uses(List<Expr> expressions) {
    BitSet ids = new BitSet();
    expressions.forEach(it -> visitColumns(it, column -> ids.set(column.index())));
    return ids;
  }

  static void visitColumns(Expr expr, Consumer<Expr.Input> action) {
    if (expr instanceof Expr.Input column) {
      action.accept(column);
    } else if (!(expr instanceof Expr.Literal)) {
      ExprTrees.operands(expr).forEach(it -> visitColumns(it, action));
    }
  }

  /** Whether an expression reads none of these columns. */
  static boolean avoids(Expr expr, BitSet ids) {
    return !uses(List.of(expr)).intersects(ids);
  }

  /** The columns of enclosing queries that a tree, or these values over it, read. */
  static List<Expr.Input> outerColumns(Node node, List<Expr> values) {
    Set<Expr.Input> outer = new LinkedHashSet<>();
    addOuter(List.of(node), values, outer);
    return List.copyOf(outer);
  }

  private static void addOuter(List<Node> inputs, List<Expr> expressions, Set<Expr.Input> outer) {
    BitSet available = new BitSet();
    for (Node input : inputs) {
      addColumns(input, available);
      addOuter(inputs(input), expressions(input), outer);
    }
    for (Expr expr : expressions) {
      visitColumns(
          expr,
          column -> {
            if (!available.get(column.index())) {
              outer.add(column);
            }
          });
    }
  }

  /** Every expression of a tree. */
  public static void visitExpressions(Node node, Consumer<Expr> action) {
    inputs(node).forEach(input -> visitExpressions(input, action));
    expressions(node).forEach(action);
  }

  public static boolean hasSubquery(Expr expr) {
    return ExprTrees.walk(expr).anyMatch(Expr.Subquery.class::isInstance);
  }

  /** Whether evaluating an expression may do something, so that it must stay where it is. */
  static boolean acts(Expr expr) {
    return ExprTrees.walk(expr)
        .anyMatch(it -> it instanceof Expr.SessionCall call && !call.arguments().isEmpty());
  }
}
