package io.isochron.sql.logical;

import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Decimals;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Tells the values whose digits or length a table or a cast has declared from those whose limits
 * the planner has worked out. To PostgreSQL the latter have none.
 */
public final class Digits {
  private final Workspace workspace;
  private final IdentityHashMap<Node, Map<Expr.Input, Boolean>> known = new IdentityHashMap<>();

  /** A cast of a constant is folded, and then looks like one that the planner has added. */
  private final boolean guessesForConstants;

  public Digits(Workspace workspace) {
    this(workspace, true);
  }

  private Digits(Workspace workspace, boolean guessesForConstants) {
    this.workspace = workspace;
    this.guessesForConstants = guessesForConstants;
  }

  /** The types of the columns of a table made from a query. In doubt, they have no limit. */
  public static List<DataType> declaredTypes(Workspace workspace, Relation query) {
    Digits digits = new Digits(workspace, false);
    return query.values().stream()
        .map(it -> digits.areDeclared(it, query.node()) ? it.type() : it.type().unlimited())
        .toList();
  }

  /** A decimal that a cast has given, with a trace of that cast even if it changes nothing. */
  public static Expr declare(Expr value) {
    return value.type().precision() == 0 || value instanceof Expr.Cast cast && cast.explicit()
        ? value
        : new Expr.Cast(value, value.type(), true);
  }

  /** For a value over the columns of a node. */
  public boolean areDeclared(Expr value, Node node) {
    return !value.type().equals(value.type().unlimited())
        && switch (value) {
          case Expr.Cast cast -> cast.explicit();
          case Expr.Input column -> inColumn(column, node);
          case Expr.Coalesce _ ->
              ExprTrees.operands(value).stream().allMatch(it -> areDeclared(it, node));
          case Expr.Case choice ->
              Stream.concat(choice.results().stream(), Stream.of(choice.otherwise()))
                  .allMatch(it -> areDeclared(it, node));
          case Expr.Literal _ when !guessesForConstants -> false;
          // A number has just the digits that it needs, unless it has been given a type.
          case Expr.Literal literal ->
              literal.value() == null
                  || literal.type().kind() != DataType.Kind.DECIMAL
                  || !literal.equals(
                      Expr.Literal.decimal(Decimals.get(literal.type(), literal.toVector(), 0)));
          case Expr.Subquery subquery -> {
            Workspace.Nested source = workspace.source(subquery);
            yield source == null
                || source.value() == null
                || areDeclared(source.value(), source.node());
          }
          default -> false;
        };
  }

  private boolean inColumn(Expr.Input column, Node node) {
    Map<Expr.Input, Boolean> ofNode = known.computeIfAbsent(node, _ -> new HashMap<>());
    Boolean declared = ofNode.get(column);
    if (declared == null) {
      declared = trace(column, node);
      ofNode.put(column, declared);
    }
    return declared;
  }

  private boolean trace(Expr.Input column, Node node) {
    return switch (node) {
      case Node.Leaf(Plan.Values values, List<Expr.Input> columns) when columns.contains(column) ->
          values.rows().stream().allMatch(it -> areDeclared(it.get(columns.indexOf(column)), node));
      case Node.Leaf leaf -> leaf.columns().contains(column);
      case Node.Combine union ->
          union.columns().contains(column)
              && Stream.of(union.left(), union.right())
                  .allMatch(
                      it ->
                          areDeclared(it.values().get(union.columns().indexOf(column)), it.node()));
      case Node.Extend extend -> areDeclared(valueOf(column, extend.definitions()), extend.input());
      case Node.Group group -> areDeclared(valueOf(column, group.keys()), group.input());
      default -> Nodes.inputs(node).stream().anyMatch(it -> inColumn(column, it));
    };
  }

  private static Expr valueOf(Expr.Input column, List<Definition<Expr>> definitions) {
    return definitions.stream()
        .filter(it -> it.column().equals(column))
        .map(Definition::value)
        .findFirst()
        .orElse(column);
  }
}
