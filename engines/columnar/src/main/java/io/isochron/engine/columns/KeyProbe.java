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
  private int size;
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
    isMapped = false;
    isHashed = false;
  }

  /** No later run is asked for this key. */
  public void settle(int key) {
    settled[key] = true;
  }

  /**
   * Seeks the unsettled keys in a run, reading only the keys of chunks that could have one.
   *
   * @param chunks opens the run's chunk of an index, or gives null to pass over it
   */
  public void seek(Run run, IntFunction<@Nullable ColumnChunk> chunks, Visitor visitor) {
    List<ChunkSummary> summaries = run.chunks();
    boolean any = false;
    int from = 0;
    for (int index = 0; from < size; index++) {
      index = Math.max(index, run.firstChunkFrom(keys.get(pending[from])));
      if (index == summaries.size()) {
        break;
      }
      from = firstBeyond(summaries.get(index).firstKey(), -1, from);
      int to = firstBeyond(summaries.get(index).lastKey(), 0, from);
      ColumnChunk chunk = from < to ? chunks.apply(index) : null;
      int count = chunk == null ? 0 : match(chunk, from, to);
      if (chunk != null && count > 0) {
        visitor.visit(index, chunk, foundKeys, foundRows, count);
        any = true;
      }
    }
    if (any) {
      dropSettled();
    }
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
  private int firstBeyond(byte[] key, int limit, int low) {
    int high = size;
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
    int kept = 0;
    for (int i = 0; i < size; i++) {
      pending[kept] = pending[i];
      kept += settled[pending[i]] ? 0 : 1;
    }
    size = kept;
  }
}
