package io.isochron.gateway.read;

import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Types;
import java.util.Optional;

/** Gives the values of a table's earlier generations the types of its latest. */
public final class OldValues {
  private OldValues() {}

  /** A column of the latest that came from an old one by more than a cast, if any did. */
  public static Optional<Column> convertedHeir(LogicalTable whole, Table generation, Column old) {
    return whole.heirsOf(generation, old.id()).stream()
        .filter(heir -> ColumnIds.nth(heir.id()) != ColumnIds.nth(old.id()))
        .findFirst();
  }

  public static Optional<Column> counterpart(Column column, Schema schema) {
    return schema.columnInPlace(ColumnIds.nth(column.id()));
  }

  /** A type in between that may lose something is left out, unless no cast leads past it. */
  public static Expr inLatestType(LogicalTable whole, long delta, Expr old, Column column) {
    Expr value = old;
    for (Table step : whole.superseded()) {
      if (step.createdAt() > delta) {
        DataType between = counterpart(column, step.schema()).orElseThrow().type();
        if (holdsAllOf(between, value.type())) {
          value = converted(value, between);
        } else if (needsBridge(value.type(), between, column.type())) {
          boolean isFloat = between.equals(DataType.REAL) || between.equals(DataType.DOUBLE);
          value = converted(value, isFloat ? DataType.NUMERIC : between.unlimited());
        }
      }
    }
    return converted(value, column.type());
  }

  private static boolean holdsAllOf(DataType wider, DataType type) {
    return !Types.isText(type.scalar().kind())
        && Types.isExact(type.scalar().kind()) == Types.isExact(wider.scalar().kind())
        && Types.comparable(type, wider).filter(wider::equals).isPresent();
  }

  /** Text that was a fraction or a boolean cannot be read as an integer. */
  private static boolean needsBridge(DataType from, DataType between, DataType to) {
    if (!Types.isText(from.scalar().kind()) || Types.isText(to.scalar().kind())) {
      return !Types.convertsExplicitly(from, to);
    }
    return Types.isInteger(to.scalar().kind()) || !Types.convertsOnAssignment(between, to);
  }

  /** Text that is too long for the type is refused, and not cut. */
  public static Expr converted(Expr value, DataType type) {
    if (Types.convertsOnAssignment(value.type(), type)) {
      return Exprs.coerce(value, type);
    }
    Expr castable =
        Types.convertsExplicitly(value.type(), type) ? value : Exprs.cast(value, DataType.TEXT);
    return Exprs.coerce(Exprs.cast(castable, type.unlimited()), type);
  }
}
