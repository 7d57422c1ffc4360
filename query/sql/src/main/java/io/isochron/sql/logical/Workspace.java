package io.isochron.sql.logical;

import static java.util.Objects.requireNonNull;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the nodes of one statement share: their ids, their subqueries, and a bound on size. */
public final class Workspace {
  /** A WITH query is copied for each use, so a short text can mean a huge plan. */
  private static final int MAX_COLUMNS = 200_000;

  private static final int MAX_STEPS = 4_000_000;
  private static final int STEPS_A_CHECK = 4096;

  /** What it costs to bind one expression, where copying one costs a step. */
  public static final int EXPRESSION_STEPS = 5;

  /** What it costs to bind or to lower one relation. */
  public static final int RELATION_STEPS = 500;

  /**
   * A subquery as it was before it was lowered.
   *
   * @param value what it selects, or null for EXISTS
   * @param steps the size of its plan
   */
  record Nested(Node node, @Nullable Expr value, List<Expr> arguments, int steps) {}

  private final IdentityHashMap<Plan, Nested> subqueries = new IdentityHashMap<>();
  private final List<Nested> order = new ArrayList<>();
  private int columns;
  private int steps;
  private final Runnable checkCancelled;

  public Workspace(Runnable checkCancelled) {
    this.checkCancelled = checkCancelled;
  }

  public Expr.Input newColumn(DataType type) {
    if (columns == MAX_COLUMNS) {
      throw tooComplex();
    }
    return new Expr.Input(columns++, type);
  }

  public Definition<Expr> define(Expr value) {
    return new Definition<>(newColumn(value.type()), value);
  }

  /** The number of a group's rows that meet a condition. */
  Definition<AggregateCall> count(Expr filter) {
    return new Definition<>(
        newColumn(DataType.BIGINT), Functions.aggregate("count", List.of(), false, filter));
  }

  /** Counts work against the statement's bound. */
  public void spend(int cost) {
    if (steps / STEPS_A_CHECK != (steps + cost) / STEPS_A_CHECK) {
      checkCancelled.run();
    }
    steps += cost;
    if (steps > MAX_STEPS) {
      throw tooComplex();
    }
  }

  /** Counts one more use of an expression, which its plan will hold twice. */
  public Expr again(Expr expr) {
    ExprTrees.walk(expr).forEach(it -> spend(it instanceof Expr.Subquery sub ? size(sub) : 1));
    return expr;
  }

  int size(Expr.Subquery subquery) {
    return requireNonNull(subqueries.get(subquery.plan())).steps();
  }

  public static IsochronException tooComplex() {
    return SqlState.TOO_COMPLEX.error("the statement is too complex; split it up");
  }

  /**
   * The relation with each value in a column of its own node. Equal values get a column each, since
   * a grouping set can make one of them NULL and not the other.
   */
  public Relation materialize(Relation relation) {
    BitSet unused = Nodes.columns(relation.node());
    List<Definition<Expr>> definitions = new ArrayList<>();
    List<Expr> values = new ArrayList<>();
    Map<Expr, Expr.Input> computed = new HashMap<>();
    List<Definition<Expr>> copies = new ArrayList<>();
    for (Expr value : relation.values()) {
      if (value instanceof Expr.Input column && unused.get(column.index())) {
        unused.clear(column.index());
        values.add(column);
        continue;
      }
      Expr.Input first = computed.get(value);
      Definition<Expr> definition = define(first == null ? value : first);
      (first == null ? definitions : copies).add(definition);
      computed.putIfAbsent(value, definition.column());
      values.add(definition.column());
    }
    Node node = Node.extend(Node.extend(relation.node(), definitions), copies);
    return new Relation(node, relation.names(), values);
  }

  /** The relation with some of its values in new columns. */
  public Relation materialize(Relation relation, Predicate<Expr> which) {
    Map<Expr, Definition<Expr>> definitions = new LinkedHashMap<>();
    List<Expr> values =
        ExprTrees.map(
            relation.values(),
            it -> which.test(it) ? definitions.computeIfAbsent(it, this::define).column() : it);
    Node node = Node.extend(relation.node(), List.copyOf(definitions.values()));
    return new Relation(node, relation.names(), values);
  }

  /** The plan of a whole statement. */
  public Plan plan(Relation relation) {
    return plan(relation.node(), relation.values(), List.of());
  }

  Plan plan(Node node, List<Expr> values, List<Expr.Input> outer) {
    Node joined = new Unnesting(this).rewrite(node);
    return new Lowering(this, outer).project(Pushdown.rewrite(joined), values);
  }

  /** The only value that a query of one column selects. */
  public Expr scalar(Relation query) {
    int before = steps;
    List<Expr.Input> outer = Nodes.outerColumns(query.node(), query.values());
    Plan plan = plan(query.node(), query.values(), outer);
    List<Expr> arguments = List.copyOf(outer);
    return register(
        plan,
        outer,
        new Nested(query.node(), query.values().getFirst(), arguments, steps - before));
  }

  /** Whether a node has any row. */
  public Expr exists(Node node) {
    int before = steps;
    List<Expr.Input> outer = Nodes.outerColumns(node, List.of());
    Node first = new Node.Limit(node, null, Expr.Literal.of(DataType.BIGINT, 1));
    Plan plan = plan(first, List.of(Expr.Literal.TRUE), outer);
    List<Expr> arguments = List.copyOf(outer);
    Expr found = register(plan, outer, new Nested(node, null, arguments, steps - before));
    return new Expr.Not(new Expr.IsNull(found));
  }

  private Expr register(Plan plan, List<Expr.Input> outer, Nested nested) {
    subqueries.put(plan, nested);
    order.add(nested);
    return new Expr.Subquery(
        plan,
        volatility()
            .arguments(
                outer,
                nested.node(),
                nested.value() == null ? List.of() : List.of(nested.value())));
  }

  public Volatility volatility() {
    return new Volatility(this);
  }

  public boolean isCorrelated(Relation query) {
    return !Nodes.outerColumns(query.node(), query.values()).isEmpty();
  }

  /**
   * The source of a subquery, unless it must run for each row or a rewrite has changed what its
   * arguments are.
   */
  @Nullable Nested source(Expr.Subquery subquery) {
    Nested nested = subqueries.get(subquery.plan());
    return nested != null && nested.arguments().equals(subquery.arguments()) ? nested : null;
  }

  /** Every expression of every subquery. */
  public void visitSubqueries(Consumer<Expr> action) {
    for (Nested nested : order) {
      Nodes.visitExpressions(nested.node(), action);
      if (nested.value() != null) {
        action.accept(nested.value());
      }
    }
  }
}
