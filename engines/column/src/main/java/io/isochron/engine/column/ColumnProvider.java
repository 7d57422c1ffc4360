package io.isochron.engine.column;

import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.engine.Engine;
import io.isochron.engine.EngineProvider;
import io.isochron.engine.columns.ColumnarEngine;
import io.isochron.engine.columns.Compression;

/** Opens the column engine. */
public final class ColumnProvider implements EngineProvider {
  private static final ColumnarEngine.Design DESIGN =
      new ColumnarEngine.Design(
          new FileKind("COLM"), new FileKind("COLD"), Compression.NONE, StampedLayout::new);

  @Override
  public String name() {
    return "column";
  }

  @Override
  public String family() {
    return "columnar";
  }

  @Override
  public Engine open(Disk disk, long memoryBytes) {
    return new ColumnarEngine(disk, memoryBytes, DESIGN);
  }
}
