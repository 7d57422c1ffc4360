package io.isochron.executor.plan;

import java.util.function.UnaryOperator;

/** One term of an ORDER BY. */
public record SortKey(Expr value, boolean descending, boolean nullsFirst) {
  public static SortKey ascending(Expr value) {
    return new SortKey(value, false, false);
  }

  public SortKey map(UnaryOperator<Expr> f) {
    return new SortKey(f.apply(value), descending, nullsFirst);
  }
}
