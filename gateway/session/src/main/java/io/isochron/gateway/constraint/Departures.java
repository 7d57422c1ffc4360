package io.isochron.gateway.constraint;

import io.isochron.catalog.state.Reference;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.session.PendingChecks;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.ValueSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values that a statement has taken from the parent of a foreign key.
 *
 * @param deleted those of the rows that it has deleted
 * @param updated for each row that it has given other values, the old ones and then the new
 * @param deletedRows the deleted values, each with its row's key; null unless {@link Restrictions}
 *     needs them
 */
public record Departures(
    Reference reference, ValueSet deleted, ValueSet updated, @Nullable ValueSet deletedRows)
    implements AutoCloseable {
  static Departures none(SessionState session, Schema parent, Reference reference) {
    List<DataType> types =
        Expressions.types(Expressions.columns(parent, reference.key().parentColumns()));
    List<DataType> twice = Collections.nCopies(2, types).stream().flatMap(List::stream).toList();
    boolean competes =
        reference.child().schema().enforced(Constraint.ForeignKey.class).stream()
            .map(key -> new Reference(reference.child(), key))
            .anyMatch(
                it -> Restrictions.compete(it, reference) || Restrictions.compete(reference, it));
    return new Departures(
        reference,
        new ValueSet(session, types),
        new ValueSet(session, twice),
        competes
            ? new ValueSet(
                session, Stream.concat(types.stream(), Stream.of(DataType.BYTEA)).toList())
            : null);
  }

  /**
   * Notes some changes, given the values that their rows had before and have now. Returns those
   * that took any away.
   */
  Selection add(Vector keys, LongVector ops, Rows before, Rows after) {
    Selection had = Expressions.withoutNulls(before);

    IntPredicate isDelete = at -> ops.get(had.get(at)) == ColumnIds.DELETE;
    var _ = had.keep(isDelete.or(at -> isRewritten(before, after, had.get(at))));
    deleted.add(had.copy().keep(isDelete).of(before));
    updated.add(had.copy().keep(isDelete.negate()).of(before.beside(after)));
    if (deletedRows != null) {
      deletedRows.add(had.copy().keep(isDelete).of(before.beside(new Rows(before.count(), keys))));
    }
    return had;
  }

  /** As in PostgreSQL, 1.0 has changed if it becomes 1.00, though the two are equal. */
  private static boolean isRewritten(Rows before, Rows after, int row) {
    for (int i = 0; i < before.width(); i++) {
      Vector now = after.column(i);
      if (now.isNull(row)
          || switch (before.column(i)) {
            case LongVector old -> old.get(row) != ((LongVector) now).get(row);
            case BytesVector old -> old.compare(row, (BytesVector) now, row) != 0;
          }) {
        return true;
      }
    }
    return false;
  }

  /** One of its sets, for an action to follow. */
  public LatestRows.Values toFollow(ValueSet which) {
    if (which.isEverything()) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "this statement changes too many rows for the action of constraint \"%s\"; change fewer at a time"
              .formatted(reference.key().name()));
    }
    return LatestRows.Values.of(which);
  }

  /** Has the transaction check that no row is left that refers to the deleted or the updated. */
  public void leaveToCheck(SessionState session, ValueSet which, Constraint.Action action) {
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
                reference.child().id(),
                reference.key(),
                action == Constraint.Action.RESTRICT
                    ? PendingChecks.Cause.RESTRICTED
                    : PendingChecks.Cause.REMOVED),
            old);
  }

  /** The same for both, which ends its use. */
  public void leaveAllToCheck(SessionState session) {
    leaveToCheck(session, deleted, Constraint.Action.NO_ACTION);
    leaveToCheck(session, updated, Constraint.Action.NO_ACTION);
    close();
  }

  @Override
  public void close() {
    deleted.close();
    updated.close();
    if (deletedRows != null) {
      deletedRows.close();
    }
  }
}
