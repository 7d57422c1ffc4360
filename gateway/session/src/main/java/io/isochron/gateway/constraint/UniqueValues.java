package io.isochron.gateway.constraint;

import io.isochron.core.batch.LongVector;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.session.PendingChecks;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.Transaction;
import io.isochron.gateway.session.ValueSet;
import java.util.List;

/** Takes from rows the values that count for a unique constraint. Thread-safe. */
record UniqueValues(SessionState session, Schema schema, Constraint.Unique unique) {
  /** The columns with which the rows begin: the constraint's own, and then its condition's. */
  List<Column> read() {
    return Expressions.columns(schema, unique.usedColumns());
  }

  List<DataType> types() {
    return Expressions.types(Expressions.columns(schema, unique.columns()));
  }

  Rows of(Rows rows) {
    return counted(rows).of(all(rows));
  }

  /** No lookup or join finds a NULL, which counts under NULLS NOT DISTINCT. */
  static void gather(Rows values, ValueSet into) {
    if (Expressions.withoutNulls(values).size() < values.count()) {
      into.addEverything();
    } else {
      into.add(values);
    }
  }

  /** The values of all the rows, whether or not they count. */
  Rows all(Rows rows) {
    return rows.columnRange(0, unique.columns().size());
  }

  Selection counted(Rows rows) {
    Selection counted =
        unique.nullsDistinct() ? Expressions.withoutNulls(all(rows)) : new Selection(rows.count());
    if (unique.where() != null && counted.size() > 0) {
      List<Column> read = read();
      List<Expr> condition = List.of(Expressions.condition(unique.where(), read));
      Rows given = counted.of(rows.columnRange(0, read.size()));
      counted.keepTrue(
          (LongVector)
              Expressions.compute(session, condition, Expressions.types(read), given).column(0));
    }
    return counted;
  }

  /** The values of all the rows that the transaction's finished statements have staged. */
  ValueSet staged(int table) {
    Transaction transaction = session.transaction();
    return transaction
        .checks()
        .staged(
            new PendingChecks.Item(table, unique, PendingChecks.Cause.WRITTEN),
            () -> {
              ValueSet values = new ValueSet(session, types());
              if (transaction.overlay().mayHaveChanged(table)) {
                values.addEverything();
              }
              return values;
            });
  }
}
