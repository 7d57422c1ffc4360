package io.isochron.sql.bind;

import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.value.ValueOrder;

/** Compares values as a reader sees them, to whom 1.0 is not 1.00. */
public final class Looks {
  private Looks() {}

  /** Values that are equal but look different are unlike. */
  public static Expr alike(Comparison equal, Expr one, Expr other) {
    return Exprs.compare(equal, asShown(one), asShown(other));
  }

  /** A value that equals only those which look the same. */
  public static Expr asShown(Expr value) {
    return ValueOrder.isLoose(value.type()) || value.type().scalar().equals(DataType.JSON)
        ? Exprs.cast(value, DataType.TEXT)
        : value;
  }
}
