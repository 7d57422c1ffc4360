package io.isochron.gateway.change;

import io.isochron.catalog.state.Table;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.plan.WindowCall;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Restores old rows that lack a part of today's key. Each takes the key of one of today's rows that
 * has the same identity, or else the key's default.
 */
final class PairedRows {
  private final TableWriter writer;
  private final List<Column> shared;
  private final List<Column> key;
  private final List<Column> newKey;
  private final ChangeLayout ofKeys;
  private final ChangeLayout ofPaired;
  private final ChangeLayout ofMissing;

  PairedRows(TableWriter writer, List<Column> shared) {
    this.writer = writer;
    this.shared = shared;
    key = writer.table().schema().keyColumns();
    newKey = key.stream().filter(it -> !shared.contains(it)).toList();
    ofKeys = writer.layout(key);
    ofPaired = writer.layout(Stream.concat(shared.stream(), newKey.stream()).toList());
    ofMissing = writer.layout(shared);
    writer.expectLookups();
  }

  /**
   * The plan for {@link #write}. For each pair that differs, and each row without a pair, it gives
   * the old row, the new part of today's key, all of that key, and the two rows' numbers.
   *
   * @param wanted the old rows, in the shared columns
   * @param isUnset over today's columns, whether a row has nothing to take back in a newer one
   * @param mayBeOld likewise, whether it may be paired at all
   * @param identity the shared columns in which a pair is alike
   */
  Plan plan(Plan wanted, Expr isUnset, Expr mayBeOld, List<Column> identity) {
    List<Column> all = writer.table().schema().columns();
    Plan left = numbered(wanted, inputs(identity, shared, 0), List.of());
    Plan right = candidates(wanted, mayBeOld, identity);
    int width = left.types().size();
    Expr oldNumber = new Expr.Input(width - 1, DataType.BIGINT);
    Expr newNumber = new Expr.Input(width + all.size(), DataType.BIGINT);
    Expr sameNumber = Exprs.compare(Comparison.NOT_DISTINCT, oldNumber, newNumber);
    Plan pairs = new Plan.Join(Plan.JoinKind.FULL, left, right, alike(identity, sameNumber));
    Expr isRight = Exprs.and(List.of(alike(shared, sameNumber), ExprTrees.shift(isUnset, width)));
    return new Plan.Project(
        new Plan.Filter(pairs, Exprs.not(isRight)),
        Stream.of(
                inputs(shared, shared, 0),
                inputs(newKey, all, width),
                inputs(key, all, width),
                List.of(oldNumber, newNumber))
            .flatMap(List::stream)
            .toList());
  }

  /**
   * Today's rows, and a number that is 0 for those which may not be paired. Of one identity, a row
   * with an old row's values comes first, and then the one that has stood longest.
   */
  private Plan candidates(Plan wanted, Expr mayBeOld, List<Column> identity) {
    Table table = writer.table();
    List<Column> all = table.schema().columns();
    Plan rows =
        new Plan.TableScan(
            TableRef.current(table.id(), table.name(), table.schema()),
            Stream.<ScanColumn>concat(
                    all.stream().map(ScanColumn::of), Stream.of(ScanColumn.Hidden.SYS_FROM))
                .toList());
    List<Expr> order = new ArrayList<>(List.of(ExprTrees.columns(rows.types()).getLast()));
    order.addAll(inputs(key, all, 0));
    if (!identity.equals(shared)) {
      rows = markingWanted(rows, wanted);
      order.addFirst(ExprTrees.columns(rows.types()).getLast());
    }
    List<Expr> groups = new ArrayList<>(inputs(identity, all, 0));
    if (!mayBeOld.equals(Expr.Literal.TRUE)) {
      groups.add(mayBeOld);
    }
    Plan numbered = numbered(rows, groups, order);
    List<Expr> values = new ArrayList<>(inputs(all, all, 0));
    values.add(
        new Expr.Case(
            List.of(mayBeOld),
            List.of(ExprTrees.columns(numbered.types()).getLast()),
            Expr.Literal.of(DataType.BIGINT, 0)));
    return new Plan.Project(numbered, values);
  }

  /** Today's rows with more columns, of which the last is NULL unless an old row is alike. */
  private Plan markingWanted(Plan today, Plan wanted) {
    List<Expr> shown =
        new ArrayList<>(ExprTrees.map(inputs(shared, shared, 0), RebuiltRestore::asShown));
    shown.add(Expr.Literal.TRUE);
    Plan marks = Plan.Aggregate.distinct(new Plan.Project(wanted, shown));
    List<Expr> old = ExprTrees.columns(marks.types());
    List<Expr> now = inputs(shared, writer.table().schema().columns(), 0);
    List<Expr> alike =
        IntStream.range(0, shared.size())
            .mapToObj(
                i ->
                    Exprs.compare(
                        Comparison.NOT_DISTINCT,
                        RebuiltRestore.asShown(now.get(i)),
                        ExprTrees.shift(old.get(i), today.types().size())))
            .toList();
    return new Plan.Join(Plan.JoinKind.LEFT, today, marks, Exprs.and(alike));
  }

  /** Numbers the rows of each identity, of which there may be several. */
  private static Plan numbered(Plan rows, List<Expr> identity, List<Expr> order) {
    return new Plan.Window(
        rows,
        ExprTrees.map(identity, RebuiltRestore::asShown),
        order.stream().map(SortKey::ascending).toList(),
        List.of(
            Functions.window(
                "row_number", List.of(), Expr.Literal.TRUE, WindowCall.Frame.DEFAULT)));
  }

  private Expr alike(List<Column> columns, Expr sameNumber) {
    List<Expr> old = inputs(columns, shared, 0);
    List<Expr> now = inputs(columns, writer.table().schema().columns(), shared.size() + 1);
    List<Expr> conditions = new ArrayList<>(List.of(sameNumber));
    for (int i = 0; i < columns.size(); i++) {
      conditions.add(RebuiltRestore.alike(Comparison.NOT_DISTINCT, old.get(i), now.get(i)));
    }
    return Exprs.and(conditions);
  }

  private static List<Expr> inputs(List<Column> columns, List<Column> among, int first) {
    return columns.stream()
        .<Expr>map(it -> new Expr.Input(first + among.indexOf(it), it.type()))
        .toList();
  }

  void write(Rows rows) {
    Rows gone = having(rows, false, true);
    if (gone.count() > 0) {
      Rows keys = gone.columnRange(shared.size() + newKey.size(), rows.width() - 2);
      writer.vacate(ofKeys.asNewRows(ofKeys.arrange(keys, ColumnIds.DELETE)));
    }
    Rows paired = having(rows, true, true);
    if (paired.count() > 0) {
      writer.add(ofPaired.asNewRows(ofPaired.arrange(paired, ColumnIds.UPSERT)));
    }
    Rows missing = having(rows, true, false);
    if (missing.count() > 0) {
      writer.insertInPlace(ofMissing.asNewRows(ofMissing.arrange(missing, ColumnIds.UPSERT)));
    }
  }

  private static Rows having(Rows rows, boolean old, boolean today) {
    return new Selection(rows.count())
        .keep(
            row ->
                rows.column(rows.width() - 2).isNull(row) != old
                    && rows.column(rows.width() - 1).isNull(row) != today)
        .of(rows);
  }
}
