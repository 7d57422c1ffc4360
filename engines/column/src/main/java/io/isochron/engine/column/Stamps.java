package io.isochron.engine.column;

import io.isochron.core.batch.Batch;
import io.isochron.engine.columns.HeapAllowance;
import io.isochron.engine.columns.Run;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which rows of one segment have ended, and when, for as long as its run is open. A bit for each
 * row stays on the heap. The deltas are in {@link Sheet}s, which a checkpoint moves to files.
 *
 * <p>One thread at a time adds a sheet, and only then sets its bits, in place. So a reader that
 * copies bits and then looks at the sheets can take out whatever is later than its delta.
 */
final class Stamps {
  /** Sheets on the heap are joined up to this size, so that small deltas leave few. */
  private static final int JOINED_BYTES = 32 << 10;

  private static final long[] NO_BITS = new long[0];

  /** The bits of all chunks, and the word at which each begins. */
  private record Bits(long[] words, int[] starts) {}

  private final Run run;
  private final HeapAllowance budget;
  private volatile @Nullable Bits bits;
  private volatile long lastDelta;

  // Guarded by this.
  private List<Sheet> sheets = List.of();
  private long charged;

  /** The files have every stamp up to this delta, though a joined sheet may repeat some. */
  private volatile long savedThrough;

  Stamps(Run run, HeapAllowance budget) {
    this.run = run;
    this.budget = budget;
    run.onRelease(this::close);
  }

  /** The latest delta of any stamp, and so of any bit that has been copied before this call. */
  long lastDelta() {
    VarHandle.acquireFence();
    return lastDelta;
  }

  long savedThrough() {
    return savedThrough;
  }

  /** A copy of a chunk's bits, which may be short if the last are clear. */
  long[] ended(int chunk) {
    Bits all = bits;
    return all == null
        ? NO_BITS
        : Arrays.copyOfRange(all.words, all.starts[chunk], all.starts[chunk + 1]);
  }

  /** Moves those of the first rows that have not ended to the front, with their keys. */
  int keepLive(int chunk, int[] keys, int[] rows, int count) {
    Bits all = bits;
    if (all == null) {
      return count;
    }
    long[] words = all.words;
    int start = all.starts[chunk];
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[kept] = row;
      keys[kept] = keys[i];
      kept += (int) (~words[start + (row >>> 6)] >>> row) & 1;
    }
    return kept;
  }

  /** Takes in a sheet on the heap, of so many rows that had not ended. */
  void add(Sheet sheet, long rowCount) {
    synchronized (this) {
      List<Sheet> all = new ArrayList<>(sheets);
      Sheet newest = sheet;
      while (!all.isEmpty()
          && all.getLast().file == null
          && all.getLast().bytes() <= Math.min(JOINED_BYTES, 2 * newest.bytes())
          && newest.bytes() <= JOINED_BYTES) {
        newest = Sheet.join(all.removeLast(), newest);
      }
      all.add(newest);
      keep(all);
    }
    mark(sheet, rowCount);
  }

  /** Sets the bits of a sheet that it has been given, of at most so many rows. Counts them. */
  long mark(Sheet sheet, long rowCount) {
    Bits all = bits;
    all = all != null ? all : allocate();
    VarHandle.releaseFence();
    long[] words = all.words;
    long[] rows = new long[(int) Math.min(Batch.ROWS, rowCount)];
    long[] count = {0};
    Sheet.Cursor cursor = sheet.new Cursor();
    for (int chunk : sheet.chunks()) {
      int start = all.starts[chunk];
      cursor.forEach(
          chunk,
          stamp -> {
            stamp.mark(words, start, rows);
            count[0] += stamp.count();
          });
    }
    return count[0];
  }

  private synchronized Bits allocate() {
    int[] starts = new int[run.chunks().size() + 1];
    for (int i = 1; i < starts.length; i++) {
      starts[i] = starts[i - 1] + Math.ceilDiv(run.chunks().get(i - 1).rows(), Long.SIZE);
    }
    Bits all = new Bits(new long[starts[starts.length - 1]], starts);
    bits = all;
    keep(sheets);
    return all;
  }

  /**
   * Notes a checkpoint at a delta.
   *
   * @param replaced whether a file's number is of one that is no longer needed
   * @param written the new file's sheet, if it has one here. Its file must be open.
   */
  synchronized void saved(long delta, Predicate<Long> replaced, @Nullable Sheet written) {
    List<Sheet> kept = new ArrayList<>();
    List<Sheet> gone = new ArrayList<>();
    for (Sheet sheet : sheets) {
      boolean goes = sheet.file == null ? sheet.lastDelta <= delta : replaced.test(sheet.number);
      (goes ? gone : kept).add(sheet);
    }
    if (written != null) {
      retain(List.of(written));
      kept.addFirst(written);
    }
    savedThrough = delta;
    keep(kept);
    release(gone);
  }

  private void keep(List<Sheet> all) {
    sheets = List.copyOf(all);
    Bits marks = bits;
    long bytes = marks == null ? 0 : (long) Long.BYTES * marks.words.length;
    long last = lastDelta;
    for (Sheet sheet : all) {
      bytes += sheet.memoryBytes();
      last = Math.max(last, sheet.lastDelta);
    }
    lastDelta = last;
    budget.charge(bytes - charged);
    charged = bytes;
  }

  /** The sheets, whose files may close at any checkpoint. */
  synchronized List<Sheet> sheets() {
    return sheets;
  }

  /** What a checkpoint would free. */
  long unsavedBytes() {
    return sheets().stream().filter(it -> it.file == null).mapToLong(Sheet::memoryBytes).sum();
  }

  /** The sheets, which stay readable until they are given to {@link #release}. */
  synchronized List<Sheet> borrow() {
    retain(sheets);
    return sheets;
  }

  private static void retain(List<Sheet> sheets) {
    for (Sheet sheet : sheets) {
      if (sheet.file != null) {
        var _ = sheet.file.retain();
      }
    }
  }

  static void release(List<Sheet> sheets) {
    for (Sheet sheet : sheets) {
      if (sheet.file != null) {
        sheet.file.close();
      }
    }
  }

  private synchronized void close() {
    List<Sheet> last = sheets;
    bits = null;
    keep(List.of());
    release(last);
  }
}
