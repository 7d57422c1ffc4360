package io.isochron.gateway.constraint;

import io.isochron.catalog.state.Table;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.session.SessionState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks a constraint against all the rows of its table. It blocks. */
public final class Validation {
  private final LatestRows latest;
  private final Violations violations;

  Validation(SessionState session, LatestRows latest) {
    this.latest = latest;
    violations = Violations.of(session, latest.state());
    session.transaction().mayTakeLong();
  }

  /** For a constraint that is being added to a table, which the write holds. */
  public static void require(SessionState session, int table, Constraint constraint) {
    try (LatestRows latest = new LatestRows(session)) {
      session.transaction().overlay().requireUnshared(latest.table(table));
      new Validation(session, latest).require(latest.table(table), constraint);
    }
  }

  private void require(Table table, Constraint constraint) {
    List<Column> columns = Expressions.columns(table.schema(), constraint.usedColumns());
    switch (constraint) {
      case Constraint.Check check -> {
        Expr fails = Exprs.not(Expressions.condition(check.condition(), columns));
        if (hasRow(table, columns, fails)) {
          throw violations.checkOfOldRows(table, check);
        }
      }
      case Constraint.Unique unique -> {
        Rows value = duplicate(table, unique);
        if (value != null) {
          throw violations.duplicateInOldRows(table, unique.name(), unique.columns(), value);
        }
      }
      case Constraint.ForeignKey key -> {
        List<Expr> nulls =
            ExprTrees.map(Expressions.inputs(key.columns(), columns), Expr.IsNull::new);
        if (key.matchFull()
            && hasRow(
                table, columns, Exprs.and(List.of(Exprs.or(nulls), Exprs.not(Exprs.and(nulls)))))) {
          throw violations.partlyNull(table, key);
        }
        LatestRows.Values value = orphan(table, key);
        if (value != null) {
          throw violations.orphan(table, key, value);
        }
      }
      case Constraint.PrimaryKey _ -> {} // No engine can hold a key twice.
    }
  }

  private boolean hasRow(Table table, List<Column> columns, Expr condition) {
    Plan rows = new Plan.Filter(LatestRows.scan(table, columns), condition);
    return latest.first(new Plan.Project(rows, List.of(Expr.Literal.TRUE))) != null;
  }

  /** A value that two rows have, if there is any. */
  @Nullable Rows duplicate(Table table, Constraint.Unique unique) {
    List<Column> columns = Expressions.columns(table.schema(), unique.usedColumns());
    List<Expr> values = Expressions.inputs(unique.columns(), columns);
    List<Expr> counts = new ArrayList<>(unique.nullsDistinct() ? present(values) : List.of());
    if (unique.where() != null) {
      counts.add(Expressions.condition(unique.where(), columns));
    }
    return latest.first(
        repeated(new Plan.Filter(LatestRows.scan(table, columns), Exprs.and(counts)), values));
  }

  /** The values that several of a plan's rows have. */
  public static Plan repeated(Plan rows, List<Expr> values) {
    AggregateCall count = Functions.aggregate("count", List.of(), false, Expr.Literal.TRUE);
    return new Plan.Filter(
        new Plan.Aggregate(rows, values, List.of(count)),
        Exprs.compare(
            Comparison.GREATER,
            new Expr.Input(values.size(), DataType.BIGINT),
            Expr.Literal.of(DataType.BIGINT, 1)));
  }

  /** A value that refers to no row, if there is any. */
  LatestRows.@Nullable Values orphan(Table child, Constraint.ForeignKey key) {
    Table parent = latest.table(key.parent());
    Plan children = LatestRows.scan(child, Expressions.columns(child.schema(), key.columns()));
    Plan parents =
        LatestRows.scan(parent, Expressions.columns(parent.schema(), key.parentColumns()));
    List<Expr> values = ExprTrees.columns(children.types());
    List<Expr> held =
        ExprTrees.map(ExprTrees.columns(parents.types()), it -> ExprTrees.shift(it, values.size()));
    Plan referring = new Plan.Filter(children, Exprs.and(present(values)));
    Rows found =
        latest.first(
            new Plan.Join(Plan.JoinKind.ANTI, referring, parents, LatestRows.equal(values, held)));
    return found == null ? null : new LatestRows.Values(children.types(), found);
  }

  private static List<Expr> present(List<Expr> values) {
    return ExprTrees.map(values, it -> Exprs.not(new Expr.IsNull(it)));
  }
}
