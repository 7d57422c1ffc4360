package io.isochron.engine.columns;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.disk.BlockReader;
import io.isochron.engine.files.FileSet;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Rows in key order, as column chunks that never change. A small run lies in memory until a
 * checkpoint moves it to a file, which leaves every row where it was. Thread-safe.
 */
public final class Run {
  /** About what a chunk's summary and key entry take on the heap, less its keys. */
  private static final int SUMMARY_BYTES = 300;

  /** More than this between two directories is taken to be other columns, and not just keys. */
  private static final int LARGEST_KEY_BYTES = 96 << 10;

  private static final int MOST_PREFETCHED = 256;

  /**
   * Where a run lies.
   *
   * @param number of its file; 0, with no {@code file}, in memory
   * @param heldBytes the memory that its blocks take
   * @param keyEntries where each chunk's keys are, once a search has read that. Threads may race to
   *     fill it in.
   */
  record Place(
      RunIndex index,
      Blocks blocks,
      long number,
      @Nullable BlockReader file,
      long heldBytes,
      @Nullable ColumnEntry[] keyEntries) {
    Place(RunIndex index, Blocks blocks, long number, @Nullable BlockReader file, long heldBytes) {
      this(index, blocks, number, file, heldBytes, new ColumnEntry[index.chunks().size()]);
    }

    long memoryBytes() {
      long bytes = heldBytes;
      for (ChunkSummary chunk : index.chunks()) {
        bytes += SUMMARY_BYTES + chunk.firstKey().length + chunk.lastKey().length;
      }
      return bytes;
    }
  }

  private final Compression compression;
  private final HeapAllowance budget;
  private final long rows;
  private final MinMax sysFrom;
  private final MinMax sysTo;
  private final AtomicInteger users = new AtomicInteger(1);
  private final List<Runnable> whenReleased = new CopyOnWriteArrayList<>();
  private final AtomicLong wastedBytes = new AtomicLong();
  private volatile Place place;
  private volatile @Nullable Locator locator;

  Run(Place place, Compression compression, HeapAllowance budget) {
    this.place = place;
    this.compression = compression;
    this.budget = budget;
    List<ChunkSummary> chunks = place.index().chunks();
    rows = chunks.stream().mapToLong(ChunkSummary::rows).sum();
    sysFrom = chunks.stream().map(ChunkSummary::sysFrom).reduce(MinMax.EMPTY, MinMax::union);
    sysTo = chunks.stream().map(ChunkSummary::sysTo).reduce(MinMax.EMPTY, MinMax::union);
    budget.charge(place.memoryBytes());
  }

  public long rows() {
    return rows;
  }

  /** The columns that it has, ascending. */
  public int[] ids() {
    return place.index().ids();
  }

  /** The earliest delta that any of its rows speaks of. */
  public long firstDelta() {
    return place.index().firstDelta();
  }

  /** The number of its file, or 0 while it is in memory. */
  public long number() {
    return place.number();
  }

  public List<ChunkSummary> chunks() {
    return place.index().chunks();
  }

  public ColumnChunk chunk(int index) {
    return chunk(index, null);
  }

  /** A chunk that takes over the buffers of one that nobody will look at again. */
  public ColumnChunk chunk(int index, @Nullable ColumnChunk spent) {
    Place current = place;
    ChunkSummary summary = current.index().chunks().get(index);
    return new ColumnChunk(summary, current.blocks(), compression, spent);
  }

  /** The same for a search of its keys, which after the first need not read its directory. */
  ColumnChunk chunkForKeys(int index, @Nullable ColumnChunk spent) {
    Place current = place;
    ChunkSummary summary = current.index().chunks().get(index);
    ColumnChunk chunk = new ColumnChunk(summary, current.blocks(), compression, spent);
    ColumnEntry known = current.keyEntries()[index];
    if (known == null) {
      current.keyEntries()[index] = chunk.keyEntry();
    } else {
      chunk.keyEntry = known;
    }
    return chunk;
  }

