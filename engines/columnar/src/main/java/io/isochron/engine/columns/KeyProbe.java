package io.isochron.engine.columns;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeySort;
import io.isochron.core.packed.HashedKeys;
import io.isochron.core.packed.KeyBitmap;
import io.isochron.core.packed.PackedVector;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Seeks sorted keys in one run after another, until each is settled. One thread. */
public final class KeyProbe {
  /** The keys that one chunk has. */
  public interface Visitor {
    /**
     * For each i below {@code count}, the first row of the key {@code keys[i]} is {@code rows[i]}.
     */
    void visit(int index, ColumnChunk chunk, int[] keys, int[] rows, int count);
  }

  /** The same for one that needs nothing else of the chunk. */
  public interface RowVisitor {
    void visit(int index, int[] keys, int[] rows, int count);
  }

  /** Searching a chunk for one key costs about as much as checking this many of its rows. */
  private static final int COST_OF_SEARCH = 12;

  /** Fewer keys than this are not worth hashing. */
  private static final int FEWEST_HASHED = 64;

  private final KeyBitmap bitmap = new KeyBitmap();
  private final HashedKeys hashed = new HashedKeys();
  private BytesVector keys = new BytesVector(0);
  private boolean[] settled = new boolean[0];
  private int[] pending = new int[0];
  private int[] found = new int[0];
  private int[] foundKeys = new int[0];
  private int[] foundRows = new int[0];
  private long[] hashes = new long[0];
  private Locator.@Nullable Room room;
  private int size;
  private boolean hasHashes;
  private boolean anySettled;
  private boolean mayHash;
  private boolean isMapped;
  private boolean isHashed;

  /** Starts on some keys, in any order. */
  void begin(BytesVector any) {
    beginDistinct(any);
    KeySort.sort(any, pending, 0, size);
    mayHash = false;
  }

  /** Starts on ascending keys, for runs that have no key twice. Settled keys may be found again. */
  public void beginDistinct(BytesVector ascending) {
    keys = ascending;
    size = keys.size();
    if (pending.length < size) {
      int room = size + size / 8;
      settled = new boolean[room];
      pending = new int[room];
      found = new int[room];
      foundKeys = new int[room];
      foundRows = new int[room];
    }
    Arrays.fill(settled, 0, size, false);
    for (int i = 0; i < size; i++) {
      pending[i] = i;
    }
    mayHash = true;
    hasHashes = false;
    isMapped = false;
    isHashed = false;
  }

  /** No later run is asked for this key. */
  public void settle(int key) {
    settled[key] = true;
    anySettled = true;
  }

  /**
   * Seeks the unsettled keys in a run, reading only the keys of chunks that could have one.
   *
   * @param chunks opens the run's chunk of an index, or gives null to pass over it
   */
  void seek(Run run, IntFunction<@Nullable ColumnChunk> chunks, Visitor visitor) {
    var _ = read(run, chunks, 0, size, visitor);
    dropSettled();
  }

  /** Finds the unsettled, distinct keys that a run has, by its locator where that is quicker. */
  public void locate(KeyChunks source, RowVisitor visitor) {
    Run run = source.run;
    IntFunction<@Nullable ColumnChunk> chunks = source::open;
    Visitor reading =
        (index, _, itsKeys, rows, count) -> visitor.visit(index, itsKeys, rows, count);
    Locator locator = run.locator();
    if (locator == null) {
      run.waste(read(run, chunks, 0, size, reading));
    }
    List<ChunkSummary> summaries = run.chunks();
    for (int from = 0, to; locator != null && from < size; from = to) {
      int index = run.firstChunkFrom(keys.get(pending[from]));
      if (index == summaries.size()) {
        break;
      }
      int group = index / Locator.GROUP_CHUNKS;
      int last = Math.min(summaries.size(), (group + 1) * Locator.GROUP_CHUNKS) - 1;
      from = firstBeyond(summaries.get(index).firstKey(), -1, from, size);
      to = firstBeyond(summaries.get(last).lastKey(), 0, from, size);
      int spanned = from == to ? 0 : run.firstChunkFrom(keys.get(pending[to - 1])) - index + 1;
      if (locator.suits(group, spanned, to - from)) {
        room = room != null ? room : new Locator.Room();
        locator.find(group, keys, hashes(), pending, from, to, found, room);
        visitPlaces(run, group * Locator.GROUP_CHUNKS, from, to, visitor);
      } else {
        var _ = read(run, chunks, from, to, reading);
      }
    }
    dropSettled();
  }

