package io.isochron.executor.plan;

import static java.util.Objects.requireNonNull;

import io.isochron.core.schema.DataType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The columns of some rows, followed by those of some expressions that are not among them. */
public final class Columns {
  private final Map<Expr, Integer> places = new LinkedHashMap<>();
  private final List<Expr> exprs;
  private final List<DataType> types;

  public Columns(List<DataType> given, List<Expr> more) {
    Stream.concat(ExprTrees.columns(given).stream(), more.stream())
        .forEach(expr -> places.putIfAbsent(expr, places.size()));
    exprs = List.copyOf(places.keySet());
    types = ExprTrees.types(exprs);
  }

  /** What computes them all. */
  public List<Expr> exprs() {
    return exprs;
  }

  public List<DataType> types() {
    return types;
  }

  public int size() {
    return exprs.size();
  }

  public int[] placesOf(List<Expr> some) {
    return some.stream().mapToInt(it -> requireNonNull(places.get(it))).toArray();
  }

  /** These keys, each reading its column. */
  public List<SortKey> over(List<SortKey> keys) {
    return keys.stream()
        .map(key -> key.map(it -> new Expr.Input(requireNonNull(places.get(it)), it.type())))
        .toList();
  }

  /** The columns of keys that are no more than that. */
  public static int[] places(List<SortKey> keys) {
    return keys.stream().mapToInt(key -> ((Expr.Input) key.value()).index()).toArray();
  }
}
