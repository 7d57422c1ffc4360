package io.isochron.gateway.change;

import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.Types;
import io.isochron.executor.value.ValueOrder;
import io.isochron.gateway.constraint.LatestRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A table's rows at a delta, cast to today's types. */
record OldRows(LogicalTable whole, long delta) {
  Schema schema() {
    return generation().schemaAt(delta);
  }

  Table generation() {
    return whole.at(delta).orElseThrow();
  }

  /** The rows, in those of today's columns that had a counterpart. */
  Plan in(List<Column> columns) {
    List<Column> read = new ArrayList<>();
    List<Expr> values = new ArrayList<>();
    for (Column column : columns) {
      Column old = counterpart(column, schema()).orElseThrow();
      values.add(inTodaysType(new Expr.Input(read.size(), old.type()), column));
      read.add(old);
    }
    return new Plan.Project(LatestRows.scanAt(generation(), delta, read), values);
  }

  static Optional<Column> counterpart(Column column, Schema schema) {
    return schema.columnInPlace(ColumnIds.nth(column.id()));
  }

  /** A type in between that may lose something is left out, unless no cast leads past it. */
  private Expr inTodaysType(Expr old, Column column) {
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
  static Expr converted(Expr value, DataType type) {
    if (Types.convertsOnAssignment(value.type(), type)) {
      return Exprs.coerce(value, type);
    }
    Expr castable =
        Types.convertsExplicitly(value.type(), type) ? value : Exprs.cast(value, DataType.TEXT);
    return Exprs.coerce(Exprs.cast(castable, type.unlimited()), type);
  }

  /** Values that are equal but look different are unlike. */
  static Expr alike(Comparison equal, Expr one, Expr other) {
    return Exprs.compare(equal, asShown(one), asShown(other));
  }

  /** A value that equals only those which look the same. */
  static Expr asShown(Expr value) {
    return ValueOrder.isLoose(value.type()) || value.type().scalar().equals(DataType.JSON)
        ? Exprs.cast(value, DataType.TEXT)
        : value;
  }
}