  private long[] hashes() {
    if (!hasHashes) {
      hashes = hashes.length < keys.size() ? new long[pending.length] : hashes;
      for (int i = 0; i < size; i++) {
        hashes[pending[i]] = keys.hash(pending[i]);
      }
      hasHashes = true;
    }
    return hashes;
  }

  private void visitPlaces(Run run, int firstChunk, int from, int to, RowVisitor visitor) {
    int count = 0;
    int chunk = 0;
    for (int i = from; i < to; i++) {
      int place = found[i] == LocatorLines.UNKNOWN ? readPlace(run, firstChunk, i) : found[i];
      if (place < 0) {
        continue;
      }
      if (count > 0 && place >>> Locator.ROW_BITS != chunk) {
        visitor.visit(firstChunk + chunk, foundKeys, foundRows, count);
        count = 0;
      }
      chunk = place >>> Locator.ROW_BITS;
      foundKeys[count] = pending[i];
      foundRows[count++] = Locator.row(place);
    }
    if (count > 0) {
      visitor.visit(firstChunk + chunk, foundKeys, foundRows, count);
    }
  }

  /** Finds by a checked read a key about which the locator left doubt. Negative if it is absent. */
  private int readPlace(Run run, int firstChunk, int at) {
    byte[] key = keys.get(pending[at]);
    int index = run.firstChunkFrom(key);
    int row = run.chunk(index).packedKeys().find(key);
    return row < 0 ? row : index - firstChunk << Locator.ROW_BITS | row;
  }

  /** Seeks some of the pending keys. Returns the bytes of keys that a locator would have spared. */
  private long read(
      Run run, IntFunction<@Nullable ColumnChunk> chunks, int from, int end, Visitor visitor) {
    List<ChunkSummary> summaries = run.chunks();
    long wasted = 0;
    for (int index = 0; from < end; index++) {
      index = Math.max(index, run.firstChunkFrom(keys.get(pending[from])));
      if (index == summaries.size()) {
        break;
      }
      from = firstBeyond(summaries.get(index).firstKey(), -1, from, end);
      int to = firstBeyond(summaries.get(index).lastKey(), 0, from, end);
      ColumnChunk chunk = from < to ? chunks.apply(index) : null;
      if (chunk != null) {
        wasted += Math.max(0, chunk.unreadKeyBytes() - (long) Locator.SEARCH_BYTES * (to - from));
        int count = match(chunk, from, to);
        if (count > 0) {
          visitor.visit(index, chunk, foundKeys, foundRows, count);
        }
      }
    }
    return wasted;
  }

  private int match(ColumnChunk chunk, int from, int to) {
    if (mayHash && to - from >= FEWEST_HASHED) {
      int first = chunk.lowerBound(keys.get(pending[from]));
      int end = Math.min(chunk.rows(), chunk.lowerBound(keys.get(pending[to - 1])) + 1);
      if (end - first < COST_OF_SEARCH * (to - from)) {
        return findAll(chunk.packedKeys(), first, end);
      }
    }
    chunk.packedKeys().findSorted(keys, pending, from, to, found);
    int count = 0;
    for (int i = from; i < to; i++) {
      foundKeys[count] = pending[i];
      foundRows[count] = found[i];
      count += ~found[i] >>> 31;
    }
    return count;
  }

  private int findAll(PackedVector column, int first, int end) {
    if (!isMapped) {
      bitmap.reset(keys);
      isMapped = true;
    }
    if (bitmap.suits(column)) {
      return bitmap.findAll(column, first, end, foundKeys, foundRows);
    }
    if (!isHashed) {
      hashed.reset(keys);
      isHashed = true;
    }
    return hashed.findAll(column, first, end, foundKeys, foundRows);
  }

  /** The first pending key from {@code low} on whose order against {@code key} exceeds a limit. */
  private int firstBeyond(byte[] key, int limit, int low, int high) {
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (keys.compare(pending[middle], key) > limit) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private void dropSettled() {
    if (!anySettled) {
      return;
    }
    anySettled = false;
    int kept = 0;
    for (int i = 0; i < size; i++) {
      pending[kept] = pending[i];
      kept += settled[pending[i]] ? 0 : 1;
    }
    size = kept;
  }
}
