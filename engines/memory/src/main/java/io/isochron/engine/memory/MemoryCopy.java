package io.isochron.engine.memory;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.FoundRows;
import io.isochron.core.batch.RowGatherer;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.YieldPoint;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.MappedCopy;
import io.isochron.engine.Scan;
import io.isochron.engine.rows.MergePolicy;
import io.isochron.engine.rows.Merges;
import io.isochron.engine.rows.Run;
import io.isochron.engine.rows.RunCopy;
import io.isochron.engine.rows.Runs;
import io.isochron.engine.rows.packing.PackedRows;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A copy whose recent deltas are {@link ResidentRows}. Each delta is also written as a run, so a
 * checkpoint has only to sync. Those runs answer what memory cannot: reads of the deltas that it
 * has forgotten, and while the copy does not fit, all reads but those of its {@link HotRows}.
 */
final class MemoryCopy implements Copy {
  private static final MergePolicy IN_UPKEEP = new MergePolicy(8, 0.33, 0.4);

  /** A merge costs several applies, and while memory is plentiful it gains only quicker scans. */
  private static final MergePolicy WHEN_PLENTIFUL = new MergePolicy(16, 0.6, 0.67);

  /** A smaller copy is merged or loaded in a moment. */
  private static final long LARGE_BYTES = 4 << 20;

  /** An apply merges only if upkeep has fallen far behind, or memory is short. */
  private static final MergePolicy IN_APPLY = new MergePolicy(48, 0.7, 0.84);

  private static final MergePolicy WHEN_SHORT = new MergePolicy(8, 0.15, 0.18);

  private final RunCopy runs;
  private final Residents residents;
  private final HotRows hot;
  private volatile ResidentRows resident;

  /** Until then it does not count as a copy that memory is too short for. */
  private volatile boolean awaitsFirstLoad;

  /** Held while rows are added to memory. Readers take no lock. */
  private final ReentrantLock writing = new ReentrantLock();

  private MemoryCopy(RunCopy runs, Residents residents) {
    this.runs = runs;
    this.residents = residents;
    hot = new HotRows(residents, () -> runs.read(Runs::currentBytes));
    resident = residents.admit(runs);
    resident.evict();
  }

  /** Takes over the runs, and reads their current rows into memory if they fit. */
  static MemoryCopy open(RunCopy runs, Residents residents) {
    MemoryCopy copy = new MemoryCopy(runs, residents);
    try {
      copy.tryToLoad();
    } catch (IsochronException e) {
      runs.close();
      throw e;
    }
    residents.countCopies(1);
    return copy;
  }

  /** Fills memory while a snapshot is being written, which spares reading that back. */
  static final class Restore implements RunCopy.Opener {
    private final RunCopy runs;
    private final Residents residents;
    private final ResidentRows rows;
    private final ResidentRows.NextRun run;
    private long rowBytes;
    private boolean isKept;

    Restore(RunCopy runs, Residents residents) {
      this.runs = runs;
      this.residents = residents;
      rows = residents.admit(runs);
      run = rows.nextRun();
    }

    @Override
    public void add(PackedRows more) {
      // Only its whole size can say whether it is worth evicting another.
      rowBytes += more.starts()[more.size()];
      if (!rows.isEvicted() && !residents.hasRoomToSpare(rowBytes)) {
        rows.evict();
      }
      run.add(more);
    }

    @Override
    public Copy open() {
      run.finish();
      if (rows.isEvicted()) {
        return MemoryCopy.open(runs, residents);
      }
      MemoryCopy copy = new MemoryCopy(runs, residents);
      copy.resident = rows;
      isKept = true;
      residents.countCopies(1);
      return copy;
    }

    @Override
    public void close() {
      run.close();
      if (!isKept) {
        rows.evict();
      }
    }
  }

  /**
   * As {@link #open}, but many rows are left for upkeep to read, and the runs answer until then.
   */
  static MemoryCopy openAtOnce(RunCopy runs, Residents residents) {
    if (runs.read(Runs::currentBytes) < LARGE_BYTES) {
      return open(runs, residents);
    }
    MemoryCopy copy = new MemoryCopy(runs, residents);
    copy.awaitsFirstLoad = true;
    return copy;
  }

  private boolean tryToLoad() {
    return runs.read(
        stored -> residents.wouldKeep(stored.currentBytes()) && load(stored.current()));
  }

  private boolean load(List<Run> stored) {
    ResidentRows loaded = residents.admit(runs);
    try (ResidentRows.NextRun run = loaded.nextRun()) {
      Merges.current(stored, true, ColumnIds.CURRENT, run::add, _ -> {});
      run.finish();
    } catch (IsochronException e) {
      loaded.evict();
      throw e;
    }
    resident = loaded;
    return !loaded.isEvicted();
  }

  @Override
  public long applied() {
    return runs.applied();
  }

  @Override
  public long durable() {
    return runs.durable();
  }

  @Override
  public long historyFloor() {
    return runs.historyFloor();
  }

