package io.isochron.executor.plan;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The input columns that some expressions read, and a way to read just those. */
public final class Narrowing {
  private final List<Expr.Input> inputs;
  private final Map<Integer, Integer> positions = new HashMap<>();

  public Narrowing(List<Expr> exprs) {
    inputs =
        exprs.stream()
            .flatMap(ExprTrees::walk)
            .flatMap(part -> part instanceof Expr.Input input ? Stream.of(input) : Stream.empty())
            .filter(input -> positions.putIfAbsent(input.index(), positions.size()) == null)
            .toList();
  }

  /** Each column once, in the order in which they are first read. */
  public List<Expr.Input> inputs() {
    return inputs;
  }

  /** One of the expressions, over an input that has only {@link #inputs}. */
  public Expr apply(Expr expr) {
    return ExprTrees.mapInputs(
        expr, input -> new Expr.Input(requireNonNull(positions.get(input.index())), input.type()));
  }
}
