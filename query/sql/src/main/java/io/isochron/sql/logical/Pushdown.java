package io.isochron.sql.logical;

import static java.util.Objects.requireNonNull;

import io.isochron.executor.function.Casts;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.Plan.JoinKind;
import io.isochron.executor.value.ValueOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Moves each condition as close to the tables as keeps its meaning, and orders inner joins. */
final class Pushdown {
  private Pushdown() {}

  static Node rewrite(Node node) {
    return push(node, List.of());
  }

  /** A node that gives the rows of this one for which the conditions hold. */
  private static Node push(Node node, List<Expr> conditions) {
    return switch (node) {
      case Node.Filter filter ->
          push(filter.input(), concat(Conditions.factor(filter.conditions()), conditions));
      case Node.Join join when join.kind() == JoinKind.INNER -> inner(join, conditions);
      case Node.Join join -> outer(join, conditions);
      case Node.Limit barrier when Barrier.is(barrier) -> {
        List<Expr> above = new ArrayList<>(conditions);
        List<Expr> below = conditions.stream().filter(Barrier::lets).toList();
        above.removeIf(Barrier::lets);
        yield Node.filter(Barrier.over(push(barrier.input(), below)), above);
      }
      case Node.Sort sort -> new Node.Sort(push(sort.input(), conditions), sort.keys());
      case Node.Extend extend -> through(node, conditions, added(node, extend.input()));
      case Node.Repeat repeat -> through(node, conditions, added(node, repeat.input()));
      case Node.Lateral lateral -> through(node, conditions, added(node, lateral.input()));
      case Node.Group group when !group.keys().isEmpty() -> {
        BitSet barred = added(node, group.input());
        // Equal values of these types can differ in form, which a condition could tell apart.
        group.keys().stream()
            .map(Definition::column)
            .filter(it -> ValueOrder.isLoose(it.type()))
            .forEach(it -> barred.set(it.index()));
        yield through(node, conditions, barred);
      }
      case Node.Window window -> {
        // A condition on what divides the partitions keeps or drops each of them whole.
        BitSet barred = Nodes.columns(node);
        for (Expr part : window.partition()) {
          if (part instanceof Expr.Input column && !ValueOrder.isLoose(column.type())) {
            barred.clear(column.index());
          }
        }
        yield through(node, conditions, barred);
      }
      case Node.Combine union when union.all() && union.operator() == Plan.SetOperator.UNION ->
          unionAll(union, conditions);
      default -> Node.filter(Nodes.mapInputs(node, Pushdown::rewrite), conditions);
    };
  }

  private static BitSet added(Node node, Node input) {
    BitSet added = Nodes.columns(node);
    added.andNot(Nodes.columns(input));
    return added;
  }

  private static Node through(Node node, List<Expr> conditions, BitSet barred) {
    List<Expr> above = new ArrayList<>(conditions);
    List<Expr> below = take(above, barred);
    return Node.filter(Nodes.mapInputs(node, input -> push(input, below)), above);
  }

  /** Removes and returns the conditions that can move to where these columns are missing. */
  private static List<Expr> take(List<Expr> conditions, BitSet missing) {
    Map<Boolean, List<Expr>> moves =
        conditions.stream()
            .collect(Collectors.partitioningBy(it -> Nodes.avoids(it, missing) && !Nodes.acts(it)));
    conditions.clear();
    conditions.addAll(requireNonNull(moves.get(false)));
    return requireNonNull(moves.get(true));
  }

  /** Those that read no column go to every input of a join, so that none is read in vain. */
  private static List<Expr> takeConstants(List<Expr> conditions) {
    return take(conditions, Nodes.uses(conditions));
  }

  /** Only plain conditions are copied into the branches, or nested unions could double them. */
  private static Node unionAll(Node.Combine union, List<Expr> conditions) {
    BitSet computed = new BitSet();
    for (int i = 0; i < union.columns().size(); i++) {
      if (!isPlain(union.left().values().get(i)) || !isPlain(union.right().values().get(i))) {
        computed.set(union.columns().get(i).index());
      }
    }
    List<Expr> above =
        new ArrayList<>(conditions.stream().filter(it -> !Nodes.hasSubquery(it)).toList());
    List<Expr> below = take(above, computed);
    conditions.stream().filter(Nodes::hasSubquery).forEach(above::add);
    Relation left = branch(union, union.left(), below);
    Relation right = branch(union, union.right(), below);
    return Node.filter(
        new Node.Combine(union.operator(), true, left, right, union.columns()), above);
  }

