package io.isochron.gateway.change;

import io.isochron.catalog.state.Table;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.constraint.Expressions;
import io.isochron.gateway.constraint.LatestRows;
import io.isochron.gateway.constraint.Validation;
import io.isochron.gateway.constraint.Violations;
import io.isochron.gateway.read.OldValues;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.bind.Looks;
import java.util.ArrayList;
import java.util.List;

/**
 * RESTORE to a delta from before a table was rebuilt. The two tables share no versions, so the old
 * rows are cast to today's types and compared with today's rows. It blocks.
 */
final class RebuiltRestore {
  private final SessionState session;
  private final TableWriter writer;
  private final Table table;
  private final OldRows old;
  private final List<Column> shared = new ArrayList<>();
  private final EarlierRestores earlier;

  RebuiltRestore(SessionState session, TableWriter writer, OldRows old, EarlierRestores earlier) {
    this.session = session;
    this.writer = writer;
    this.old = old;
    this.earlier = earlier;
    table = writer.table();
    Schema then = old.schema();
    then.columns().forEach(this::requireOnlyCast);
    for (Column column : table.schema().columns()) {
      if (OldValues.counterpart(column, then).isPresent()) {
        shared.add(column);
      } else if (then.column(column.name()).isPresent()
          && !column.name().equals(Schema.HIDDEN_KEY)) {
        throw Undo.replaced(table, column, old.delta());
      }
    }
  }

  private void requireOnlyCast(Column column) {
    Column heir = OldValues.convertedHeir(old.whole(), old.generation(), column).orElse(null);
    if (heir != null) {
      throw SqlState.NOT_SUPPORTED
          .error(
              "column \"%s\" of \"%s\" has been replaced or converted since delta %d, so no cast gives its values"
                  .formatted(heir.name(), table.name(), old.delta()))
          .with(IsochronException.Field.HINT, Undo.byHand(old.delta()));
    }
  }

  /** Gives the writer the changes. */
  void stage() {
    session.transaction().mayTakeLong();
    NewerColumns newer =
        new NewerColumns(session, writer, shared, old.delta(), Long.MAX_VALUE, earlier);
    try (LatestRows rows = new LatestRows(session)) {
      if (newer.mayBeInDoubt()) {
        Plan doubtful = new Plan.Filter(newer.rows(shared), new Expr.IsNull(afterShared()));
        if (rows.first(join(Plan.JoinKind.SEMI, old.in(shared), doubtful, shared)) != null) {
          throw newer.inDoubt();
        }
      }
      if (shared.containsAll(table.schema().keyColumns())) {
        stageByKey(rows, newer);
      } else {
        PairedRows pairs = new PairedRows(session, writer, old, shared);
        Plan wanted = pairs.withKeys(rows, earlier);
        requireDistinctKeys(rows, wanted, pairs.columns());
        pairs.stage(rows, wanted, newer);
      }
    }
  }

  private Expr afterShared() {
    return new Expr.Input(shared.size(), DataType.BOOLEAN);
  }

  private void stageByKey(LatestRows rows, NewerColumns newer) {
    Plan wanted = old.in(shared);
    requireDistinctKeys(rows, wanted, shared);
    List<Column> key = table.schema().keyColumns();
    Plan gone = join(Plan.JoinKind.ANTI, LatestRows.scan(table, key), old.in(key), key);
    Plan settled = new Plan.Filter(newer.rows(shared), afterShared());
    ChangeLayout ofKeys = writer.layout(key);
    ChangeLayout ofRows = writer.layout(shared);
    rows.run(gone).drain(it -> writer.add(ofKeys.asNewRows(ofKeys.arrange(it, ColumnIds.DELETE))));
    rows.run(join(Plan.JoinKind.ANTI, wanted, settled, shared))
        .drain(it -> writer.add(ofRows.asNewRows(ofRows.arrange(it, ColumnIds.UPSERT))));
  }

  /** A key with a NULL is yet to be drawn, or is refused as it is written. */
  private void requireDistinctKeys(LatestRows rows, Plan wanted, List<Column> columns) {
    List<Integer> ids = table.schema().keyIds();
    List<Expr> key = Expressions.inputs(ids, columns);
    Plan whole = new Plan.Filter(wanted, Exprs.not(Exprs.or(ExprTrees.map(key, Expr.IsNull::new))));
    Rows repeated = rows.first(Validation.repeated(whole, key));
    if (repeated != null) {
      throw Violations.of(session, rows.state())
          .duplicateInOldRows(table, Violations.keyName(rows.state(), table), ids, repeated);
    }
  }

  /** Joins two plans in the columns with which both begin, and which are all that the first has. */
  private static Plan join(Plan.JoinKind kind, Plan some, Plan others, List<Column> columns) {
    List<Expr> alike = new ArrayList<>();
    for (Expr value : ExprTrees.columns(some.types())) {
      Comparison equal =
          columns.get(alike.size()).notNull() ? Comparison.EQUAL : Comparison.NOT_DISTINCT;
      alike.add(Looks.alike(equal, value, ExprTrees.shift(value, columns.size())));
    }
    return new Plan.Join(kind, some, others, Exprs.and(alike));
  }
}
