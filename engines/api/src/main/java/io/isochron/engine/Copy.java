package io.isochron.engine;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.FoundRows;
import io.isochron.core.batch.RowGatherer;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.schema.IndexKey;
import io.isochron.core.schema.Schema;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One shard of one table in one engine: its current rows and their history.
 *
 * <p>Three kinds of call may run at once: one {@link #apply}; one upkeep call ({@link #checkpoint},
 * {@link #maintain}, {@link #dropHistory} or {@link #verify}); and any number of reads. A read is
 * never held up for long by the others, and sees nothing of an apply that has not returned.
 *
 * <p>The host reads at a delta past {@link #applied} only when it knows that the shard did not
 * change in between.
 *
 * <p>Any call may throw {@code DAMAGED}, and one that writes may throw {@code DISK_FULL} or {@code
 * OUT_OF_MEMORY}. After a failed upkeep call the copy is as it was. After a failed apply it still
 * answers reads up to {@link #applied}, but is opened afresh before anything else is written.
 */
public interface Copy extends AutoCloseable {
  /** The last delta that changed this copy, or 0. */
  long applied();

  /** The applied delta that this copy is sure to come back with after a power loss. */
  long durable();

  /**
   * Versions with {@code sys_to} up to this delta may be gone. It rises before any of them goes.
   */
  long historyFloor();

  /**
   * Applies one delta. An upsert ends the key's current version, if any, and begins a new one, even
   * with equal values. A delete ends the current version, if any. Need not be durable on return.
   *
   * @param delta greater than {@link #applied}
   * @param schema the table's columns at that delta, for an engine that stores typed rows
   * @param changes whole rows in key order, no key twice, possibly more than fit in memory; the
   *     caller closes it, and it may block or throw
   */
  void apply(long delta, Schema schema, BatchCursor changes);

  /** The changes of a small delta, as {@link #apply} takes them. */
  record Delta(long delta, Batch changes) {}

  /**
   * Applies small deltas under one schema, oldest first, with the result of applying each in turn.
   * An engine can do that for much less than their sum. They may take effect one by one.
   */
  default void applyAll(Schema schema, List<Delta> deltas) {
    deltas.forEach(it -> apply(it.delta, schema, BatchCursor.of(List.of(it.changes))));
  }

  /**
   * The same for deltas between which the table may have been altered. An engine that pays for each
   * change of columns can skip those that are past by the last delta.
   *
   * @param schemas gives the table's columns at a delta, and its latest at {@code Long.MAX_VALUE}
   */
  default void applyAcross(LongFunction<Schema> schemas, List<Delta> deltas) {
    for (int from = 0, to; from < deltas.size(); from = to) {
      Schema schema = schemas.apply(deltas.get(from).delta);
      to = from + 1;
      while (to < deltas.size() && schemas.apply(deltas.get(to).delta).equals(schema)) {
        to++;
      }
      applyAll(schema, deltas.subList(from, to));
    }
  }

  /**
   * For each key, its version valid at {@code delta}, or {@link StoredRow#ABSENT}. If those would
   * take much over {@link FoundRows#MOST_BYTES}, it answers only the first keys, and at least one.
   */
  List<StoredRow> lookup(long delta, BytesVector keys);

  /**
   * The same for a reader of only some value columns, so that the others may be left out.
   *
   * @param columns their ids, ascending
   */
  default List<StoredRow> lookup(long delta, BytesVector keys, int[] columns) {
    return lookup(delta, keys);
  }

  /**
   * The same as a batch with SYS_FROM, which is 0 for a key that has no row. It ends soon after
   * {@code mostBytes}, but has the first key.
   */
  default Batch gather(long delta, BytesVector keys, int[] columns, int mostBytes) {
    RowGatherer rows = new RowGatherer(columns, keys.size(), mostBytes);
    for (long wholeBytes = 1; rows.room() > 0; ) {
      // Steps grow only as far as the rows so far show to fit, since one row may be megabytes.
      long done = rows.rows();
      long step = Math.max(4, Math.min(8 * done, mostBytes * done / wholeBytes));
      BytesVector some = new BytesVector(0);
      some.appendRange(keys, rows.rows(), rows.rows() + (int) Math.min(rows.room(), step));
      for (StoredRow row : lookup(delta, some, columns)) {
        wholeBytes += row.values().length;
        if (rows.room() > 0) {
          rows.add(row);
        }
      }
    }
    return rows.finish();
  }

  /**
   * Whether a lookup at this delta is answered from memory, so that a network thread may run it.
   */
  default boolean looksUpInMemory(long delta) {
    return false;
  }

  /** The same for a few keys, which may be in memory though others are not. */
  default boolean looksUpInMemory(long delta, List<byte[]> keys) {
    return looksUpInMemory(delta);
  }

  /**
   * Where its rows at the applied delta lie in shared memory, or null if they do not. Does not
   * block.
   *
   * @param known the reader's {@link MappedCopy#partIds}
   */
  default MappedCopy.@Nullable Layout layout(long[] known) {
    return null;
  }

  /**
   * The versions that a scan asks for. The cursor gives its whole answer whatever is applied,
   * merged or dropped after this call returns. The caller closes it.
   */
  BatchCursor scan(Scan scan);

  /**
   * The same, for a node that runs many scans at once. An engine whose cursor can hold more than a
   * megabyte beside the batches that it gives must override this.
   *
   * @param memory is told how many more bytes the cursor holds, or fewer. If it refuses them by
   *     throwing, the cursor passes that on, and is then only closed.
   */
  default BatchCursor scan(Scan scan, LongConsumer memory) {
    return scan(scan);
  }

  /** Whether {@link #aggregate} is worth asking. */
  default boolean aggregates() {
    return false;
  }

  /** The groups of the rows at a delta, or null if those are to be scanned instead. */
  default Aggregation.@Nullable Totals aggregate(long delta, Aggregation wanted) {
    return null;
  }

  /**
   * Names the indexes to keep from now on, which {@link #maintain} builds. It is an upkeep call. An
   * engine may keep none.
   */
  default void keepIndexes(Schema schema, List<IndexKey> wanted) {}

  /** Whether an index is built. */
  default boolean hasIndex(IndexKey key) {
    return false;
  }

  /**
   * Every key that has a version with this hash at a delta from the floor to {@link #applied}, and
   * perhaps others, ascending. Null if the index is not built, or lists more than {@code most}.
   */
  default @Nullable BytesVector keysByIndex(IndexKey key, int hash, int most) {
    return null;
  }

  /**
   * The ids of the value columns to which it has given a type. An apply that did not finish may
   * have added some, and after a recovery of the catalog their ids may stand for other columns.
   */
  default int[] typedColumns() {
    return new int[0];
  }

  /** Makes everything durable that was applied before the call. */
  void checkpoint();

  /**
   * Does one step of background work, such as a merge. Returns false if there was none to do. A
   * busy host calls it only once for each checkpoint, and files must not pile up even then.
   */
  boolean maintain();

  /** Raises the history floor. The space comes back through {@link #maintain} and a checkpoint. */
  void dropHistory(long floor);

  /**
   * Lowers the history floor, if the engine {@linkplain Engine#addsHistory can}. The copy was
   * restored, and has had no {@link #dropHistory} since. Any other call may overlap this one. It is
   * durable with the next checkpoint.
   *
   * @param ended every version that ended after the new floor and by the present one, ordered by
   *     key and then by SYS_FROM
   * @param asUpkeep runs the last step, in which they take effect, as an upkeep call
   */
  default void addHistory(long floor, BatchCursor ended, Consumer<Runnable> asUpkeep) {
    throw new UnsupportedOperationException("this engine adds no history");
  }

  /** About so many versions are stored together, from a key on. */
  record Extent(byte[] firstKey, long versions) {}

  /**
   * Where among the keys its versions lie, in any order, as far as that is known without reading.
   * By this, a copy is cut into ranges that are read side by side.
   */
  default List<Extent> extents() {
    return List.of();
  }

  /** Reads back everything that is stored, and checks it against its checksums. */
  void verify();

  /** Frees memory and handles, and writes nothing. No call is running and no cursor is open. */
  @Override
  void close();
}
