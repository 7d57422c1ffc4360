package io.isochron.executor.scan;

import io.isochron.core.batch.Vector;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.rows.KeyBits;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.executor.value.ValueOrder;
import java.util.ArrayList;
import java.util.List;

/** The values of a join's key on its small side, as conditions for a scan of the other side. */
public final class WantedKeys {
  /** A list is exact, but each node must read it value by value. */
  private static final int MOST_LISTED = 256;

  private static final int MOST_OF_A_KEY_PART = 2048;
  private static final int MOST_LOOKED_UP = 20_000;

  private final DataType type;

  /** May have repeats, which would cost more to find than to put into a filter again. */
  private final Vector values;

  private final int leastDistinct;

  /** Takes the first column of these rows, less NULLs. */
  public WantedKeys(DataType type, RowCursor rows) {
    this.type = type;
    values = type.newVector(0);
    rows.drain(
        batch -> {
          Vector column = batch.column(0);
          Vector present = new Selection(batch.count()).keep(row -> !column.isNull(row)).of(column);
          values.appendRange(present, 0, present.size());
        });
    leastDistinct = KeyBits.leastDistinct(values);
  }

  /** A condition on a scan's column that at least every wanted value meets. */
  Expr condition(Expr key, Plan.TableScan scan, int column) {
    List<Column> primary = scan.table().schema().keyColumns();
    boolean inKey =
        primary.stream().map(ScanColumn::of).anyMatch(scan.columns().get(column)::equals);
    int most = !inKey ? MOST_LISTED : primary.size() == 1 ? MOST_LOOKED_UP : MOST_OF_A_KEY_PART;
    if (leastDistinct <= most) {
      List<Expr> listed = distinctLiterals();
      if (listed.size() <= most) {
        return new Expr.In(key, listed);
      }
    }
    if (!ValueOrder.sortsAsStored(type)) {
      return Expr.Literal.TRUE;
    }
    return Exprs.and(
        List.of(
            new Expr.Compare(Comparison.GREATER_OR_EQUAL, key, literal(Ranges.extreme(values, -1))),
            new Expr.Compare(Comparison.LESS_OR_EQUAL, key, literal(Ranges.extreme(values, 1))),
            new Expr.MayBeIn(key, KeyBits.of(values, leastDistinct))));
  }

  private List<Expr> distinctLiterals() {
    List<Expr> literals = new ArrayList<>();
    KeyTable seen = new KeyTable(List.of(type));
    RowCursor.of(new Rows(values.size(), values))
        .drain(
            batch -> {
              Selection firsts = seen.addNew(batch);
              for (int i = 0; i < firsts.size(); i++) {
                literals.add(Expr.Literal.of(type, batch.column(0), firsts.get(i)));
              }
            });
    return literals;
  }

  private Expr literal(int row) {
    return Expr.Literal.of(type, values, row);
  }
}
