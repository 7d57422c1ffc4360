package io.isochron.gateway.change;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.coordinator.write.ChangeStream;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.constraint.Checks;
import io.isochron.gateway.constraint.Expressions;
import io.isochron.gateway.constraint.LatestRows;
import io.isochron.gateway.constraint.Validation;
import io.isochron.gateway.constraint.Violations;
import io.isochron.gateway.read.HiddenKeys;
import io.isochron.gateway.read.ViewContents;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.VolatileFunction;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Gives a table another key, or other values, by copying its rows into a table that succeeds it
 * within the same write. It blocks.
 */
final class Rebuild {
  private Rebuild() {}

  static void addKey(HeldTable held, Constraint.PrimaryKey key) {
    Schema old = held.schema();
    List<Column> columns =
        old.visibleColumns().stream()
            .map(
                it ->
                    new Column(
                        it.id(),
                        it.name(),
                        it.type(),
                        it.notNull() || key.columns().contains(it.id()),
                        it.defaultValue()))
            .toList();
    List<Constraint> constraints =
        Stream.concat(old.constraints().stream(), Stream.of(key)).toList();
    run(
        held,
        new Schema(
                columns,
                key.columns(),
                0,
                old.defaults(),
                constraints,
                old.shards(),
                old.fillings(),
                key.columns().contains(old.newerBy()) ? 0 : old.newerBy())
            .withColumns(columns),
        Map.of(),
        false);
    for (View view : held.state().views().values()) {
      if (view.tables().containsValue(held.table().id())
          && ViewContents.lacksColumn(view, held.session(), held.state())) {
        throw SqlState.DEPENDED_ON.error(
            "cannot replace the hidden key %s of table \"%s\" because view \"%s\" depends on it; drop that view first"
                .formatted(Schema.HIDDEN_KEY, held.table().name(), view.name()));
      }
    }
  }

  static void dropKey(HeldTable held, boolean cascade) {
    Table table = held.table();
    run(held, HiddenKeys.of(table.schema(), table.idsUsed()), Map.of(), cascade);
    int id = held.table().id();
    List<String> broken =
        held.state().views().values().stream()
            .filter(
                it ->
                    it.tables().containsValue(id)
                        && ViewContents.lacksKey(it, held.session(), held.state()))
            .map(View::name)
            .toList();
    if (!broken.isEmpty() && cascade) {
      held.submit(new Command.DropViews(broken, true));
    } else if (!broken.isEmpty()) {
      throw SqlState.DEPENDED_ON.error(
          "cannot drop the primary key of table \"%s\" because view \"%s\" groups by it; use CASCADE to drop that too"
              .formatted(table.name(), broken.getFirst()));
    }
  }

  /**
   * Rebuilds a table under a schema in which its columns keep their ids. Only the key and NOT NULL
   * are checked, so the caller validates the constraints of any column that it gives other values.
   *
   * @param values for some ids of the new schema, an expression over all the old columns
   */
  static void run(HeldTable held, Schema schema, Map<Integer, Expr> values, boolean cascade) {
    SessionState session = held.session();
    Table old = held.table();
    if (session.transaction().checks().concern(old.id())) {
      Checks.runAll(session);
    }
    session.transaction().overlay().requireUnshared(old);
    session.transaction().mayTakeLong();
    List<Column> columns = old.schema().hasHiddenKey() ? schema.columns() : schema.visibleColumns();
    List<Column> source = old.schema().columns();
    List<Expr> copied =
        columns.stream()
            .map(
                it ->
                    values.containsKey(it.id())
                        ? requireNonNull(values.get(it.id()))
                        : Expressions.inputs(List.of(it.id()), source).getFirst())
            .toList();
    try (LatestRows before = new LatestRows(session)) {
      held.submit(new Command.RebuildTable(old.id(), schema, cascade));
      TemporaryTables.noteRebuilt(session, old);
      List<Expr> key =
          schema.hasHiddenKey()
              ? List.of()
              : schema.keyColumns().stream().map(it -> copied.get(columns.indexOf(it))).toList();
      boolean isVolatile = key.stream().anyMatch(VolatileFunction::isCalledBy);
      if (!key.isEmpty() && !isVolatile) {
        requireKey(held, before, old, key);
      }
      TableWriter writer = TableWriter.ofRebuild(session, held.table());
      try {
        writer.skipConstraints();
        ChangeLayout layout = writer.layout(columns);
        before
            .run(select(old, copied))
            .drain(rows -> writer.add(layout.arrange(rows, ColumnIds.UPSERT)));
        var _ = writer.finish();
      } finally {
        writer.fail();
      }
      if (isVolatile) {
        requireRows(held, writer.rows());
      }
      if (session.cluster().catalog().state().tables().containsKey(old.id())) {
        empty(session, before, old);
      }
    }
  }

  /**
   * Ends the old table's rows. They would else stay current, and never be archived or truncated.
   */
  private static void empty(SessionState session, LatestRows before, Table old) {
    List<Column> key = old.schema().keyColumns();
    ChangeLayout layout = new ChangeLayout(old, key);
    ChangeStream stream = session.transaction().unseenStream(old.id());
    try {
      before
          .run(LatestRows.scan(old, key))
          .drain(rows -> stream.add(old, layout.arrange(rows, ColumnIds.DELETE)));
      stream.finish();
    } finally {
      stream.fail();
    }
  }

  /** Expressions over all of a table's columns, as a plan that reads only those that they need. */
  private static Plan select(Table table, List<Expr> values) {
    List<Integer> read =
        values.stream().flatMap(it -> ExprTrees.inputs(it).stream().boxed()).distinct().toList();
    return new Plan.Project(
        LatestRows.scan(table, read.stream().map(table.schema().columns()::get).toList()),
        ExprTrees.map(
            values,
            it ->
                ExprTrees.mapInputs(
                    it, input -> new Expr.Input(read.indexOf(input.index()), input.type()))));
  }

  /** Keys that cannot be computed twice are checked afterwards: a repeated one has cost a row. */
  private static void requireRows(HeldTable held, long copied) {
    Table table = held.table();
    LongAdder kept = new LongAdder();
    try (LatestRows after = new LatestRows(held.session())) {
      after
          .run(LatestRows.scan(table, table.schema().keyColumns()))
          .drain(it -> kept.add(it.count()));
    }
    if (kept.sum() != copied) {
      throw Violations.of(held.session(), held.state())
          .duplicateInOldRows(table, Violations.keyName(held.state(), table));
    }
  }

  private static void requireKey(HeldTable held, LatestRows before, Table old, List<Expr> key) {
    Table table = held.table();
    Plan keys = select(old, key);
    List<Expr> parts = ExprTrees.columns(keys.types());
    // A NULL is refused as it is copied.
    Plan whole = new Plan.Filter(keys, Exprs.not(Exprs.or(ExprTrees.map(parts, Expr.IsNull::new))));
    Rows value = before.first(Validation.repeated(whole, parts));
    if (value != null) {
      throw Violations.of(held.session(), held.state())
          .duplicateInOldRows(
              table, Violations.keyName(held.state(), table), table.schema().keyIds(), value);
    }
  }
}
