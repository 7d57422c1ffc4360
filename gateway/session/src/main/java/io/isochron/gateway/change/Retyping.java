package io.isochron.gateway.change;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.Index;
import io.isochron.catalog.state.Reference;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Filling;
import io.isochron.core.schema.KeyCodec;
import io.isochron.core.schema.Schema;
import io.isochron.core.schema.StoredExpression;
import io.isochron.core.schema.Widening;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.Types;
import io.isochron.gateway.constraint.Checks;
import io.isochron.gateway.constraint.Expressions;
import io.isochron.gateway.constraint.LatestRows;
import io.isochron.gateway.constraint.Validation;
import io.isochron.gateway.constraint.Violations;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.bind.StoredExpressions;
import io.isochron.sql.lex.TypeNames;
import io.isochron.sql.lex.UserTypes;
import io.isochron.sql.statement.Alteration;
import io.isochron.sql.statement.ConstraintAlteration;
import io.isochron.sql.statement.DefaultDefinition;
import io.isochron.sql.statement.SequenceClauses;
import io.isochron.sql.statement.Source;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Changes a column's type, or whether it takes NULL. It blocks. */
final class Retyping {
  /**
   * A change of type that is yet to be made.
   *
   * @param value an expression over the table's columns as they are
   * @param inPlace whether the stored bytes already are the new values
   * @param roundsDefault whether the new type cannot hold the constant default exactly
   */
  private record Conversion(
      Retyping of, Column column, Expr value, boolean inPlace, boolean roundsDefault) {}

  private final HeldTable held;
  private final SessionState session;
  private final Column old;

  Retyping(HeldTable held, String column) {
    this.held = held;
    session = held.session();
    old = ConstraintDefinitions.column(held.table(), column);
  }

  void setNotNull(boolean notNull) {
    if (!notNull && held.schema().isKey(old)) {
      throw SqlState.INVALID_TABLE_DEFINITION.error(
          "column \"%s\" is in a primary key".formatted(old.name()));
    } else if (!notNull && isIdentity()) {
      throw SqlState.SYNTAX_ERROR.error(subject() + " is an identity column");
    } else if (notNull && !old.notNull() && hasNull()) {
      throw SqlState.NOT_NULL_VIOLATION.error(subject() + " contains null values");
    }
    redefine(new Column(old.id(), old.name(), old.type(), notNull, old.defaultValue()));
  }

  private boolean hasNull() {
    session.transaction().overlay().requireUnshared(held.table());
    session.transaction().mayTakeLong();
    try (LatestRows latest = new LatestRows(session)) {
      Plan values = LatestRows.scan(held.table(), List.of(old));
      return latest.first(new Plan.Filter(values, new Expr.IsNull(new Expr.Input(0, old.type()))))
          != null;
    }
  }

  /**
   * Makes all the changes of type of one statement, each from the rows as they were before it. The
   * table is rebuilt once, unless all can be made in place.
   */
  static void setTypes(HeldTable held, List<Alteration.SetType> changes) {
    List<Conversion> all = new ArrayList<>();
    int freePlace = held.table().idsUsed();
    for (Alteration.SetType set : changes) {
      if (all.stream().anyMatch(it -> it.column.name().equals(set.column()))) {
        throw SqlState.NOT_SUPPORTED.error(
            "cannot alter type of column \"%s\" twice".formatted(set.column()));
      }
      all.add(new Retyping(held, set.column()).conversion(set, freePlace));
      freePlace = Math.max(freePlace, ColumnIds.nth(all.getLast().column.id()) + 1);
    }

    all.forEach(it -> it.of.retypeIdentity(it.column.type()));
    if (all.stream().allMatch(Conversion::inPlace)) {
      all.forEach(it -> it.of.redefine(it.column));
    } else {
      Schema schema = held.schema();
      Map<Integer, Expr> values = new HashMap<>();
      for (Conversion it : all) {
        schema = schema.withColumnReplaced(it.of.old, it.column);
        Filling was = schema.fillings().get(it.column.id());
        if (was != null) {
          Filling now = Fillings.converted(held.session(), held.schema(), it.of.old, was, it.value);
          schema = schema.withFilling(it.column, now);
        }
        values.put(it.column.id(), it.value);
      }
      Rebuild.run(held, schema, values, false);
    }
    all.stream().filter(Conversion::roundsDefault).forEach(it -> it.of.keepDefault());
    all.forEach(it -> it.of.validate(it.column, it.inPlace));
  }

