package io.isochron.engine.memory;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.Scan;
import io.isochron.engine.rows.RunCopy;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A copy whose rows are in a {@link RowTable}. Each delta is also written as a sorted run, so a
 * checkpoint has only to sync. The runs answer what the table cannot: reads in key order, and reads
 * of versions whose memory has been reused.
 */
final class MemoryCopy implements Copy {
  // The share of a table's bytes that may be replaced rows before each kind of call clears some.
  private static final double GARBAGE_IN_UPKEEP = 0.25;
  private static final double GARBAGE_IN_APPLY = 0.4;
  private static final double GARBAGE_WHEN_SHORT = 0.05;

  private final RunCopy runs;
  private final RowTable table;
  private final OffHeap memory;

  /** Held by the table's one writer. Readers take no lock. */
  private final ReentrantLock writing = new ReentrantLock();

  /** Whether the table holds part of a delta that is not applied. */
  private boolean midDelta;

  private MemoryCopy(RunCopy runs, OffHeap memory) {
    this.runs = runs;
    this.memory = memory;
    table = new RowTable(memory, runs.applied());
  }

  /** Takes over the runs, and reads their current rows into memory. */
  static MemoryCopy load(RunCopy runs, OffHeap memory) {
    MemoryCopy copy = new MemoryCopy(runs, memory);
    try {
      runs.forEachCurrent(copy.table::put);
      return copy;
    } catch (IsochronException e) {
      copy.close();
      throw e;
    }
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
    writing.lock();
    try {
      invariant(!midDelta, "a copy is opened afresh after a failed apply");
      while (clearGarbage(GARBAGE_IN_APPLY)) {
        // Upkeep has fallen behind, or memory is short.
      }
      midDelta = true;
      runs.apply(delta, changes, table::put);
      midDelta = false;
    } finally {
      writing.unlock();
    }
  }

  private boolean clearGarbage(double allowedShare) {
    return !midDelta && table.clearChunk(memory.isShort() ? GARBAGE_WHEN_SHORT : allowedShare);
  }

  @Override
  public List<StoredRow> lookup(long delta, BytesVector keys) {
    return table.lookup(delta, keys, forgotten -> runs.lookup(delta, forgotten));
  }

  @Override
  public boolean looksUpInMemory(long delta) {
    return table.isWholeAt(delta);
  }

  @Override
  public BatchCursor scan(Scan scan) {
    BatchCursor inMemory = scan.ordered() || !scan.keys().isAll() ? null : table.scan(scan);
    return inMemory != null ? inMemory : runs.scan(scan);
  }

  @Override
  public void checkpoint() {
    runs.checkpoint();
  }

  @Override
  public boolean maintain() {
    boolean cleared = false;
    if (writing.tryLock()) {
      try {
        cleared = clearGarbage(GARBAGE_IN_UPKEEP);
      } finally {
        writing.unlock();
      }
    }
    boolean more = runs.maintain() || cleared;
    while (!more && memory.prepareOne()) {
      // A write then finds its pages ready, which in a virtual machine can halve its time.
    }
    return more;
  }

  @Override
  public void dropHistory(long floor) {
    runs.dropHistory(floor);
  }

  @Override
  public void verify() {
    runs.verify();
  }

  @Override
  public void close() {
    table.close();
    runs.close();
  }
}
