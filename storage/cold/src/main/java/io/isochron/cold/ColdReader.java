package io.isochron.cold;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.FoundRows;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.MemoryBudget;
import io.isochron.engine.Scan;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads cold files. Thread-safe, and its calls block. A damaged or missing file is {@code DAMAGED}.
 *
 * <p>Each call takes the files of one shard in one range, in their order.
 */
public final class ColdReader {
  private static final int[] LIVES = {ColumnIds.SYS_FROM, ColumnIds.KEY, ColumnIds.SYS_TO};

  /** What a vector takes beside its values. */
  private static final long VECTOR_BYTES = 96;

  private final ColdStore store;
  private final IndexCache indexes;

  /** A reader that keeps no index from one call to the next. */
  public ColdReader(ColdStore store) {
    this(store, new MemoryBudget(0));
  }

  /** A reader that keeps as many indexes as that memory can spare. */
  public ColdReader(ColdStore store, MemoryBudget memory) {
    indexes = new IndexCache(memory.open().hold("the indexes of cold files"));
    this.store = store;
  }

  /** A reader of the same store that keeps no index. */
  public ColdReader uncached() {
    return new ColdReader(store);
  }

  public boolean hasIndexes() {
    return !indexes.isEmpty();
  }

  /** Lets go of the indexes and listings of the files with other names. */
  public void keepOnly(Predicate<String> names) {
    indexes.keepOnly(names);
  }

  /**
   * The versions that a scan wants, by key and then by SYS_FROM.
   *
   * @param aheadBytes how much more to fetch with each request, where most groups are wanted
   * @param pick takes the wanted rows of a group, which has the scan's columns
   * @param memory is told how many more bytes the cursor holds, or fewer, and may refuse
   */
  public BatchCursor scan(
      List<ColdFile> files,
      Scan scan,
      int aheadBytes,
      UnaryOperator<Batch> pick,
      LongConsumer memory) {
    return BatchCursor.chain(
        files.stream()
            .filter(file -> mayHold(file, scan.keys(), scan.last()))
            .<Supplier<BatchCursor>>map(
                file -> () -> new FileScan(wanted(file, scan), scan, aheadBytes, pick, memory))
            .toList());
  }

  /** A reader that knows only of a scan's groups and columns, since it may stay open for long. */
  private Wanted wanted(ColdFile file, Scan scan) {
    GroupReader reader = open(file);
    List<FileIndex.Group> groups =
        (scan.changedOnly() ? reader.changedGroups(scan.first(), scan.last()) : reader.groups())
            .stream().filter(group -> mayHold(group, scan)).toList();
    return new Wanted(
        reader.narrowedTo(groups, scan.columns()), 2 * groups.size() > reader.groups().size());
  }

  private record Wanted(GroupReader reader, boolean dense) {}

  /** One file's part of a scan. A merge by key has one open for each range of history. */
  private static final class FileScan implements BatchCursor {
    private final GroupReader reader;
    private final int[] ids;
    private final int aheadBytes;
    private final UnaryOperator<Batch> pick;
    private final LongConsumer memory;
    private int next;
    private long held;

    FileScan(
        Wanted wanted, Scan scan, int aheadBytes, UnaryOperator<Batch> pick, LongConsumer memory) {
      reader = wanted.reader;
      ids = scan.columns();
      this.aheadBytes = wanted.dense ? aheadBytes : 0;
      this.pick = pick;
      this.memory = memory;
    }

    @Override
    public @Nullable Batch next() {
      while (next < reader.groups().size()) {
        Batch batch = pick.apply(reader.read(reader.groups().get(next++), ids, aheadBytes));
        if (batch.rows() > 0) {
          if (aheadBytes == 0 || next == reader.groups().size()) {
            reader.dropWindow();
          }
          hold(reader.heapBytes() + batch.byteSize() + VECTOR_BYTES * batch.ids().length);
          return batch;
        }
      }
      close();
      return null;
    }

    private void hold(long bytes) {
      memory.accept(bytes - held);
      held = bytes;
    }