  private Conversion conversion(Alteration.SetType set, int freePlace) {
    UserTypes types = session.searchPath().types(held.state());
    DataType type = types.resolve(set.type());
    Schema schema = held.schema();
    Expr stored = Expressions.inputs(List.of(old.id()), schema.columns()).getFirst();
    Expr given =
        set.using() == null
            ? stored
            : StoredExpressions.conversion(
                set.using(), held.bareName(), schema, session.settings().zone(), types);
    Expr value =
        assigned(
            given,
            type,
            set.using() == null ? "column \"%s\"" : "result of USING clause for column \"%s\"");
    held.state().views().values().forEach(it -> it.requireFreeToRetype(held.table(), old));
    if (schema.isKey(old)) {
      TypeNames.requireFitForKey(type);
    } else if (schema.newerBy() == old.id()) {
      NewerByOption.requireOrdered(type);
    }
    if (isIdentity() && !Types.isInteger(type.kind())) {
      throw SqlState.INVALID_PARAMETER.error(
          "identity column type must be smallint, integer, or bigint");
    }
    if (!ExprTrees.walk(given).allMatch(it -> it instanceof Expr.Cast || it.equals(stored))) {
      // The old values go, and the new ones may come from what the transaction has read.
      session.definitions().lockToDrop(List.of(held.table()), session.definitions().known());
    }
    Expr constant = convertedDefault(type);
    String byDefault =
        constant == null
            ? null
            : Violations.text(
                constant.type(), Expressions.compute(session, constant, 1), ZoneOffset.UTC);
    boolean isCast = isPlainCast(value, stored);
    // RESTORE casts the old values of a column that has kept its place among the ids.
    int id = ColumnIds.of(isCast ? ColumnIds.nth(old.id()) : freePlace, type.holdsBytes());
    Column column = new Column(id, old.name(), type, old.notNull(), byDefault);
    boolean inPlace =
        isCast
            && Widening.keepsValues(old.type(), type)
            && (!schema.isKey(old) || KeyCodec.width(old.type()) == KeyCodec.width(type));
    return new Conversion(
        this, column, value, inPlace, constant != null && ColumnDefaults.rounds(session, constant));
  }

  private void retypeIdentity(DataType type) {
    if (isIdentity()) {
      ColumnDefaults.alterIdentity(
          held,
          new ConstraintAlteration.AlterIdentity(
              old.name(), null, new SequenceClauses(type, Map.of(), null, null, null)));
    }
  }

  /** Whether a value is only the stored one converted, in a way that no time zone has a part in. */
  private static boolean isPlainCast(Expr value, Expr stored) {
    DataType from = stored.type();
    DataType to = value.type();
    Expr rest = value;
    while (rest instanceof Expr.Cast(Expr operand, DataType step, _)
        && (Widening.keepsValues(to, step)
            || step.equals(to.unlimited())
            || !Types.convertsExplicitly(from, to)
                && Widening.keepsValues(DataType.TEXT, step.scalar()))) {
      rest = operand;
    }
    return rest.equals(stored)
        && (from.scalar().kind() == DataType.Kind.TIMESTAMPTZ)
            == (to.scalar().kind() == DataType.Kind.TIMESTAMPTZ);
  }

  private Expr assigned(Expr value, DataType type, String what) {
    if (!(value instanceof Expr.Untyped) && !Types.convertsOnAssignment(value.type(), type)) {
      throw SqlState.TYPE_MISMATCH
          .error(what.replace("%s", old.name()) + " cannot be cast automatically to type " + type)
          .with(
              IsochronException.Field.HINT,
              "Say how with USING and a cast, and drop any default first.");
    }
    return Exprs.coerce(value, type);
  }

