package io.isochron.sql.bind;

import io.isochron.executor.plan.Expr;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.logical.Definition;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The volatile keys of a SELECT's windows and DISTINCT ON. Each is drawn once for a row, and stands
 * for all that are written like it, and for the first such item of the select list.
 */
final class DrawnKeys implements UnaryOperator<Expr> {
  private final List<Expr> selected;
  private final List<Expr> keys = new ArrayList<>();
  private final List<Definition<Expr>> columns = new ArrayList<>();

  DrawnKeys(Workspace workspace, List<Expr> selected, Stream<Expr> all) {
    this.selected = selected;
    for (Expr written : all.filter(VolatileFunction::isCalledBy).toList()) {
      Expr key = VolatileCalls.among(keys, VolatileCalls.among(selected, written));
      if (!keys.contains(key)) {
        keys.add(key);
        columns.add(workspace.define(key));
      }
    }
  }

  Node over(Node input) {
    return Node.extend(input, columns);
  }

  /** A key's column, if it has one. */
  @Override
  public Expr apply(Expr key) {
    return column(VolatileCalls.among(keys, key));
  }

  List<Expr> selected() {
    return selected.stream().map(this::column).toList();
  }

  private Expr column(Expr value) {
    return keys.contains(value) ? columns.get(keys.indexOf(value)).column() : value;
  }
}