  /**
   * Has the disk begin to read the keys of a chunk, and of those that were written together with
   * them. Returns the index of the next chunk.
   */
  public int prefetchKeys(int index) {
    Place current = place;
    List<ChunkSummary> chunks = current.index().chunks();
    int end = index + 1;
    long widest = 0;
    for (; end < chunks.size() && end - index < MOST_PREFETCHED; end++) {
      long gap = chunks.get(end).directory().position() - chunks.get(end - 1).directory().end();
      if (gap > LARGEST_KEY_BYTES) {
        break;
      }
      widest = Math.max(widest, gap);
    }
    if (current.file() != null && end - index > 1) {
      long from = Math.max(0, chunks.get(index).directory().position() - widest);
      current.file().prefetch(from, chunks.get(end - 1).directory().end() - from);
    }
    return end;
  }

  /** The first chunk whose last key is not below this one, or the number of chunks. */
  public int firstChunkFrom(byte[] key) {
    List<ChunkSummary> chunks = chunks();
    int low = 0;
    int high = chunks.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(chunks.get(middle).lastKey(), key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Whether there is a chunk of this index, and it may have keys in the range. */
  public boolean reaches(int index, KeyRange range) {
    List<ChunkSummary> chunks = chunks();
    return index < chunks.size()
        && range.overlaps(chunks.get(index).firstKey(), chunks.get(index).lastKey());
  }

  /**
   * What {@code reader} makes of each chunk in a range, and its index, less nulls. The last batch
   * counts as held, since a merge keeps one of each input, with a number for each row.
   */
  public BatchCursor read(
      KeyRange range,
      LongConsumer memory,
      BiFunction<Integer, ColumnChunk, @Nullable Batch> reader) {
    int[] next = {firstChunkFrom(range.from())};
    @Nullable ColumnChunk[] last = {null};
    HeldBytes held = new HeldBytes(memory);
    return () -> {
      while (reaches(next[0], range)) {
        ColumnChunk chunk = chunk(next[0], last[0]);
        last[0] = chunk;
        Batch batch = reader.apply(next[0]++, chunk);
        if (batch != null && batch.rows() > 0) {
          held.set(chunk.heldBytes() + batch.byteSize() + (long) Long.BYTES * batch.rows());
          return batch;
        }
      }
      last[0] = null;
      held.set(0);
      return null;
    };
  }

  /** False only if no row here is valid at any delta from {@code first} to {@code last}. */
  public boolean mayBeValid(long first, long last) {
    return sysFrom.min() <= last && sysTo.max() > first;
  }

  /** The size of its longest row that is too long to share a chunk, or 0 if it has none. */
  long longRowBytes() {
    long longest = 0;
    for (int i = 0; i < chunks().size(); i++) {
      if (chunks().get(i).rows() == 1) {
        longest = Math.max(longest, chunk(i).expandedBytes());
      }
    }
    return longest > PendingRows.CHUNK_BYTES ? longest : 0;
  }

  MinMax sysTo() {
    return sysTo;
  }

  public boolean hasLocator() {
    return locator != null;
  }

  @Nullable Locator locator() {
    return locator;
  }

  /** The bytes of keys that searches have read, beyond what they would cost with a locator. */
  long wastedBytes() {
    return wastedBytes.get();
  }

  void waste(long bytes) {
    wastedBytes.addAndGet(bytes);
  }

  /** Gives a run in a file its locator. Only a user may, and while no merge can discard it. */
  void locate(FileSet<?> files) {
    Locator built = Locator.build(this, requireNonNull(place.file()), files);
    budget.charge(built.memoryBytes());
    onRelease(
        () -> {
          budget.charge(-built.memoryBytes());
          built.close();
        });
    locator = built;
  }

  /** Runs an action once nobody can read the run. Only a user may add one. */
  public void onRelease(Runnable action) {
    whenReleased.add(action);
  }

  void moveTo(Place file) {
    budget.charge(file.memoryBytes() - place.memoryBytes());
    place = file;
  }

  /** Keeps it readable until a matching {@link #release}. Only a user may add another. */
  void retain() {
    users.incrementAndGet();
  }

  void release() {
    if (users.decrementAndGet() == 0) {
      whenReleased.forEach(Runnable::run);
      budget.charge(-place.memoryBytes());
      BlockReader file = place.file();
      if (file != null) {
        file.close();
      }
    }
  }
}
