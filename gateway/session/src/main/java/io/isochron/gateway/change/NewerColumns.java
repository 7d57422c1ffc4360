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
import io.isochron.gateway.change.EarlierRestores.Restore;
import io.isochron.gateway.constraint.Expressions;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.bind.Looks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns outside the key that old rows lack. It says whether one of today's rows is
 * <i>settled</i>: whether it has nothing to take back in them. That is NULL where it depends on a
 * filling that is not known, or on what an earlier restore drew. It blocks.
 */
final class NewerColumns {
  private static final Expr IN_DOUBT = new Expr.Literal(DataType.BOOLEAN, null);

  private static final Expr SINCE = new Expr.Input(0, DataType.BIGINT);

  private final SessionState session;
  private final Table table;
  private final LogicalTable whole;
  private final List<Column> shared;
  private final long delta;
  private final List<Column> compared = new ArrayList<>();
  private final List<Column> unknown = new ArrayList<>();

  /** The columns in which an earlier restore's values cannot be told from others. */
  private final List<Column> blurred = new ArrayList<>();

  /** The columns whose values a rebuild may have carried over from {@link #beforeRebuild}. */
  private final List<Column> carried = new ArrayList<>();

  private @Nullable OldRows beforeRebuild;

  /**
   * Over SYS_FROM and the compared columns. Each takes whether the row is as it was in {@link
   * #beforeRebuild}.
   */
  private final List<UnaryOperator<Expr>> conditions = new ArrayList<>();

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
      Supplier<List<Restore>> restores) {
    this.session = session;
    this.shared = shared;
    this.delta = delta;
    table = writer.table();
    // The writer has a column of its own write as if that had been there at the latest delta.
    CatalogState known = session.definitions().known().state();
    whole = LogicalTable.ofGeneration(known, table.id()).orElseThrow();
    ChangeLayout layout = writer.layout(shared);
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
      // No value shows that it came from a default that is not constant.
      List<Restore> drawing = ColumnDefaults.isConstant(byDefault) ? List.of() : restores.get();
      if (ColumnDefaults.isConstant(byDefault)) {
        reasons.add(Looks.alike(Comparison.NOT_DISTINCT, value, byDefault));
      }
      long added = Fillings.addedAt(whole, column);
      for (Restore restore : drawing) {
        if (restore.delta() >= Math.max(added, table.createdAt())) {
          Expr verdict = verdict(column, restore.wasAlone() && restore.delta() > added);
          reasons.add(Exprs.and(List.of(isFrom(restore.delta()), verdict)));
        }
      }
      if (filling == null) {
        unknown.add(column);
        if (added != through) {
          reasons.add(isFrom(added));
        }
        reasons.addAll(List.of(new Expr.IsNull(value), IN_DOUBT));
      } else if (filling.kind() == Filling.Kind.SAME) {
        reasons.add(Looks.alike(Comparison.NOT_DISTINCT, value, Fillings.value(filling, column)));
      }
      UnaryOperator<Expr> wasCarried = wasCarried(column, drawing);
      conditions.add(
          isAsBefore ->
              Exprs.or(
                  List.of(
                      Exprs.or(reasons),
                      Exprs.and(
                          List.of(isFrom(table.createdAt()), wasCarried.apply(isAsBefore))))));
    }
  }

  /** Whether a row that the latest rebuild wrote has the value that a restore left before that. */
  private UnaryOperator<Expr> wasCarried(Column column, List<Restore> restores) {
    Restore last =
        restores.reversed().stream()
            .filter(it -> it.delta() < table.createdAt())
            .findFirst()
            .orElse(null);
    if (last == null) {
      return _ -> Expr.Literal.FALSE;
    }
    OldRows then = new OldRows(whole, last.delta());
    long added = Fillings.addedAt(whole, column);
    if (added > last.delta() && !whole.wasRebuiltBy(added)) {
      return _ -> Expr.Literal.FALSE;
    } else if (added > last.delta() || !then.generation().history().isReadable(last.delta())) {
      // It may have been converted since, or there is nothing left to compare with.
      Expr verdict = verdict(column, false);
      return _ -> verdict;
    }
    beforeRebuild = then;
    carried.add(column);
    Expr verdict = verdict(column, last.wasAlone() && last.delta() > added);
    return isAsBefore -> Exprs.and(List.of(isAsBefore, verdict));
  }

  private Expr verdict(Column column, boolean isCertain) {
    if (!isCertain && !blurred.contains(column)) {
      blurred.add(column);
    }
    return isCertain ? Expr.Literal.TRUE : IN_DOUBT;
  }

  private Expr isSettled(Expr isAsBefore) {
    return Exprs.and(conditions.stream().map(it -> it.apply(isAsBefore)).toList());
  }

  private static Expr isFrom(long delta) {
    return Exprs.compare(Comparison.EQUAL, SINCE, Expr.Literal.of(DataType.BIGINT, delta));
  }

  boolean mayBeInDoubt() {
    return !unknown.isEmpty() || !blurred.isEmpty();
  }

  /** The ids of the columns that {@link #areSettled} reads. */
  int[] ids() {
    return compared.stream().mapToInt(Column::id).sorted().toArray();
  }

  /** Whether each of some versions, which have SYS_FROM, is settled. No rebuild may lie since. */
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
    return (LongVector)
        Expressions.compute(session, List.of(isSettled(Expr.Literal.FALSE)), types, rows).column(0);
  }

  /**
   * Today's rows in some other columns, which include the shared ones, and last whether each is
   * settled.
   */
  Plan rows(List<Column> others) {
    List<ScanColumn> read = new ArrayList<>(List.of(ScanColumn.Hidden.SYS_FROM));
    Stream.concat(compared.stream(), others.stream()).map(ScanColumn::of).forEach(read::add);
    Plan scan =
        new Plan.TableScan(TableRef.current(table.id(), table.name(), table.schema()), read);
    List<Expr> values =
        new ArrayList<>(ExprTrees.columns(scan.types()).subList(1 + compared.size(), read.size()));
    if (beforeRebuild == null) {
      values.add(isSettled(Expr.Literal.FALSE));
      return new Plan.Project(scan, values);
    }
    List<Column> alike = Stream.concat(shared.stream(), carried.stream()).toList();
    Plan before = beforeRebuild.in(alike);
    List<Expr> shown =
        new ArrayList<>(ExprTrees.map(ExprTrees.columns(before.types()), Looks::asShown));
    shown.add(Expr.Literal.TRUE);
    Plan marks = Plan.Aggregate.distinct(new Plan.Project(before, shown));
    List<Expr> marked =
        ExprTrees.map(ExprTrees.columns(marks.types()), it -> ExprTrees.shift(it, read.size()));
    List<Expr> same = new ArrayList<>();
    for (Column column : alike) {
      Expr now = new Expr.Input(read.indexOf(ScanColumn.of(column)), column.type());
      same.add(Looks.alike(Comparison.NOT_DISTINCT, now, marked.get(same.size())));
    }
    values.add(isSettled(Exprs.not(new Expr.IsNull(marked.getLast()))));
    return new Plan.Project(
        new Plan.Join(Plan.JoinKind.LEFT, scan, marks, Exprs.and(same)), values);
  }

  /** For a row that is in doubt, and otherwise as it was. */
  IsochronException inDoubt() {
    String doubt =
        unknown.isEmpty()
            ? "from an earlier restore to delta %d or from a later change".formatted(delta)
            : "as the column was added or from a later change, since that was not recorded before format 5";
    return SqlState.NOT_SUPPORTED
        .error(
            "cannot tell whether rows of \"%s\" got their values in %s %s"
                .formatted(
                    table.name(),
                    (unknown.isEmpty() ? blurred : unknown)
                        .stream()
                            .map(it -> '"' + it.name() + '"')
                            .collect(Collectors.joining(" or ")),
                    doubt))
        .with(IsochronException.Field.HINT, Undo.byHand(delta));
  }
}
