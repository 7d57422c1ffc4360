package io.isochron.cold;

import io.isochron.catalog.state.ColdFile;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.engine.Scan;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Reads cold files. Thread-safe, and its calls block. A damaged or missing file is {@code DAMAGED}.
 *
 * <p>Each call takes the files of one shard in one range, in their order.
 */
public final class ColdReader {
  private static final int[] LIVES = {ColumnIds.SYS_FROM, ColumnIds.KEY, ColumnIds.SYS_TO};

  private final ColdStore store;
  private final IndexCache indexes = new IndexCache();

  public ColdReader(ColdStore store) {
    this.store = store;
  }

  /**
   * The row groups that may hold versions for a scan, by key and then by SYS_FROM. They have the
   * scan's columns, and the caller picks the rows.
   *
   * @param aheadBytes how much more to fetch with each request, where most groups are wanted
   */
  public BatchCursor scan(List<ColdFile> files, Scan scan, int aheadBytes) {
    return BatchCursor.chain(
        files.stream()
            .filter(file -> mayHold(file, scan.keys(), scan.last()))
            .<Supplier<BatchCursor>>map(file -> () -> scan(open(file), scan, aheadBytes))
            .toList());
  }

  private static BatchCursor scan(GroupReader reader, Scan scan, int aheadBytes) {
    List<FileIndex.Group> wanted =
        (scan.changedOnly() ? reader.changedGroups(scan.first(), scan.last()) : reader.groups())
            .stream().filter(group -> mayHold(group, scan)).toList();
    boolean dense = 2 * wanted.size() > reader.groups().size();
    return groups(reader, wanted, scan.columns(), dense ? aheadBytes : 0);
  }

  /** Every version with every column, after checking each byte of each file as it is stored now. */
  public BatchCursor readBack(List<ColdFile> files) {
    return BatchCursor.chain(
        files.stream().<Supplier<BatchCursor>>map(file -> () -> readBack(file)).toList());
  }

  /** Checks each byte of a file as it is stored now. */
  public void verify(ColdFile file) {
    new Extents(store, file).fetchWhole();
  }

  /** A file's bytes, all checked. */
  public byte[] readWhole(ColdFile file) {
    return new Extents(store, file).fetchWhole();
  }

  private BatchCursor readBack(ColdFile file) {
    Extents extents = new Extents(store, file);
    extents.fetchWhole();
    GroupReader reader = new GroupReader(extents, FileIndex.decode(extents.read(file.index(), 0)));
    return groups(reader, reader.groups(), ColumnIds.union(LIVES, reader.valueIds()), 0);
  }

  /**
   * Finds the versions of some keys that were valid at a delta. It reads the keys of only those
   * groups that may hold one, and the values of only those that do.
   *
   * @param keys ascending
   * @param rows gets each version that is found, at its key's place; places with one are passed
   *     over
   */
  public void lookUp(List<ColdFile> files, long delta, BytesVector keys, StoredRow[] rows) {
    for (ColdFile file : files) {
      if (file.firstFrom() <= delta
          && wanted(keys, rows, file.firstKey(), file.lastKey()).length > 0) {
        GroupReader reader = open(file);
        for (FileIndex.Group group : reader.groups()) {
          if (group.firstFrom() <= delta && group.lastTo() > delta) {
            lookUp(reader, group, delta, keys, rows);
          }
        }
      }
    }
  }

  private static void lookUp(
      GroupReader reader, FileIndex.Group group, long delta, BytesVector keys, StoredRow[] rows) {
    int[] wanted = wanted(keys, rows, group.firstKey(), group.lastKey());
    if (wanted.length == 0) {
      return;
    }
    Batch lives = reader.read(group, LIVES, 0);
    BytesVector stored = lives.keys();
    LongVector from = lives.longs(ColumnIds.SYS_FROM);
    LongVector to = lives.longs(ColumnIds.SYS_TO);
    Batch values = null;
    for (int place : wanted) {
      byte[] key = keys.get(place);
      for (int row = stored.lowerBound(key);
          row < stored.size() && stored.compare(row, key) == 0;
          row++) {
        if (from.get(row) <= delta && delta < to.get(row)) {
          values = values != null ? values : reader.read(group, reader.valueIds(), 0);
          rows[place] = StoredRow.of(from.get(row), values, row);
        }
      }
    }
  }

  /** The places of the keys from {@code first} to {@code last} that have no row yet. */
  private static int[] wanted(BytesVector keys, StoredRow[] rows, byte[] first, byte[] last) {
    return IntStream.range(keys.lowerBound(first), keys.lowerBound(KeyRange.ALL.after(last).from()))
        .filter(place -> !rows[place].exists())
        .toArray();
  }

  private GroupReader open(ColdFile file) {
    Extents extents = new Extents(store, file);
    return new GroupReader(extents, indexes.get(file, extents));
  }

  private static BatchCursor groups(
      GroupReader reader, List<FileIndex.Group> wanted, int[] ids, int aheadBytes) {
    Iterator<FileIndex.Group> rest = wanted.iterator();
    return () -> rest.hasNext() ? reader.read(rest.next(), ids, aheadBytes) : null;
  }

  private static boolean mayHold(ColdFile file, KeyRange keys, long last) {
    return file.firstFrom() <= last && keys.overlaps(file.firstKey(), file.lastKey());
  }

  private static boolean mayHold(FileIndex.Group group, Scan scan) {
    return group.firstFrom() <= scan.last()
        && group.lastTo() > scan.first()
        && scan.keys().overlaps(group.firstKey(), group.lastKey());
  }
}
