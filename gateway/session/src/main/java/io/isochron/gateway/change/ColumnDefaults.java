package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.StoredExpression;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Types;
import io.isochron.gateway.constraint.Expressions;
import io.isochron.gateway.constraint.LatestRows;
import io.isochron.gateway.constraint.Violations;
import io.isochron.gateway.read.ViewStrings;
import io.isochron.gateway.read.VolatileCalls;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.bind.StoredExpressions;
import io.isochron.sql.lex.RelationStrings;
import io.isochron.sql.statement.ColumnDefinition;
import io.isochron.sql.statement.ConstraintAlteration;
import io.isochron.sql.statement.DefaultDefinition;
import io.isochron.sql.statement.SequenceClauses;
import io.isochron.sql.statement.Source;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Defines the defaults of columns: constants, expressions, serials and identities. It blocks. */
final class ColumnDefaults {
  private ColumnDefaults() {}

  /**
   * Checks a default that needs no sequence of its own. One that always has the same value becomes
   * a constant, in a form that means the same in every time zone, unless that would lose digits.
   */
  static ConstraintChange.SetDefault define(
      SessionState session, CatalogState state, Column column, DefaultDefinition given) {
    if (!(given instanceof DefaultDefinition.Expression(Source source))) {
      return new ConstraintChange.SetDefault(column.name(), null, null);
    }
    StoredExpression stored =
        StoredExpressions.defineDefault(
            source,
            column,
            session.settings().zone(),
            name -> VolatileCalls.sequenceNamed(session, state, name).id(),
            name -> ViewStrings.namesSequence(name, state, session.searchPath()),
            session.searchPath().types(state));
    Expr value = StoredExpressions.value(stored, column);
    if (isConstant(value)) {
      var _ = Expressions.compute(session, value, 1); // It must fit the column.
    }
    DataType kept = unrounded(column.type());
    Expr exact =
        kept.equals(column.type())
            ? value
            : StoredExpressions.value(stored, new Column(0, column.name(), kept, false, null));
    if (!isConstant(value) || rounds(session, exact)) {
      return new ConstraintChange.SetDefault(
          column.name(),
          null,
          new ComputedDefault(
              NamingStrings.qualified(session, state, stored), ComputedDefault.Identity.NONE));
    }
    String constant = Violations.text(kept, Expressions.compute(session, exact, 1), ZoneOffset.UTC);
    return new ConstraintChange.SetDefault(column.name(), constant, null);
  }

  /** The same for a column that is yet to be made. */
  static ConstraintChange.SetDefault define(
      SessionState session, CatalogState state, ColumnDefinition given) {
    return define(
        session,
        state,
        new Column(0, given.name(), given.type(), given.notNull(), null),
        given.byDefault());
  }

  /**
   * The type in which a column's constant default is kept. Its decimals are rounded and its blanks
   * cut at each use, as in PostgreSQL, so that they come back if the column gets more room.
   */
  static DataType unrounded(DataType type) {
    return switch (type.scalar().kind()) {
      case TIME, TIMESTAMP, TIMESTAMPTZ, DECIMAL, VARCHAR -> type.unlimited();
      default -> type;
    };
  }

  /** Whether a default always has the same value. */
  static boolean isConstant(Expr value) {
    return ExprTrees.walk(value).noneMatch(Expr.SessionCall.class::isInstance);
  }

  /** Whether a constant loses something by its assignment, as 0.1 for a REAL. */
  static boolean rounds(SessionState session, Expr assigned) {
    if (!(assigned instanceof Expr.Cast(Expr written, DataType type, boolean explicit))
        || explicit) {
      return false;
    }
    if (!isNumber(written.type()) || !isNumber(type)) {
      return isPartOf(type.scalar().kind(), written.type().scalar().kind());
    }
    Expr differs = Exprs.compare(Comparison.DISTINCT, written, assigned);
    return ((LongVector) Expressions.compute(session, differs, 1)).get(0) != 0;
  }

  private static boolean isPartOf(DataType.Kind part, DataType.Kind whole) {
    return (part == DataType.Kind.DATE || part == DataType.Kind.TIME)
        && (whole == DataType.Kind.TIMESTAMP || whole == DataType.Kind.INTERVAL);
  }

  private static boolean isNumber(DataType type) {
    return Types.convertsImplicitly(type.scalar().kind(), DataType.Kind.DOUBLE);
  }

  /**
   * Gives a column that has just been made its default, unless that is a constant, which it has.
   */
  static void complete(
      HeldTable held, String name, DefaultDefinition given, ConstraintChange.SetDefault defined) {
    if (given instanceof DefaultDefinition.Numbered) {
      set(held, name, given);
    } else if (given instanceof DefaultDefinition.Expression(Source source)
        && defined.computed() != null
        && RelationStrings.mayBeIn(source.text())) {
      set(held, name, given); // It may name its own table, or the sequence of another column.
    } else if (defined.computed() != null) {
      held.change(defined);
    }
  }

