package io.isochron.gateway.change;

import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Backfill;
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

  private final LogicalTable whole;

  /** The table is the latest generation of the whole, as its writer has it. */
  RebuiltRestore(SessionState session, Table table, LogicalTable whole, long delta) {
    this.session = session;
    this.table = table;
    this.whole = whole;
    this.delta = delta;
    past = whole.at(delta).orElseThrow();
    Schema then = past.schemaAt(delta);
    then.columns().forEach(this::requireOnlyCast);

    List<Column> read = new ArrayList<>();
    List<Expr> values = new ArrayList<>();
    for (Column column : table.schema().columns()) {
      Column old = counterpart(column, then).orElse(null);
      if (old != null) {
        values.add(inTodaysType(new Expr.Input(read.size(), old.type()), column));
        read.add(old);
        shared.add(column);
      } else if (then.column(column.name()).isPresent()
          && !column.name().equals(Schema.HIDDEN_KEY)) {
        throw Undo.replaced(table, column, delta);
      }
    }
    wanted = new Plan.Project(LatestRows.scan(past.withColumnsUpTo(delta), read), values);
  }

  private void requireOnlyCast(Column old) {
    for (Column heir : whole.heirsOf(past, old.id())) {
      if (ColumnIds.nth(heir.id()) != ColumnIds.nth(old.id())) {
        throw SqlState.NOT_SUPPORTED
            .error(
                "column \"%s\" of \"%s\" has been replaced or converted since delta %d, so no cast gives its values"
                    .formatted(heir.name(), table.name(), delta))
            .with(
                IsochronException.Field.HINT,
                "Write the old rows back with UPSERT INTO ... SELECT ... FOR SYSTEM_TIME AS OF DELTA %d."
                    .formatted(delta));
      }
    }
  }

  private static Optional<Column> counterpart(Column column, Schema schema) {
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
    session.transaction().mayTakeLong();
    Plan today = LatestRows.scan(table, table.schema().columns());
    Expr isUnset = hasNothingNewer(today, writer.layout(shared));
    try (LatestRows rows = new LatestRows(session)) {
      if (shared.containsAll(table.schema().keyColumns())) {
        stageByKey(writer, rows, new Plan.Filter(today, isUnset));
      } else {
        PairedRows pairs = new PairedRows(writer, shared);
        Plan plan = pairs.plan(wanted, isUnset, mayBeOld(writer.layout(shared)), identity());
        rows.run(plan, past, delta).drain(pairs::write);
      }
    }
  }

  private void stageByKey(TableWriter writer, LatestRows rows, Plan withNothingNewer) {
    List<Column> key = table.schema().keyColumns();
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
    Plan gone = except(LatestRows.scan(table, key), new Plan.Project(wanted, keys), key);
    List<Expr> values =
        Expressions.inputs(shared.stream().map(Column::id).toList(), table.schema().columns());
    Plan changed = except(wanted, new Plan.Project(withNothingNewer, values), shared);
    ChangeLayout ofKeys = writer.layout(key);
    ChangeLayout ofRows = writer.layout(shared);
    rows.run(gone, past, delta)
        .drain(it -> writer.add(ofKeys.asNewRows(ofKeys.arrange(it, ColumnIds.DELETE))));
    rows.run(changed, past, delta)
        .drain(it -> writer.add(ofRows.asNewRows(ofRows.arrange(it, ColumnIds.UPSERT))));
  }

  /** What tells an old row among today's: its key of then, or all of it if that key is gone. */
  private List<Column> identity() {
    List<Column> formerKey = formerKey();
    return formerKey.isEmpty()
        ? shared
        : shared.stream().filter(it -> formerKey.contains(it) || table.schema().isKey(it)).toList();
  }

  /** Today's columns that were the key; none if any of them is gone. */
  private List<Column> formerKey() {
    Schema then = past.schemaAt(delta);
    List<Column> kept =
        shared.stream().filter(it -> then.isKey(counterpart(it, then).orElseThrow())).toList();
    return kept.size() < then.keyIds().size() ? List.of() : kept;
  }

  /**
   * Whether one of today's rows may have been an old one. Where a key has been widened by a column
   * with a constant default, such as a tenant, a row with another value there is another row.
   */
  private Expr mayBeOld(ChangeLayout layout) {
    List<Column> key = table.schema().keyColumns();
    List<Column> all = table.schema().columns();
    return formerKey().isEmpty() || !key.containsAll(formerKey())
        ? Expr.Literal.TRUE
        : Exprs.and(
            key.stream()
                .filter(
                    it -> !shared.contains(it) && !ColumnDefaults.wasDrawn(it, whole.generations()))
                .filter(
                    it ->
                        hasConstantDefault(it, layout)
                            || firstValue(it)
                                .filter(first -> !first.equals(new Expr.Literal(it.type(), null)))
                                .isPresent())
                .map(it -> isUnset(new Expr.Input(all.indexOf(it), it.type()), it, layout))
                .toList());
  }

  private static boolean hasConstantDefault(Column column, ChangeLayout layout) {
    return column.defaultValue() != null
        || layout.isComputed(column.id())
            && ColumnDefaults.isConstant(layout.defaultExpression(column));
  }

  /** Whether one of today's rows has no value in a newer column outside the key. */
  private Expr hasNothingNewer(Plan today, ChangeLayout layout) {
    List<Column> all = table.schema().columns();
    List<Expr> inputs = ExprTrees.columns(today.types());
    return Exprs.and(
        all.stream()
            .filter(it -> !shared.contains(it) && !table.schema().isKey(it))
            .filter(it -> !ColumnDefaults.wasDrawn(it, whole.generations()))
            .map(it -> isUnset(inputs.get(all.indexOf(it)), it, layout))
            .toList());
  }

  /** Whether a newer column has its constant default, or what the old rows got as it was added. */
  private Expr isUnset(Expr value, Column column, ChangeLayout layout) {
    List<Expr> unset = new ArrayList<>();
    firstValue(column).ifPresent(unset::add);
    if (hasConstantDefault(column, layout)) {
      unset.add(layout.defaultExpression(column));
    }
    if (unset.isEmpty()) {
      unset.add(new Expr.Literal(column.type(), null));
    }
    return Exprs.or(ExprTrees.map(unset, it -> alike(Comparison.NOT_DISTINCT, value, it)));
  }

  /** What the old rows got as a column was added, if today's type can hold that. */
  private Optional<Expr> firstValue(Column column) {
    for (Table generation : whole.generations()) {
      Column added = counterpart(column, generation.schema()).orElse(null);
      for (Backfill backfill : generation.schemas().getLast().backfills()) {
        if (added != null && backfill.column() == added.id()) {
          return computed(Expr.Literal.of(added.type(), backfill.vector(), 0), column.type());
        }
      }
    }
    return Optional.of(new Expr.Literal(column.type(), null));
  }

  private Optional<Expr> computed(Expr constant, DataType type) {
    try {
      return Optional.of(
          Expr.Literal.of(type, Expressions.compute(session, converted(constant, type), 1), 0));
    } catch (IsochronException e) {
      if (e.state().code().startsWith("22")) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** The rows of one plan that another lacks. */
  private static Plan except(Plan some, Plan others, List<Column> columns) {
    List<Expr> alike = new ArrayList<>();
    for (Expr value : ExprTrees.columns(some.types())) {
      Comparison equal =
          columns.get(alike.size()).notNull() ? Comparison.EQUAL : Comparison.NOT_DISTINCT;
      alike.add(alike(equal, value, ExprTrees.shift(value, columns.size())));
    }
    return new Plan.Join(Plan.JoinKind.ANTI, some, others, Exprs.and(alike));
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
