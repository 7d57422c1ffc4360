package io.isochron.gateway.constraint;

import io.isochron.core.batch.Batch;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.Schema;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Rows;
import java.util.BitSet;
import java.util.List;

/**
 * Refuses a statement in which a row refers to a later one of the same table. If each row stands
 * for a statement, that parent may come too late. One thread at a time.
 */
public final class ForwardReferences {
  private final Schema schema;
  private final Constraint.ForeignKey key;
  private final List<Column> own;
  private final List<Column> parents;
  private final KeyTable referred;

  ForwardReferences(Schema schema, Constraint.ForeignKey key) {
    this.schema = schema;
    this.key = key;
    own = Expressions.columns(schema, key.columns());
    parents = Expressions.columns(schema, key.parentColumns());
    referred = new KeyTable(Expressions.types(own));
  }

  /** Whether its values can be compared as they are stored. */
  public static boolean canTell(Schema schema, Constraint.ForeignKey key) {
    return Expressions.types(Expressions.columns(schema, key.columns()))
        .equals(Expressions.types(Expressions.columns(schema, key.parentColumns())));
  }

  List<Integer> parentColumns() {
    return key.parentColumns();
  }

  /** Takes the next upserts. */
  void requireNone(Batch upserts) {
    int earlier = referred.size();
    int[] wanted = referred.add(Expressions.rowsOf(upserts, schema, own));
    Rows offered = Expressions.rowsOf(upserts, schema, parents);
    int[] given = referred.find(offered);
    BitSet met = new BitSet();
    met.set(0, earlier);
    for (int row = 0; row < wanted.length; row++) {
      if (given[row] != KeyTable.ABSENT && met.get(given[row])) {
        throw SqlState.FOREIGN_KEY_VIOLATION.error("a row of a batch refers to a later one");
      }
      met.set(wanted[row]);
    }
  }
}