  static void set(HeldTable held, String name, DefaultDefinition given) {
    Column column = ConstraintDefinitions.column(held.table(), name);
    ComputedDefault old = held.schema().defaults().get(column.id());
    String subject = subject(held, name);
    if (!(given instanceof DefaultDefinition.Numbered numbered)) {
      if (old != null && old.isIdentity()) {
        throw SqlState.SYNTAX_ERROR.error(subject + " is an identity column");
      }
      ConstraintChange.SetDefault defined = define(held.session(), held.state(), column, given);
      if (given instanceof DefaultDefinition.Expression(Source source)) {
        ViewStrings.requireNamed(
            source.text(), ViewStrings.Holder.DEFAULT, held.state(), held.session());
      }
      held.change(defined);
    } else if (!column.notNull()) {
      throw SqlState.UNAVAILABLE.error(
          subject + " must be declared NOT NULL before identity can be added");
    } else if (old != null || column.defaultValue() != null) {
      throw SqlState.UNAVAILABLE.error(
          subject
              + (old != null && old.isIdentity()
                  ? " is already an identity column"
                  : " already has a default value"));
    } else {
      held.change(
          new ConstraintChange.SetDefault(
              name, null, SequenceDefinitions.createFor(held, column, numbered)));
    }
  }

  static void alterIdentity(HeldTable held, ConstraintAlteration.AlterIdentity alter) {
    ComputedDefault old =
        identity(held, alter.column()).orElseThrow(() -> noIdentity(held, alter.column()));
    if (!alter.sequence().equals(SequenceClauses.NONE)) {
      SequenceDefinitions.alter(
          held.session(), held.state(), sequence(held, old), alter.sequence());
    }
    if (alter.identity() != null) {
      held.change(
          new ConstraintChange.SetDefault(
              alter.column(), null, new ComputedDefault(old.expression(), alter.identity())));
    }
  }

  static void dropIdentity(HeldTable held, String column, boolean ifExists) {
    Optional<ComputedDefault> old = identity(held, column);
    if (old.isPresent()) {
      held.change(new ConstraintChange.SetDefault(column, null, null));
      held.submit(new Command.DropSequences(List.of(sequence(held, old.get()).name()), false));
    } else if (!ifExists) {
      throw noIdentity(held, column);
    }
  }

  /** The value that all the old rows get in a new column; null if each gets its own. */
  static @Nullable Vector sharedValue(
      SessionState session, ColumnDefinition given, ConstraintChange.SetDefault defined) {
    if (given.byDefault() instanceof DefaultDefinition.Numbered) {
      return null;
    } else if (defined.computed() == null) {
      return ChangeLayout.defaultOf(given.type(), defined.constant(), ZoneOffset.UTC);
    }
    Expr value =
        StoredExpressions.value(
            defined.computed().expression(),
            new Column(0, given.name(), given.type(), false, null));
    return VolatileFunction.isCalledBy(value) ? null : Expressions.compute(session, value, 1);
  }

  /**
   * Gives every row the defaults of columns that have just been added, where each gets other
   * values.
   */
  static void fill(HeldTable held, List<Column> added) {
    Table table = held.table();
    List<Column> columns = table.schema().columns();
    List<Column> others = columns.stream().filter(it -> !added.contains(it)).toList();
    held.session().transaction().overlay().requireUnshared(table);
    TableWriter writer = new TableWriter(held.session(), table);
    try (LatestRows latest = new LatestRows(held.session())) {
      writer.skipConstraints(); // None is on the new columns yet.
      ChangeLayout layout = writer.layout(others);
      latest
          .run(LatestRows.scan(table, others))
          .drain(rows -> writer.add(layout.asNewRows(layout.arrange(rows, ColumnIds.UPSERT))));
      var _ = writer.finish();
    } finally {
      writer.fail();
    }
  }

  private static Optional<ComputedDefault> identity(HeldTable held, String column) {
    return Optional.ofNullable(held.schema().defaults().get(held.table().column(column).id()))
        .filter(ComputedDefault::isIdentity);
  }

  private static Sequence sequence(HeldTable held, ComputedDefault identity) {
    return held.state()
        .sequences()
        .find(identity.expression().sequences().values().iterator().next())
        .orElseThrow();
  }

  private static IsochronException noIdentity(HeldTable held, String column) {
    return SqlState.UNAVAILABLE.error(subject(held, column) + " is not an identity column");
  }

  private static String subject(HeldTable held, String column) {
    return "column \"%s\" of relation \"%s\"".formatted(column, held.bareName());
  }
}
