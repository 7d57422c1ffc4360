package io.isochron.executor.plan;

import io.isochron.core.schema.DataType;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * An aggregate function and what it is given. {@code Functions.aggregate} makes these.
 *
 * @param arguments none for {@code count(*)}
 * @param filter the FILTER clause, or TRUE
 * @param order that in which it must see its rows; empty if it takes them as they come
 */
public record AggregateCall(
    String name,
    List<Expr> arguments,
    boolean distinct,
    Expr filter,
    List<SortKey> order,
    DataType type) {
  /** Whether its result depends on the order of its rows. */
  public boolean followsOrder() {
    return name.equals("array_agg") || name.equals("string_agg") || !order.isEmpty();
  }

  public AggregateCall map(UnaryOperator<Expr> f) {
    return new AggregateCall(
        name,
        ExprTrees.map(arguments, f),
        distinct,
        f.apply(filter),
        order.stream().map(key -> key.map(f)).toList(),
        type);
  }

  public AggregateCall withFilter(Expr other) {
    return new AggregateCall(name, arguments, distinct, other, order, type);
  }

  /** The same function of the same arguments, taking every row as it comes. */
  public AggregateCall plain() {
    return new AggregateCall(name, arguments, false, Expr.Literal.TRUE, List.of(), type);
  }

  /** The arguments, and then what it sorts by. */
  public List<Expr> values() {
    return Stream.concat(arguments.stream(), order.stream().map(SortKey::value)).toList();
  }
}