  /** A cast that may fail must stay above its branch's conditions, which may be what guards it. */
  private static boolean isPlain(Expr value) {
    Expr core = value instanceof Expr.Cast cast && Casts.cannotFail(cast) ? cast.operand() : value;
    return core instanceof Expr.Input || core instanceof Expr.Literal;
  }

  private static Relation branch(Node.Combine union, Relation branch, List<Expr> conditions) {
    Function<Expr.Input, Expr> own =
        column -> {
          int position = union.columns().indexOf(column);
          return position < 0 ? column : branch.values().get(position);
        };
    return branch.withNode(
        push(branch.node(), ExprTrees.map(conditions, it -> ExprTrees.mapInputs(it, own))));
  }

  private static Node outer(Node.Join join, List<Expr> conditions) {
    BitSet leftColumns = Nodes.columns(join.left());
    BitSet rightColumns = Nodes.columns(join.right());
    List<Expr> above = new ArrayList<>(conditions);
    List<Expr> on = new ArrayList<>(Conditions.factor(join.conditions()));
    List<Expr> gates = takeConstants(above);
    List<Expr> left = List.of();
    List<Expr> right = List.of();
    if (join.kind() == JoinKind.RIGHT) {
      right = take(above, leftColumns);
      on.addAll(Conditions.derive(concat(on, right)));
      left = take(on, rightColumns);
    } else if (join.kind() != JoinKind.FULL) {
      left = take(above, rightColumns);
      on.addAll(Conditions.derive(concat(on, left)));
      right = take(on, leftColumns);
    }
    return Node.filter(
        new Node.Join(
            join.kind(),
            push(join.left(), concat(gates, left)),
            push(join.right(), concat(gates, right)),
            on),
        above);
  }

  private static Node inner(Node.Join join, List<Expr> given) {
    List<Node> inputs = new ArrayList<>();
    List<Expr> conditions = new ArrayList<>();
    flatten(join, inputs, conditions);
    conditions.addAll(given);
    List<Expr> gates = takeConstants(conditions);
    conditions.addAll(Conditions.derive(conditions));
    BitSet all = Nodes.columns(join);
    List<Node> filtered = new ArrayList<>();
    for (Node input : inputs) {
      BitSet others = (BitSet) all.clone();
      others.andNot(Nodes.columns(input));
      List<Expr> own = concat(gates, take(conditions, others));
      filtered.add(push(input, concat(own, Conditions.weaken(conditions, others))));
    }
    JoinOrder.Choice choice = JoinOrder.choose(filtered, conditions);
    List<Node> ordered = choice.nodes();
    Node joined = ordered.getFirst();
    all.andNot(Nodes.columns(joined));
    for (Node next : ordered.subList(1, ordered.size())) {
      all.andNot(Nodes.columns(next));
      joined = new Node.Join(JoinKind.INNER, joined, next, take(conditions, all));
    }
    boolean isInDoubt = ordered.size() > 2 && !choice.isAllByKey();
    return Node.filter(isInDoubt ? new Node.Reorderable(joined) : joined, conditions);
  }

  private static void flatten(Node node, List<Node> inputs, List<Expr> conditions) {
    if (node instanceof Node.Join join && join.kind() == JoinKind.INNER) {
      flatten(join.left(), inputs, conditions);
      flatten(join.right(), inputs, conditions);
      conditions.addAll(Conditions.factor(join.conditions()));
    } else if (node instanceof Node.Filter filter) {
      flatten(filter.input(), inputs, conditions);
      conditions.addAll(Conditions.factor(filter.conditions()));
    } else {
      inputs.add(node);
    }
  }

  private static List<Expr> concat(List<Expr> first, List<Expr> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
