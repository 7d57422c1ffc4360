package io.isochron.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Converts between batches and rows that are maps from column id to a Long or a String. */
final class Cells {
  private Cells() {}

  /** A batch of the columns that have a value in some row. */
  static Batch batch(List<SortedMap<Integer, Object>> rows) {
    SortedSet<Integer> present = new TreeSet<>();
    rows.forEach(row -> present.addAll(row.keySet()));
    int[] ids = present.stream().mapToInt(id -> id).toArray();
    Vector[] vectors = Batch.newVectors(ids, rows.size());
    for (Map<Integer, Object> row : rows) {
      for (int i = 0; i < ids.length; i++) {
        switch (row.get(ids[i])) {
          case null -> vectors[i].appendNull();
          case Long number -> ((LongVector) vectors[i]).append(number);
          case Object text -> ((BytesVector) vectors[i]).append(Version.bytes((String) text));
        }
      }
    }
    return new Batch(rows.size(), ids, vectors);
  }

  static List<Batch> batches(List<SortedMap<Integer, Object>> rows, int rowsEach) {
    return rows.stream().gather(Gatherers.windowFixed(rowsEach)).map(Cells::batch).toList();
  }

  static BytesVector keys(List<String> keys) {
    BytesVector vector = new BytesVector(keys.size());
    keys.forEach(key -> vector.append(Version.bytes(key)));
    return vector;
  }

  /** Reads a cursor to its end, and only then looks at its batches: they are ours to keep. */
  static List<SortedMap<Integer, Object>> drain(BatchCursor cursor) {
    List<Batch> batches = new ArrayList<>();
    cursor.forEach(batches::add);
    assertThat(cursor.next()).as("a cursor past its end").isNull();
    return batches.stream().flatMap(batch -> rows(batch).stream()).toList();
  }

  static List<SortedMap<Integer, Object>> rows(Batch batch) {
    assertThat(batch.rows()).as("the rows in a batch").isPositive();
    assertThat(batch.ids()).as("a batch's ids").isSorted().doesNotHaveDuplicates();
    List<SortedMap<Integer, Object>> rows =
        Stream.<SortedMap<Integer, Object>>generate(TreeMap::new).limit(batch.rows()).toList();
    for (int id : batch.ids()) {
      Vector vector = batch.column(id);
      assertThat(vector.size()).as("the size of column %d", id).isEqualTo(batch.rows());
      for (int row = 0; row < batch.rows(); row++) {
        Object cell =
            ColumnIds.holdsBytes(id)
                ? Version.text(((BytesVector) vector).get(row))
                : (Object) ((LongVector) vector).get(row);
        if (!vector.isNull(row)) {
          rows.get(row).put(id, cell);
        } else if (!cell.equals(0L) && !cell.equals("")) {
          throw new AssertionError("a NULL in column " + id + " reads as " + cell);
        }
      }
    }
    return rows;
  }

  /** Takes the key and system columns out of a row. */
  static SortedMap<Integer, Object> values(SortedMap<Integer, Object> row) {
    return new TreeMap<>(row.tailMap(ColumnIds.FIRST_VALUE));
  }
}
