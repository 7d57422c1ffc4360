package io.isochron.core.batch;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some rows, as one vector for each column id. A column that is left out is NULL in every row.
 *
 * <p>A batch of <em>changes</em> has KEY, OP and values; a delete's values are NULL. A batch of
 * <em>versions</em> has KEY, SYS_FROM, SYS_TO and values, or those of them that were asked for.
 *
 * @param ids ascending; see {@link ColumnIds}
 * @param vectors one for each id, of {@code rows} rows
 */
public record Batch(int rows, int[] ids, Vector[] vectors) {
  /** The rows that a batch should not exceed, so that it stays in the processor's cache. */
  public static final int ROWS = 4096;

  /** The size at which a batch of wide rows should end early. */
  public static final int BYTES = 4 << 20;

  /** Empty vectors for these ids, to be filled and then wrapped in a batch. */
  public static Vector[] newVectors(int[] ids, int capacity) {
    Vector[] vectors = new Vector[ids.length];
    Arrays.setAll(vectors, i -> ColumnIds.newVector(ids[i], capacity));
    return vectors;
  }

  /** All the rows of these batches, in order, with every column that any of them has. */
  public static Batch concat(List<Batch> batches) {
    if (batches.size() == 1) {
      return batches.getFirst();
    }
    int rows = batches.stream().mapToInt(Batch::rows).sum();
    int[] ids = batches.stream().map(Batch::ids).reduce(ColumnIds::union).orElse(new int[0]);
    Vector[] vectors = new Vector[ids.length];
    for (int i = 0; i < ids.length; i++) {
      vectors[i] = batches.getFirst().column(ids[i]).emptyLike(rows);
      for (Batch batch : batches) {
        vectors[i].appendRange(batch.column(ids[i]), 0, batch.rows);
      }
    }
    return new Batch(rows, ids, vectors);
  }

  public boolean has(int id) {
    return Arrays.binarySearch(ids, id) >= 0;
  }

  /** The column with this id; all NULL if it is left out. */
  public Vector column(int id) {
    int index = Arrays.binarySearch(ids, id);
    if (index >= 0) {
      return vectors[index];
    }
    Vector nulls = ColumnIds.newVector(id, 0);
    nulls.appendNulls(rows);
    return nulls;
  }

  public LongVector longs(int id) {
    return (LongVector) column(id);
  }

  public BytesVector keys() {
    return (BytesVector) column(ColumnIds.KEY);
  }

  /** This batch with one column added or replaced. Shares the other vectors. */
  public Batch with(int id, Vector vector) {
    int[] newIds = ColumnIds.union(ids, id);
    Vector[] newVectors = new Vector[newIds.length];
    Arrays.setAll(newVectors, i -> newIds[i] == id ? vector : column(newIds[i]));
    return new Batch(rows, newIds, newVectors);
  }

  /** This batch with only those of its columns that are wanted. Shares the vectors. */
  public Batch project(int... wanted) {
    int[] kept = IntStream.of(wanted).filter(this::has).sorted().toArray();
    return new Batch(rows, kept, IntStream.of(kept).mapToObj(this::column).toArray(Vector[]::new));
  }

  /** This batch less one column. Shares the other vectors. */
  public Batch without(int id) {
    int index = Arrays.binarySearch(ids, id);
    if (index < 0) {
      return this;
    }
    int[] keptIds = Arrays.copyOf(ids, ids.length - 1);
    Vector[] kept = Arrays.copyOf(vectors, keptIds.length);
    System.arraycopy(ids, index + 1, keptIds, index, keptIds.length - index);
    System.arraycopy(vectors, index + 1, kept, index, keptIds.length - index);
    return new Batch(rows, keptIds, kept);
  }

  /** A copy of the rows {@code selection[from]} up to {@code selection[to]}. */
  public Batch select(int[] selection, int from, int to) {
    Vector[] selected = new Vector[ids.length];
    for (int i = 0; i < ids.length; i++) {
      selected[i] = vectors[i].emptyLike(to - from);
      selected[i].appendRows(vectors[i], selection, from, to);
    }
    return new Batch(to - from, ids, selected);
  }

  /** A copy of these rows, in the vectors of a spent batch if that has the same columns. */
  public Batch select(int[] selection, @Nullable Batch spent) {
    if (spent == null || !Arrays.equals(spent.ids, ids)) {
      return select(selection, 0, selection.length);
    }
    for (int i = 0; i < ids.length; i++) {
      spent.vectors[i].truncate(0);
      spent.vectors[i].appendRows(vectors[i], selection, 0, selection.length);
    }
    return new Batch(selection.length, ids, spent.vectors);
  }

  /** The rows that pass a test. */
  public Batch filter(IntPredicate test) {
    int[] kept = new int[rows];
    int count = 0;
    for (int row = 0; row < rows; row++) {
      kept[count] = row;
      count += test.test(row) ? 1 : 0;
    }
    return count == rows ? this : select(kept, 0, count);
  }

  /** The rows {@code from} up to {@code to}. */
  public Batch slice(int from, int to) {
    if (from == 0 && to == rows) {
      return this;
    }
    Vector[] sliced = new Vector[ids.length];
    for (int i = 0; i < ids.length; i++) {
      sliced[i] = vectors[i].emptyLike(to - from);
      sliced[i].appendRange(vectors[i], from, to);
    }
    return new Batch(to - from, ids, sliced);
  }

  /** Roughly the memory that the values take. */
  public long byteSize() {
    long bytes = 0;
    for (Vector vector : vectors) {
      bytes += vector.byteSize();
    }
    return bytes;
  }
}
