package io.isochron.gateway.change;

import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Table;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.gateway.constraint.LatestRows;
import io.isochron.gateway.read.OldValues;
import java.util.ArrayList;
import java.util.List;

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
      Column old = OldValues.counterpart(column, schema()).orElseThrow();
      values.add(
          OldValues.inLatestType(whole, delta, new Expr.Input(read.size(), old.type()), column));
      read.add(old);
    }
    return new Plan.Project(LatestRows.scanAt(generation(), delta, read), values);
  }
}
