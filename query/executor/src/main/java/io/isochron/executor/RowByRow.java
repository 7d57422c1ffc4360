package io.isochron.executor;

import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Allowance;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.rows.Rows;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Computes columns a row at a time, where one may read the number that another has just drawn. */
final class RowByRow {
  private RowByRow() {}

  static boolean isNeededBy(List<Expr> columns) {
    return call(columns, Set.of("currval", "lastval")) && draw(columns);
  }

  static boolean draw(List<Expr> exprs) {
    return call(exprs, Set.of("nextval", "setval"));
  }

  private static boolean call(List<Expr> columns, Set<String> functions) {
    return columns.stream()
        .flatMap(ExprTrees::walk)
        .anyMatch(it -> it instanceof Expr.SessionCall call && functions.contains(call.name()));
  }

  static UnaryOperator<Rows> of(UnaryOperator<Rows> projection, List<DataType> types) {
    return rows -> {
      Vector[] columns = Rows.empty(types).columns();
      for (int row = 0; row < rows.count(); row++) {
        Rows one = projection.apply(rows.slice(row, row + 1));
        for (int i = 0; i < columns.length; i++) {
          columns[i].append(one.column(i), 0);
        }
        Allowance.checkSize(new Rows(row + 1, columns).byteSize());
      }
      return new Rows(rows.count(), columns);
    };
  }
}
