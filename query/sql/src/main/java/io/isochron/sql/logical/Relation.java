package io.isochron.sql.logical;

import io.isochron.executor.plan.Expr;
import java.util.List;

/** Rows, and what a query selects from each. The values may still be untyped. */
public record Relation(Node node, List<String> names, List<Expr> values) {
  public Relation withNode(Node other) {
    return new Relation(other, names, values);
  }

  public Relation withValues(List<Expr> others) {
    return new Relation(node, names, others);
  }
}