    @Override
    public void close() {
      hold(0);
    }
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

  /** A listing's files, unmarked. */
  public List<ColdFile> filesIn(ColdListing listing) {
    return indexes
        .get(
            listing.name(),
            Listings.Records.class,
            () -> new Listings.Records(Listings.decode(readWhole(listing.asFile()))),
            it -> it.files().stream().mapToLong(ColdFile::weight).sum())
        .files();
  }

  /** A file's bytes, all checked. */
  public byte[] readWhole(ColdFile file) {
    return new Extents(store, file).fetchWhole();
  }

  private BatchCursor readBack(ColdFile file) {
    Extents extents = new Extents(store, file);
    extents.fetchWhole();
    GroupReader reader = new GroupReader(extents, FileIndex.decode(extents.read(file.index(), 0)));
    int[] ids = ColumnIds.union(LIVES, reader.valueIds());
    Iterator<FileIndex.Group> rest = reader.groups().iterator();
    return () -> rest.hasNext() ? reader.read(rest.next(), ids, 0) : null;
  }

  /**
   * Finds the versions of some keys that were valid at a delta. It reads the keys of only those
   * groups that may hold one, and the values of only those that do.
   *
   * @param keys ascending
   * @param rows gets each version that is found, at its key's place; places with one are passed
   *     over
   * @return false if it gave up, since there are several keys and their rows are too large
   */
  public boolean lookUp(List<ColdFile> files, long delta, BytesVector keys, StoredRow[] rows) {
    long bytes = StoredRow.bytesOf(List.of(rows));
    for (ColdFile file : files) {
      if (file.firstFrom() <= delta
          && wanted(keys, rows, file.firstKey(), file.lastKey()).length > 0) {
        GroupReader reader = open(file);
        for (FileIndex.Group group : reader.groups()) {
          if (group.firstFrom() <= delta && group.lastTo() > delta) {
            bytes += lookUp(reader, group, delta, keys, rows);
          }
          if (bytes > FoundRows.MOST_BYTES && rows.length > 1) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /** Returns the size of the rows that it found. It stops once several are too large. */
  private static long lookUp(
      GroupReader reader, FileIndex.Group group, long delta, BytesVector keys, StoredRow[] rows) {
    int[] wanted = wanted(keys, rows, group.firstKey(), group.lastKey());
    if (wanted.length == 0) {
      return 0;
    }
    Batch lives = reader.read(group, LIVES, 0);
    BytesVector stored = lives.keys();
    LongVector from = lives.longs(ColumnIds.SYS_FROM);
    LongVector to = lives.longs(ColumnIds.SYS_TO);
    Batch values = null;
    long bytes = 0;
    for (int i = 0; i < wanted.length && bytes <= FoundRows.MOST_BYTES; i++) {
      int place = wanted[i];
      byte[] key = keys.get(place);
      for (int row = stored.lowerBound(key);
          row < stored.size() && stored.compare(row, key) == 0;
          row++) {
        if (delta < from.get(row) || to.get(row) <= delta) {
          continue;
        }
        if (wanted.length == 1) {
          rows[place] = StoredRow.of(from.get(row), reader.readValues(group, row), 0);
        } else {
          values = values != null ? values : reader.read(group, reader.valueIds(), 0);
          rows[place] = StoredRow.of(from.get(row), values, row);
        }
        bytes += rows[place].values().length;
      }
    }
    return bytes;
  }

  /** The places of the keys from {@code first} to {@code last} that have no row yet. */
  private static int[] wanted(BytesVector keys, StoredRow[] rows, byte[] first, byte[] last) {
    return IntStream.range(keys.lowerBound(first), keys.lowerBound(KeyRange.ALL.after(last).from()))
        .filter(place -> !rows[place].exists())
        .toArray();
  }

  private GroupReader open(ColdFile file) {
    Extents extents = new Extents(store, file);
    return new GroupReader(
        extents,
        indexes.get(
            file.name(),
            FileIndex.class,
            () -> FileIndex.decode(extents.read(file.index(), 0)),
            FileIndex::heapBytes));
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
