package io.isochron.engine.row;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.disk.Disk;
import io.isochron.engine.Copy;
import io.isochron.engine.Engine;
import io.isochron.engine.EngineProvider;
import io.isochron.engine.Snapshot;
import io.isochron.engine.files.FolderEngine;
import io.isochron.engine.row.index.IndexMemory;
import io.isochron.engine.row.index.IndexedCopy;
import io.isochron.engine.rows.MergePolicy;
import io.isochron.engine.rows.Paging;
import io.isochron.engine.rows.RunCopy;
import io.isochron.engine.rows.RunMemory;

/** Serves every read from sorted runs in files, a page at a time. */
public final class RowEngine extends FolderEngine {
  /** A lookup reads one page, which is one of the system's, and passes the other runs' filters. */
  private static final Paging PAGING = new Paging(4 << 10, 12);

  /**
   * Runs merge just before half their entries are garbage, which would double the cost of a scan.
   */
  private static final MergePolicy POLICY = new MergePolicy(16, 0.45, 0.48);

  private final RunCopy.Design design;
  private final IndexMemory indexMemory;

  private RowEngine(Disk disk, long memoryBytes) {
    super(disk);
    indexMemory = new IndexMemory(memoryBytes);
    design = new RunCopy.Design(new RunMemory(memoryBytes), PAGING, POLICY);
  }

  @Override
  public boolean addsHistory() {
    return true;
  }

  @Override
  protected Copy open(Disk folder) {
    return new IndexedCopy(new RunCopy(folder, design), folder, indexMemory);
  }

  @Override
  protected Copy restore(Disk folder, Snapshot snapshot, BatchCursor versions) {
    return RunCopy.restore(
        folder,
        design,
        snapshot,
        versions,
        runs -> () -> new IndexedCopy(runs, folder, indexMemory));
  }

  /** Offers this engine as {@code row}. */
  public static final class Provider implements EngineProvider {
    @Override
    public String name() {
      return "row";
    }

    @Override
    public String family() {
      return "sorted-runs";
    }

    @Override
    public Engine open(Disk disk, long memoryBytes) {
      return new RowEngine(disk, memoryBytes);
    }
  }
}
