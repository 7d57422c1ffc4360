package io.isochron.gateway.constraint;

import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.session.SessionState;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * For one statement's ON CONFLICT, finds the rows that have the values of proposed ones in a unique
 * constraint. One thread at a time; it blocks.
 */
public final class UniqueConflicts {
  /** In place of a number, for a row to which the constraint does not apply. */
  public static final int EXEMPT = -1;

  /**
   * What some proposed rows meet.
   *
   * @param numbers for each, the number by which the statement knows its value
   * @param present for each, all the columns of the row that had that value before, or else NULLs
   * @param keyPart one of those columns, which no row has a NULL in
   */
  public record Found(int[] numbers, Rows present, int keyPart) {
    public boolean isPresent(int row) {
      return !present.column(keyPart).isNull(row);
    }
  }

  private final LatestRows latest;
  private final Table table;
  private final UniqueValues values;

  /** The statement must not have staged a row yet. */
  public UniqueConflicts(
      SessionState session, LatestRows latest, int table, Constraint.Unique unique) {

    this.latest = latest;
    this.table = latest.table(table);

    values = new UniqueValues(session, this.table.schema(), unique);
    var _ = latest.staged(this.table);
  }

  /** Those of the constraint's columns. */
  public List<DataType> types() {
    return values.types();
  }

  /** Takes whole rows. */
  public Found find(Rows proposed, Function<Rows, int[]> numbering) {
    List<Column> all = table.schema().columns();
    int[] read = values.read().stream().mapToInt(all::indexOf).toArray();
    Selection counted = values.counted(proposed.pick(read));
    Rows offered = counted.of(values.all(proposed.pick(read)));
    if (Expressions.withoutNulls(offered).size() < offered.count()) {
      throw SqlState.NOT_SUPPORTED.error(
          "ON CONFLICT of a NULL under NULLS NOT DISTINCT is not supported");
    }
    Rows held = holding(offered);
    held = values.counted(held.pick(read)).of(held);
    KeyTable places = new KeyTable(values.types());
    var _ = places.add(values.all(held.pick(read)));
    int[] found = places.find(offered);
    int[] given = numbering.apply(offered);
    int[] numbers = new int[proposed.count()];
    int[] rows = new int[proposed.count()];
    Arrays.fill(numbers, EXEMPT);
    Arrays.fill(rows, held.count());
    for (int at = 0; at < counted.size(); at++) {
      numbers[counted.get(at)] = given[at];
      rows[counted.get(at)] = found[at] == KeyTable.ABSENT ? held.count() : found[at];
    }
    List<DataType> types = Expressions.types(all);
    Rows thenNulls = Expressions.gather(types, List.of(held, Rows.ofNulls(types))::forEach);
    return new Found(
        numbers,
        thenNulls.select(rows, rows.length),
        all.indexOf(table.schema().keyColumns().getFirst()));
  }

  private Rows holding(Rows offered) {
    List<Column> all = table.schema().columns();
    List<Integer> ids = values.unique().columns();
    Rows distinct = new KeyTable(values.types()).addNew(offered).of(offered);
    LatestRows.Values wanted = new LatestRows.Values(values.types(), distinct);
    return Expressions.gather(
        Expressions.types(all),
        values.staged(table.id()).mayHaveAny(distinct)
            ? sink -> latest.matching(table, all, ids, wanted, sink)
            : sink -> latest.matchingUnchanged(table, all, ids, wanted, sink));
  }
}
