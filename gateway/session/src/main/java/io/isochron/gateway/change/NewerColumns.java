package io.isochron.gateway.change;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Filling;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.constraint.Expressions;
import io.isochron.gateway.session.SessionState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The columns outside the key that old rows lack. It says whether one of today's rows is
 * <i>settled</i>: whether it has nothing to take back in them. That is NULL where it depends on a
 * filling that is not known. It blocks.
 */
final class NewerColumns {
  private static final Expr IN_DOUBT = new Expr.Literal(DataType.BOOLEAN, null);

  private final SessionState session;
  private final Table table;
  private final long delta;
  private final List<Column> compared = new ArrayList<>();
  private final List<Column> unknown = new ArrayList<>();

  /** Over SYS_FROM and the compared columns. */
  private final Expr isSettled;

  /**
   * For undoing the deltas after {@code delta} and up to {@code through}.
   *
   * @param restores gives the deltas that have done so before
   */
  NewerColumns(
      SessionState session,
      TableWriter writer,
      List<Column> shared,
      long delta,
      long through,
      Supplier<List<Long>> restores) {
    this.session = session;
    this.delta = delta;
    table = writer.table();
    // The writer has a column of its own write as if that had been there at the latest delta.
    CatalogState known = session.definitions().known().state();
    LogicalTable whole = LogicalTable.ofGeneration(known, table.id()).orElseThrow();
    ChangeLayout layout = writer.layout(shared);
    Expr since = new Expr.Input(0, DataType.BIGINT);
    List<Expr> conditions = new ArrayList<>();
    for (Column column : table.schema().columns()) {
      if (shared.contains(column) || table.schema().isKey(column)) {
        continue;
      }
      Filling filling = Fillings.find(session, whole, column).orElse(null);
      if (Filling.DRAWN.equals(filling)) {
        continue;
      }
      compared.add(column);
      Expr value = new Expr.Input(compared.size(), column.type());
      List<Expr> reasons = new ArrayList<>(List.of(Expr.Literal.FALSE));
      Expr byDefault = layout.defaultExpression(column);
      if (ColumnDefaults.isConstant(byDefault)) {
        reasons.add(OldRows.alike(Comparison.NOT_DISTINCT, value, byDefault));
      } else if (!restores.get().isEmpty()) {
        // No value shows that it came from such a default.
        reasons.add(Exprs.in(since, restores.get().stream().map(NewerColumns::number).toList()));
      }
      if (filling == null) {
        unknown.add(column);
        long added = Fillings.addedAt(whole, column);
        if (added != through) {
          reasons.add(Exprs.compare(Comparison.EQUAL, since, number(added)));
        }
        reasons.addAll(List.of(new Expr.IsNull(value), IN_DOUBT));
      } else if (filling.kind() == Filling.Kind.SAME) {
        reasons.add(OldRows.alike(Comparison.NOT_DISTINCT, value, Fillings.value(filling, column)));
      }
      conditions.add(Exprs.or(reasons));
    }
    isSettled = Exprs.and(conditions);
  }

  private static Expr number(long delta) {
    return Expr.Literal.of(DataType.BIGINT, delta);
  }

  boolean mayBeInDoubt() {
    return !unknown.isEmpty();
  }

  /** The ids of the columns that {@link #areSettled} reads. */
  int[] ids() {
    return compared.stream().mapToInt(Column::id).sorted().toArray();
  }

  /** Whether each of some versions, which have SYS_FROM, is settled. */
  LongVector areSettled(Batch versions) {
    if (compared.isEmpty()) {
      return LongVector.filled(1, versions.rows());
    }
    Vector[] read =
        Stream.concat(Stream.of(ColumnIds.SYS_FROM), compared.stream().map(Column::id))
            .map(versions::column)
            .toArray(Vector[]::new);
    List<DataType> types =
        Stream.concat(Stream.of(DataType.BIGINT), compared.stream().map(Column::type)).toList();
    Rows rows = new Rows(versions.rows(), read);
    return (LongVector) Expressions.compute(session, List.of(isSettled), types, rows).column(0);
  }

  /** Today's rows in some other columns, and last whether each is settled. */
  Plan rows(List<Column> others) {
    List<ScanColumn> read = new ArrayList<>(List.of(ScanColumn.Hidden.SYS_FROM));
    Stream.concat(compared.stream(), others.stream()).map(ScanColumn::of).forEach(read::add);
    Plan scan =
        new Plan.TableScan(TableRef.current(table.id(), table.name(), table.schema()), read);
    List<Expr> values =
        new ArrayList<>(ExprTrees.columns(scan.types()).subList(1 + compared.size(), read.size()));
    values.add(isSettled);
    return new Plan.Project(scan, values);
  }

  /** For a row that is in doubt, and otherwise as it was. */
  IsochronException inDoubt() {
    return SqlState.NOT_SUPPORTED
        .error(
            "cannot tell whether rows of \"%s\" got their values in %s as the column was added or from a later change, since that was not recorded before format 5"
                .formatted(
                    table.name(),
                    unknown.stream()
                        .map(it -> '"' + it.name() + '"')
                        .collect(Collectors.joining(" or "))))
        .with(IsochronException.Field.HINT, Undo.byHand(delta));
  }
}