  @Override
  public void apply(long delta, Schema schema, BatchCursor changes) {
    runs.learnKey(schema);
    writing.lock();
    try (ResidentRows.NextRun run = resident.nextRun()) {
      if (resident.hasGrown()) {
        resident.merge(isShort() ? WHEN_SHORT : IN_APPLY);
      }
      hot.during(() -> runs.apply(delta, changes, alsoForgetting(run)));
    } finally {
      writing.unlock();
    }
  }

  private RunCopy.Observer alsoForgetting(RunCopy.Observer run) {
    return new RunCopy.Observer() {
      @Override
      public void add(PackedRows rows) {
        hot.forget(rows);
        run.add(rows);
      }

      @Override
      public void finish() {
        run.finish();
      }
    };
  }

  @Override
  public void applyAll(Schema schema, List<Delta> deltas) {
    apply(deltas.getLast().delta(), schema, RunCopy.asOneRun(deltas));
  }

  private boolean isShort() {
    return residents.memory.freeBytes() < residents.memory.budget() / 4;
  }

  @Override
  public List<StoredRow> lookup(long delta, BytesVector keys) {
    ResidentRows rows = resident;
    List<StoredRow> found = rows.lookup(delta, keys);
    if (found == null) {
      return FoundRows.inTurn(keys.size(), key -> lookUpEvicted(delta, keys.get(key)));
    }
    if (rows.isWholeAt(delta)) {
      return found;
    }
    return FoundRows.inTurn(
        found.size(),
        key ->
            found.get(key).exists()
                ? found.get(key)
                : runs.lookup(delta, BytesVector.of(keys.get(key))).getFirst());
  }

  @Override
  public Batch gather(long delta, BytesVector keys, int[] columns, int mostBytes) {
    Batch rows = resident.gather(delta, keys, new RowGatherer(columns, keys.size(), mostBytes));
    return rows != null ? rows : Copy.super.gather(delta, keys, columns, mostBytes);
  }

  private StoredRow lookUpEvicted(long delta, byte[] key) {
    StoredRow row = hot.find(key, delta);
    if (row == null) {
      long ticket = hot.ticket();
      boolean isCurrent = delta >= runs.applied();
      row = runs.lookup(delta, BytesVector.of(key)).getFirst();
      if (isCurrent) {
        hot.offer(key, row, ticket);
      }
    }
    return row;
  }

  @Override
  public boolean looksUpInMemory(long delta) {
    return resident.isWholeAt(delta);
  }

  @Override
  public boolean looksUpInMemory(long delta, List<byte[]> keys) {
    return looksUpInMemory(delta)
        || resident.isEvicted() && keys.stream().allMatch(key -> hot.find(key, delta) != null);
  }

  @Override
  public MappedCopy.@Nullable Layout layout(long[] known) {
    long applied = runs.applied();
    return resident.layout(applied, known);
  }

  @Override
  public BatchCursor scan(Scan scan) {
    BatchCursor inMemory = resident.scan(scan);
    return inMemory != null ? inMemory : runs.scan(scan);
  }

  @Override
  public void checkpoint() {
    runs.checkpoint();
  }

  @Override
  public boolean maintain() {
    // Applies wait for a load, and evict copies for the memory that a merge would free.
    boolean inMemory =
        resident.isEvicted() || isShort() ? YieldPoint.inAHurry(this::tidyMemory) : tidyMemory();
    if (resident.isEvicted()) {
      hot.resize();
    } else {
      hot.clear();
    }
    boolean more = runs.maintain() || inMemory;
    residents.memory.trim();
    while (!more && residents.memory.prepareSlab()) {
      // A write then finds its pages ready, which in a virtual machine can halve its time.
    }
    return more;
  }

  private boolean tidyMemory() {
    return resident.isEvicted() ? tryToReturn() : resident.merge(upkeepPolicy());
  }

  private MergePolicy upkeepPolicy() {
    if (resident.memoryBytes() >= LARGE_BYTES
        && residents.memory.freeBytes() > residents.memory.budget() / 2) {
      return WHEN_PLENTIFUL;
    }
    return isShort() ? WHEN_SHORT : IN_UPKEEP;
  }

  private boolean tryToReturn() {
    if (awaitsFirstLoad) {
      writing.lock();
    } else if (!writing.tryLock()) {
      return false;
    }
    try {
      boolean loaded = tryToLoad();
      residents.countCopies(awaitsFirstLoad ? 1 : 0);
      awaitsFirstLoad = false;
      return loaded;
    } finally {
      writing.unlock();
    }
  }

  @Override
  public void dropHistory(long floor) {
    runs.dropHistory(floor);
  }

  @Override
  public void addHistory(long floor, BatchCursor ended, Consumer<Runnable> asUpkeep) {
    runs.addHistory(floor, ended, asUpkeep);
  }

  @Override
  public List<Extent> extents() {
    return runs.extents();
  }

  @Override
  public void verify() {
    runs.verify();
  }

  @Override
  public void close() {
    residents.countCopies(awaitsFirstLoad ? 0 : -1);
    resident.evict();
    hot.clear();
    runs.close();
  }
}
