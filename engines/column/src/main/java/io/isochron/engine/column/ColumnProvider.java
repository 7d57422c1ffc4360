package io.isochron.engine.column;

import io.isochron.core.batch.Batch;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.engine.Engine;
import io.isochron.engine.EngineProvider;
import io.isochron.engine.columns.ColumnarEngine;
import io.isochron.engine.columns.Compression;
import io.isochron.engine.columns.LocatorPolicy;

/** Opens the column engine. */
public final class ColumnProvider implements EngineProvider {
  /** A smaller segment's keys cost little to read, and it is soon merged. */
  private static final long FEWEST_LOCATED_ROWS = 64L * Batch.ROWS;

  /** To read a larger segment's keys even once would hold up an apply for tens of milliseconds. */
  private static final long SURELY_LOCATED_ROWS = 1024L * Batch.ROWS;

  private final long fewestLocatedRows;
  private final long surelyLocatedRows;

  /**
   * A lower {@code isochron.fewestLocatedRows} gives small segments locators too. It is unset since
   * they gain no speed from them. Set it to test locators on small tables, as {@code isochron
   * torture} does; see journal/stamps-at-three-billion-rows.md.
   */
  public ColumnProvider() {
    this(Long.getLong("isochron.fewestLocatedRows", FEWEST_LOCATED_ROWS), SURELY_LOCATED_ROWS);
  }

  /** With the sizes of a {@link LocatorPolicy}, so that small tests reach its paths. */
  public ColumnProvider(long fewestLocatedRows, long surelyLocatedRows) {
    this.fewestLocatedRows = fewestLocatedRows;
    this.surelyLocatedRows = surelyLocatedRows;
  }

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
    return new ColumnarEngine(
        disk,
        memoryBytes,
        new ColumnarEngine.Design(
            new FileKind("COLM"),
            new FileKind("COLD"),
            Compression.NONE,
            new LocatorPolicy(fewestLocatedRows, surelyLocatedRows),
            StampedLayout::new));
  }
}
