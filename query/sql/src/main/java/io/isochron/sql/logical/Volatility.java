package io.isochron.sql.logical;

import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.sql.VolatileFunction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps each call of a {@link VolatileFunction} running as often as it would in PostgreSQL. */
public record Volatility(Workspace workspace) {
  /** Whether another run of a node may give other rows. */
  public static boolean affects(Node node) {
    return !(node instanceof Node.Once once && !once.isCorrelated())
        && (affects(Nodes.expressions(node))
            || Nodes.inputs(node).stream().anyMatch(Volatility::affects));
  }

  public static boolean affects(Relation relation) {
    return affects(relation.values()) || affects(relation.node());
  }

  public static boolean affects(List<Expr> values) {
    return values.stream().anyMatch(VolatileFunction::isCalledBy);
  }

  /**
   * The arguments of a subquery. A volatile one that reads outer columns gets one more, which is
   * new for each row. So no answer is reused, and every rewrite sees a volatile call.
   */
  List<Expr> arguments(List<Expr.Input> outer, Node node, List<Expr> values) {
    List<Expr> arguments = new ArrayList<>(outer);
    if (!outer.isEmpty() && (affects(values) || affects(node))) {
      VolatileFunction fresh = VolatileFunction.SYS_NEW_ROW;
      // The statement's own calls are numbered from 0 up.
      int number = -1 - workspace.newColumn(fresh.type()).index();
      arguments.add(
          new Expr.SessionCall(
              fresh.sqlName(), List.of(Expr.Literal.of(DataType.INTEGER, number)), fresh.type()));
    }
    return List.copyOf(arguments);
  }

  /** A relation that gives the same rows however often it is read. */
  public Relation once(Relation relation) {
    if (!affects(relation)) {
      return relation;
    }
    Relation rows = workspace.materialize(relation);
    return rows.withNode(once(rows.node(), rows.values()));
  }

  /** The same for a node, of which only the columns that some values read are kept. */
  public Node once(Node node, List<Expr> values) {
    BitSet own = Nodes.columns(node);
    Set<Expr.Input> columns = new LinkedHashSet<>();
    values.forEach(it -> Nodes.visitColumns(it, columns::add));
    columns.removeIf(it -> !own.get(it.index()));
    return new Node.Once(
        workspace.newColumn(DataType.INTEGER).index(),
        !Nodes.outerColumns(node, List.of()).isEmpty(),
        node,
        List.copyOf(columns));
  }

  /** A relation that computes its values before any outer condition picks among its rows. */
  public Relation fenced(Relation relation) {
    Relation rows = workspace.materialize(relation);
    return rows.withNode(Node.fence(rows.node()));
  }

  /** A relation whose calls are made also for the rows that an OFFSET skips, but for no later. */
  public Relation beforeOffset(Relation relation, Expr offset, @Nullable Expr count) {
    if (!affects(relation.values())
        || count != null
            && Stream.of(offset, count)
                .anyMatch(it -> VolatileFunction.isCalledBy(it) || Nodes.hasSubquery(it))) {
      return relation;
    }
    Node rows =
        count == null
            ? relation.node()
            : new Node.Limit(
                relation.node(),
                null,
                Functions.call(
                    "+",
                    addend(new Expr.Coalesce(List.of(offset, Expr.Literal.of(DataType.BIGINT, 0)))),
                    addend(count)));
    Relation drawn = workspace.materialize(relation.withNode(rows), VolatileFunction::isCalledBy);
    return drawn.withNode(Node.fence(drawn.node()));
  }

  /** A number of rows that is neither negative nor so large that a sum could overflow. */
  private static Expr addend(Expr rows) {
    return Functions.call(
        "greatest",
        Functions.call("least", rows, Expr.Literal.of(DataType.BIGINT, Long.MAX_VALUE / 2)),
        Expr.Literal.of(DataType.BIGINT, 0));
  }

  /** What a function makes of some operands, each computed once however often it is used. */
  public Expr sharing(List<Expr> operands, Function<List<Expr>, Expr> body) {
    if (!affects(operands)) {
      return body.apply(operands);
    }
    Map<Expr, Expr> computed = new HashMap<>();
    List<Expr> named = new ArrayList<>();
    for (Expr operand : operands) {
      named.add(
          VolatileFunction.isCalledBy(operand) ? workspace.newColumn(operand.type()) : operand);
      computed.put(named.getLast(), operand);
    }
    Expr subquery =
        workspace.scalar(new Relation(Node.ONE_ROW, List.of(""), List.of(body.apply(named))));
    return ExprTrees.mapInputs(subquery, it -> computed.getOrDefault(it, it));
  }
}
