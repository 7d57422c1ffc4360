package io.isochron.gateway.constraint;

import io.isochron.catalog.state.Reference;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.session.PendingChecks;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.ValueSet;
import java.util.Collections;
import java.util.List;

/**
 * The values that a statement has taken from the parent of a foreign key.
 *
 * @param deleted those of the rows that it has deleted
 * @param updated for each row that it has given other values, the old ones and then the new
 */
public record Departures(Reference reference, ValueSet deleted, ValueSet updated)
    implements AutoCloseable {
  static Departures none(SessionState session, Schema parent, Reference reference) {
    List<DataType> types =
        Expressions.types(Expressions.columns(parent, reference.key().parentColumns()));
    List<DataType> twice = Collections.nCopies(2, types).stream().flatMap(List::stream).toList();
    return new Departures(reference, new ValueSet(session, types), new ValueSet(session, twice));
  }

  /** Notes some changes, given the values that their rows had before and have now. */
  void add(LongVector ops, Rows before, Rows after) {
    Selection had = Expressions.withoutNulls(before);
    deleted.add(had.copy().keep(at -> ops.get(had.get(at)) == ColumnIds.DELETE).of(before));
    KeyTable numbers = new KeyTable(deleted.types());
    int[] old = numbers.add(before);
    int[] now = numbers.find(after);
    Selection changed =
        had.copy()
            .keep(
                at ->
                    ops.get(had.get(at)) == ColumnIds.UPSERT
                        && old[had.get(at)] != now[had.get(at)]);
    updated.add(changed.of(before.beside(after)));
  }

  /** Has the transaction check that no row is left that refers to the deleted or the updated. */
  public void leaveToCheck(SessionState session, ValueSet which) {
    ValueSet old = new ValueSet(session, deleted.types());
    if (which.isEverything()) {
      old.addEverything();
    } else {
      RowCursor.of(which.rows().columnRange(0, old.types().size())).drain(old::add);
    }
    session
        .transaction()
        .checks()
        .add(
            new PendingChecks.Item(
                reference.child().id(), reference.key(), PendingChecks.Cause.REMOVED),
            old);
  }

  /** The same for both, which ends its use. */
  public void leaveAllToCheck(SessionState session) {
    leaveToCheck(session, deleted);
    leaveToCheck(session, updated);
    close();
  }

  @Override
  public void close() {
    deleted.close();
    updated.close();
  }
}