  /** The constant default in another type. A computed one stays as it is written, if it fits. */
  private @Nullable Expr convertedDefault(DataType type) {
    String what = "default for column \"%s\"";
    ComputedDefault computed = held.schema().defaults().get(old.id());
    if (computed != null) {
      var _ =
          StoredExpressions.value(
              computed.expression(), new Column(0, old.name(), type, false, null));
    }
    if (old.defaultValue() == null) {
      return null;
    }
    DataType from = ColumnDefaults.unrounded(old.type());
    Expr constant =
        Expr.Literal.of(from, ChangeLayout.defaultOf(from, old.defaultValue(), ZoneOffset.UTC), 0);
    var _ = Expressions.compute(session, assigned(constant, type, what), 1); // It must fit.
    return assigned(constant, ColumnDefaults.unrounded(type), what);
  }

  /** Sets the default to the number that it was, for a later type that can hold it again. */
  private void keepDefault() {
    String number = "'%s'::%s".formatted(old.defaultValue(), ColumnDefaults.unrounded(old.type()));
    ColumnDefaults.set(held, old.name(), new DefaultDefinition.Expression(new Source(number, 0)));
  }

  /** A wider type changes no equality, but may change what a condition says. */
  private void validate(Column column, boolean onlyConditions) {
    Table table = held.table();
    for (Constraint constraint : table.schema().constraints()) {
      if (!constraint.usedColumns().contains(column.id())) {
        continue;
      }
      if (constraint instanceof Constraint.Check check && !check.validated()) {
        requireReadable(check.condition());
      } else if (constraint instanceof Constraint.ForeignKey key) {
        validate(table, key, onlyConditions);
      } else if (!onlyConditions
          || constraint instanceof Constraint.Check
          || constraint instanceof Constraint.Unique unique && unique.where() != null) {
        Validation.require(session, table.id(), constraint);
      }
    }
    for (Index index : table.indexes()) {
      if (index.where() != null && index.where().columns().containsValue(column.id())) {
        requireReadable(index.where());
      }
    }
    for (Reference reference : Reference.declaredTo(table.id(), held.state().tables().values())) {
      if (reference.key().parentColumns().contains(column.id())) {
        validateChild(reference, onlyConditions, column);
      }
    }
  }

  private void requireReadable(StoredExpression condition) {
    List<Column> read = Expressions.columns(held.schema(), condition.columns().values());
    var _ = StoredExpressions.condition(condition, Expressions.types(read));
  }

  /**
   * A child's trailing blanks or last digits count once its parent is no longer a CHAR or a REAL.
   */
  private void validateChild(Reference reference, boolean inPlace, Column column) {
    if (inPlace
        && !reference.key().notEnforced()
        && (old.type().kind() == DataType.Kind.CHAR && column.type().kind() != DataType.Kind.CHAR
            || old.type().equals(DataType.REAL) && !column.type().equals(DataType.REAL))) {
      Checks.lockChild(session, reference.child().id(), reference.key())
          .ifPresent(it -> validate(it.child(), it.key(), false));
    } else {
      validate(reference.child(), reference.key(), inPlace);
    }
  }

  private void validate(Table child, Constraint.ForeignKey key, boolean onlyTypes) {
    Schema parent = requireNonNull(held.state().tables().get(key.parent())).schema();
    for (int i = 0; i < key.columns().size(); i++) {
      ConstraintDefinitions.requireComparable(
          key.name(),
          child.schema().column(key.columns().get(i)),
          parent.column(key.parentColumns().get(i)));
    }
    if (!onlyTypes && key.validated()) {
      Validation.require(session, child.id(), key);
    }
  }

  private void redefine(Column column) {
    ColumnChange change =
        new ColumnChange.Redefine(
            column.name(), column.type(), column.notNull(), column.defaultValue());
    held.submit(new Command.ChangeColumns(held.table().id(), change, session.user(), null));
  }

  private boolean isIdentity() {
    ComputedDefault computed = held.schema().defaults().get(old.id());
    return computed != null && computed.isIdentity();
  }

  private String subject() {
    return "column \"%s\" of relation \"%s\"".formatted(old.name(), held.bareName());
  }
}
