package io.isochron.gateway.change;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Schema;
import io.isochron.executor.rows.Rows;
import io.isochron.sql.statement.Statement.Verb;
import java.util.List;
import java.util.stream.IntStream;

/** Writes the rows of a MERGE's plan, each as its clause says. */
final class MergeWriter {
  private final TableWriter writer;
  private final ChangeLayout whole;
  private final ChangeLayout ofKeys;
  private final List<Verb> actions;
  private final Schema schema;
  private final boolean mayReuseKeys;

  MergeWriter(TableWriter writer, ChangeLayout whole, List<Verb> actions) {
    this.writer = writer;
    this.whole = whole;
    this.actions = actions;
    schema = writer.table().schema();
    ofKeys = writer.layout(schema.keyColumns());
    mayReuseKeys = !schema.hasHiddenKey() && actions.containsAll(List.of(Verb.DELETE, Verb.INSERT));
    writer.expectLookups();
  }

  void write(Rows rows) {
    Rows deleted = chosen(rows, Verb.DELETE);
    if (deleted.count() > 0) {
      Batch deletes = ofKeys.arrange(oldKeys(deleted), ColumnIds.DELETE);
      claim(deletes.keys());
      if (mayReuseKeys) {
        writer.vacate(deletes);
      } else {
        writer.add(deletes);
      }
    }
    Rows updated = chosen(rows, Verb.UPDATE);
    if (updated.count() > 0) {
      Batch updates = whole.arrange(updated, ColumnIds.UPSERT);
      BytesVector old = schema.keyCodec().encode(oldKeys(updated).columns());
      if (IntStream.range(0, old.size()).anyMatch(i -> old.compare(i, updates.keys(), i) != 0)) {
        throw SqlState.NOT_SUPPORTED.error("MERGE cannot change a primary key; use UPDATE");
      }
      claim(old);
      Rows timely = writer.notLate(updates, whole).of(updated);
      if (timely.count() > 0) {
        writer.add(
            timely.count() == updated.count() ? updates : whole.arrange(timely, ColumnIds.UPSERT));
      }
    }
    Rows inserted = chosen(rows, Verb.INSERT);
    if (inserted.count() > 0 && mayReuseKeys) {
      writer.insertInPlace(whole.arrange(inserted, ColumnIds.UPSERT));
    } else if (inserted.count() > 0) {
      writer.insert(whole.arrange(inserted, ColumnIds.UPSERT), whole);
    }
  }

  private Rows chosen(Rows rows, Verb verb) {
    LongVector clauses = (LongVector) rows.column(rows.width() - 1);
    int[] places =
        IntStream.range(0, rows.count())
            .filter(row -> actions.get((int) clauses.get(row)) == verb)
            .toArray();
    return places.length == rows.count() ? rows : rows.select(places, places.length);
  }

  private Rows oldKeys(Rows rows) {
    return rows.columnRange(schema.columns().size(), rows.width() - 1);
  }

  private void claim(BytesVector keys) {
    if (!writer.claim(keys)) {
      throw SqlState.CARDINALITY_VIOLATION.error(
          "MERGE command cannot affect row a second time; let only one source row match each");
    }
  }
}
