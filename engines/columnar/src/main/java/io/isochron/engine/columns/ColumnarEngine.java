package io.isochron.engine.columns;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.engine.Copy;
import io.isochron.engine.Snapshot;
import io.isochron.engine.files.FileSet;
import io.isochron.engine.files.FolderEngine;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** An engine that keeps each copy as runs of column chunks, in a layout of its own. */
public final class ColumnarEngine extends FolderEngine {
  /** What sets one such engine apart. */
  public record Design(
      FileKind manifestKind,
      FileKind dataKind,
      Compression compression,
      LocatorPolicy locators,
      Function<RunStore, Layout<?>> layout) {}

  private final Design design;
  private final HeapAllowance budget;
  private final MergeRoom mergeRoom;
  private final AtomicInteger opened = new AtomicInteger();

  public ColumnarEngine(Disk disk, long memoryBytes, Design design) {
    super(disk);
    this.design = design;
    budget = new HeapAllowance(memoryBytes);
    mergeRoom = new MergeRoom(memoryBytes / 2);
  }

  @Override
  public boolean addsHistory() {
    return true;
  }

  @Override
  protected Copy open(Disk folder) {
    return open(folder, Manifest.EMPTY);
  }

  @Override
  protected Copy restore(Disk folder, Snapshot snapshot, BatchCursor versions) {
    Manifest blank =
        new Manifest(snapshot.delta(), snapshot.historyFloor(), List.of(), List.of(), List.of());
    ColumnarCopy<?> copy = open(folder, blank);
    try {
      copy.restore(versions);
      return copy;
    } catch (RuntimeException e) {
      copy.close();
      throw e;
    }
  }

  private ColumnarCopy<?> open(Disk folder, Manifest ifNew) {
    FileSet<Manifest> files =
        new FileSet<>(folder, design.manifestKind(), design.dataKind(), Manifest.class);
    RunStore store =
        new RunStore(
            files,
            design.compression(),
            budget,
            MergePolicy.inTurn(opened.getAndIncrement()),
            mergeRoom,
            design.locators());
    return new ColumnarCopy<>(
        files, store, design.layout().apply(store), files.found().orElse(ifNew));
  }
}
