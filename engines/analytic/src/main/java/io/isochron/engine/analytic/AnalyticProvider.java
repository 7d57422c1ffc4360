package io.isochron.engine.analytic;

import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.engine.Engine;
import io.isochron.engine.EngineProvider;
import io.isochron.engine.columns.ColumnarEngine;
import io.isochron.engine.columns.LocatorPolicy;

/** Opens the analytic engine. */
public final class AnalyticProvider implements EngineProvider {
  private static final ColumnarEngine.Design DESIGN =
      new ColumnarEngine.Design(
          new FileKind("ANAM"),
          new FileKind("ANAD"),
          new Zstd(),
          LocatorPolicy.never(),
          PartLayout::new);

  @Override
  public String name() {
    return "analytic";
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
