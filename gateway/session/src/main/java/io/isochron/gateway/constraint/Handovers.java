package io.isochron.gateway.constraint;

import io.isochron.core.batch.Batch;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.Schema;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.ValueSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a statement in which one row gives up a unique value and another takes it. If each row
 * stands for a statement, their order decides whether that is allowed. One thread at a time.
 */
final class Handovers implements AutoCloseable {
  private final Schema schema;
  private final UniqueValues values;
  private final ValueSet left;
  private final ValueSet taken;

  Handovers(SessionState session, Schema schema, Constraint.Unique unique) {
    this.schema = schema;
    values = new UniqueValues(session, schema, unique);
    left = new ValueSet(session, values.types());
    taken = new ValueSet(session, values.types());
  }

  /** Takes upserts, and the rows that they replace if they may not be new. */
  void add(Batch upserts, @Nullable FormerRows former) {
    List<Column> columns = values.read();
    Rows now = Expressions.rowsOf(upserts, schema, columns);
    if (former == null) {
      taken.add(values.of(now));
      return;
    }
    IntPredicate differs = former.differFrom(now, columns);
    Selection present = former.present();
    Selection changed = present.copy().keep(at -> differs.test(present.get(at)));
    left.add(values.of(changed.of(former.values(columns))));
    taken.add(values.of(new Selection(now.count()).keep(differs).of(now)));
  }

  void requireNone() {
    if (!left.isEmpty() && (taken.isEverything() || left.mayHaveAny(taken.rows()))) {
      throw SqlState.UNIQUE_VIOLATION.error("a unique value passes between the rows of a batch");
    }
  }

  @Override
  public void close() {
    left.close();
    taken.close();
  }
}
