package io.isochron.engine.memory;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.disk.Disk;
import io.isochron.engine.Copy;
import io.isochron.engine.Engine;
import io.isochron.engine.EngineProvider;
import io.isochron.engine.MappedCopy;
import io.isochron.engine.Snapshot;
import io.isochron.engine.files.FolderEngine;
import io.isochron.engine.rows.MergePolicy;
import io.isochron.engine.rows.Paging;
import io.isochron.engine.rows.RunCopy;
import io.isochron.engine.rows.RunMemory;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps its copies' current rows outside the heap, within one budget. */
public final class MemoryEngine extends FolderEngine {
  /** Its files serve only restarts and reads of the past, so they have coarse indexes... */
  private static final Paging PAGING = new Paging(16 << 10, 6);

  /** ...and are merged only before a restart would read several times the current rows. */
  private static final MergePolicy POLICY = new MergePolicy(48, 0.7, 0.84);

  private final RunCopy.Design design;
  private final Residents residents;

  private MemoryEngine(Disk disk, long memoryBytes, boolean shared) {
    super(disk);
    long heapBytes = memoryBytes / 32;
    design = new RunCopy.Design(new RunMemory(heapBytes), PAGING, POLICY);
    residents = new Residents(new OffHeap(memoryBytes - heapBytes, shared), heapBytes / 4);
  }

  @Override
  public boolean addsHistory() {
    return true;
  }

  @Override
  protected Copy open(Disk folder) {
    return MemoryCopy.openAtOnce(new RunCopy(folder, design), residents);
  }

  @Override
  protected Copy restore(Disk folder, Snapshot snapshot, BatchCursor versions) {
    return RunCopy.restore(
        folder, design, snapshot, versions, runs -> new MemoryCopy.Restore(runs, residents));
  }

  /** What its copies take of the budget for rows. */
  long usedBytes() {
    return residents.memory.budget() - residents.memory.freeBytes();
  }

  @Override
  public Optional<Memory> memory() {
    return Optional.of(new Memory(residents.memory.budget(), usedBytes(), shortage().isPresent()));
  }

  @Override
  public Optional<String> shortage() {
    return residents.shortage();
  }

  @Override
  public void close() {
    residents.memory.close();
  }

  /** Offers this engine as {@code memory}. */
  public static final class Provider implements EngineProvider {
    @Override
    public String name() {
      return "memory";
    }

    @Override
    public String family() {
      return "sorted-runs";
    }

    @Override
    public Engine open(Disk disk, long memoryBytes) {
      return new MemoryEngine(disk, memoryBytes, false);
    }

    @Override
    public Engine openShared(Disk disk, long memoryBytes) {
      return new MemoryEngine(disk, memoryBytes, true);
    }

    @Override
    public MappedCopy map(
        MemorySegment memory, MappedCopy.Layout layout, @Nullable MappedCopy earlier) {
      return MappedRuns.of(memory, layout, (MappedRuns) earlier);
    }
  }
}
