package io.isochron.core.schema;

import io.isochron.core.bytes.Since;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A named rule for a table's rows. Gateways enforce it; engines know nothing of it. */
public sealed interface Constraint {
  /** Without a schema. */
  String name();

  /** The ids of the table's columns that it is on. */
  List<Integer> columns();

  /** The same rule under a name, and with other ids for the table's own columns. */
  Constraint with(String newName, IntUnaryOperator ids);

  default Timing timing() {
    return Timing.NOT_DEFERRABLE;
  }

  /** Whether it only documents the rows: it is never checked or acted on, nor validated. */
  default boolean notEnforced() {
    return false;
  }

  /** A check's, or a partial index's. */
  default @Nullable StoredExpression condition() {
    return null;
  }

  /** The same rule with any {@link #condition} replaced. */
  default Constraint withCondition(UnaryOperator<StoredExpression> change) {
    return this;
  }

  /** The ids of the columns without which it cannot stay. */
  default List<Integer> usedColumns() {
    return columns();
  }

  /** When a constraint is checked, unless {@code SET CONSTRAINTS} says otherwise. */
  enum Timing {
    NOT_DEFERRABLE,
    INITIALLY_IMMEDIATE,
    INITIALLY_DEFERRED
  }

  /** What becomes of the rows that refer to a row which is deleted, or whose values change. */
  enum Action {
    NO_ACTION,
    RESTRICT,
    CASCADE,
    SET_NULL,
    SET_DEFAULT
  }

  /** The key by which the engines store rows. */
  record PrimaryKey(String name, List<Integer> columns) implements Constraint {
    @Override
    public PrimaryKey with(String newName, IntUnaryOperator ids) {
      return new PrimaryKey(newName, map(columns, ids));
    }
  }

  /**
   * A condition that no row may make false.
   *
   * @param validated false if it was added NOT VALID, so that older rows may
   */
  record Check(
      String name, StoredExpression condition, boolean validated, @Since(5) boolean notEnforced)
      implements Constraint {
    @Override
    public List<Integer> columns() {
      return condition.columns().values().stream().sorted().toList();
    }

    @Override
    public Check with(String newName, IntUnaryOperator ids) {
      return new Check(newName, condition.renumbered(ids), validated, notEnforced);
    }

    @Override
    public Check withCondition(UnaryOperator<StoredExpression> change) {
      return new Check(name, change.apply(condition), validated, notEnforced);
    }
  }

  /**
   * Columns in which no two rows are equal. The table has an index of the same name.
   *
   * @param where the rows that count, or null if all do
   * @param isIndex whether {@code CREATE UNIQUE INDEX} made it, so that SQL calls it no constraint
   */
  record Unique(
      String name,
      List<Integer> columns,
      @Nullable StoredExpression where,
      boolean nullsDistinct,
      boolean isIndex,
      Timing timing)
      implements Constraint {
    @Override
    public List<Integer> usedColumns() {
      return where == null
          ? columns
          : Stream.concat(columns.stream(), where.columns().values().stream()).distinct().toList();
    }

    @Override
    public Unique with(String newName, IntUnaryOperator ids) {
      StoredExpression moved = where == null ? null : where.renumbered(ids);
      return new Unique(newName, map(columns, ids), moved, nullsDistinct, isIndex, timing);
    }

    @Override
    public @Nullable StoredExpression condition() {
      return where;
    }

    @Override
    public Unique withCondition(UnaryOperator<StoredExpression> change) {
      return where == null
          ? this
          : new Unique(name, columns, change.apply(where), nullsDistinct, isIndex, timing);
    }
  }

  /**
   * Columns whose values, unless one is NULL, are those of some row of the parent table.
   *
   * @param matchFull whether the values must be all NULL if one is
   * @param validated as in a {@link Check}
   */
  record ForeignKey(
      String name,
      List<Integer> columns,
      int parent,
      List<Integer> parentColumns,
      boolean matchFull,
      Action onDelete,
      Action onUpdate,
      Timing timing,
      boolean validated,
      @Since(5) boolean notEnforced)
      implements Constraint {
    @Override
    public ForeignKey with(String newName, IntUnaryOperator ids) {
      return new ForeignKey(
          newName,
          map(columns, ids),
          parent,
          parentColumns,
          matchFull,
          onDelete,
          onUpdate,
          timing,
          validated,
          notEnforced);
    }

    /** The same rule, after its parent or that table's columns have got other ids. */
    public ForeignKey withParent(int table, IntUnaryOperator ids) {
      return new ForeignKey(
          name,
          columns,
          table,
          map(parentColumns, ids),
          matchFull,
          onDelete,
          onUpdate,
          timing,
          validated,
          notEnforced);
    }

    public ForeignKey asValidated() {
      return new ForeignKey(
          name,
          columns,
          parent,
          parentColumns,
          matchFull,
          onDelete,
          onUpdate,
          timing,
          true,
          notEnforced);
    }

    /** The same rule, either enforced and validated, or neither. */
    public ForeignKey withEnforcement(boolean enforced) {
      return new ForeignKey(
          name,
          columns,
          parent,
          parentColumns,
          matchFull,
          onDelete,
          onUpdate,
          timing,
          enforced,
          !enforced);
    }
  }

  private static List<Integer> map(List<Integer> columns, IntUnaryOperator ids) {
    return columns.stream().map(ids::applyAsInt).toList();
  }
}
