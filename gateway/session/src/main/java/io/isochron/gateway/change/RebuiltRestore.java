package io.isochron.gateway.change;

import io.isochron.catalog.state.Table;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.Types;
import io.isochron.executor.value.ValueOrder;
import io.isochron.gateway.constraint.Expressions;
import io.isochron.gateway.constraint.LatestRows;
import io.isochron.gateway.constraint.Validation;
import io.isochron.gateway.constraint.Violations;
import io.isochron.gateway.session.SessionState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * RESTORE to a delta from before a table was rebuilt. The two tables share no versions, so the old
 * rows are cast to today's types and compared with today's rows. It blocks.
 */
final class RebuiltRestore {
  private final SessionState session;
  private final Table table;
  private final Table past;
  private final long delta;
  private final List<Column> shared = new ArrayList<>();

  /** The rows of that delta, in the shared columns. */
  private final Plan wanted;

  /** The predecessors are newest first, and end with the one that has the delta. */
  RebuiltRestore(SessionState session, Table table, List<Table> predecessors, long delta) {
    this.session = session;
    this.table = table;
    this.delta = delta;
    past = predecessors.getLast();
    Schema then = past.schemaAt(delta);
    List<Column> read = new ArrayList<>();
    List<Expr> values = new ArrayList<>();
    for (Column column : table.schema().columns()) {
      Column old = counterpart(column, then).orElse(null);
      if (old != null) {
        Expr value = new Expr.Input(read.size(), old.type());
        for (Table step : predecessors.reversed()) {
          value = converted(value, counterpart(column, step.schema()).orElseThrow().type());
        }
        read.add(old);
        shared.add(column);
        values.add(converted(value, column.type()));
      } else if (then.column(column.name()).isPresent()
          && !column.name().equals(Schema.HIDDEN_KEY)) {
        throw Undo.replaced(table, column, delta);
      }
    }
    wanted = new Plan.Project(LatestRows.scan(past.withColumnsUpTo(delta), read), values);
  }

  private static Optional<Column> counterpart(Column column, Schema schema) {
    return schema.columns().stream()
        .filter(it -> ColumnIds.nth(it.id()) == ColumnIds.nth(column.id()))
        .findAny();
  }

  /** Text that is too long for the type is refused, and not cut. */
  private static Expr converted(Expr value, DataType type) {
    if (Types.convertsOnAssignment(value.type(), type)) {
      return Exprs.coerce(value, type);
    }
    Expr castable =
        Types.convertsExplicitly(value.type(), type) ? value : Exprs.cast(value, DataType.TEXT);
    return Exprs.coerce(Exprs.cast(castable, type.unlimited()), type);
  }

  /** Gives the writer the changes. */
  void stage(TableWriter writer) {
    List<Column> key = table.schema().keyColumns();
    Plan gone = LatestRows.scan(table, key);
    Plan changed = wanted;
    session.transaction().mayTakeLong();
    try (LatestRows rows = new LatestRows(session)) {
      if (shared.containsAll(key)) {
        List<Expr> keys = Expressions.inputs(table.schema().keyIds(), shared);
        rows.run(Validation.repeated(wanted, keys), past, delta)
            .drain(
                repeated -> {
                  throw Violations.of(session, rows.state())
                      .duplicateInOldRows(
                          table,
                          Violations.keyName(rows.state(), table),
                          table.schema().keyIds(),
                          repeated);
                });
        gone = except(gone, new Plan.Project(wanted, keys), key);
        changed = except(wanted, LatestRows.scan(table, shared), shared);
      }
      ChangeLayout ofKeys = writer.layout(key);
      ChangeLayout ofRows = writer.layout(shared);
      rows.run(gone, past, delta)
          .drain(it -> writer.add(ofKeys.asNewRows(ofKeys.arrange(it, ColumnIds.DELETE))));
      rows.run(changed, past, delta)
          .drain(it -> writer.add(ofRows.asNewRows(ofRows.arrange(it, ColumnIds.UPSERT))));
    }
  }

  /**
   * The rows of one plan that another lacks. Values that are equal but look different are unlike.
   */
  private static Plan except(Plan some, Plan others, List<Column> columns) {
    List<Expr> alike = new ArrayList<>();
    for (Expr value : ExprTrees.columns(some.types())) {
      Expr form =
          ValueOrder.isLoose(value.type()) || value.type().scalar().equals(DataType.JSON)
              ? Exprs.cast(value, DataType.TEXT)
              : value;
      Comparison equal =
          columns.get(alike.size()).notNull() ? Comparison.EQUAL : Comparison.NOT_DISTINCT;
      alike.add(Exprs.compare(equal, form, ExprTrees.shift(form, columns.size())));
    }
    return new Plan.Join(Plan.JoinKind.ANTI, some, others, Exprs.and(alike));
  }
}
