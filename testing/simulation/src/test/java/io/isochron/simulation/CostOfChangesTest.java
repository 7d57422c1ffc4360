package io.isochron.simulation;

import static io.isochron.testkit.engine.NumberedRows.apply;
import static io.isochron.testkit.engine.NumberedRows.count;
import static io.isochron.testkit.engine.NumberedRows.upserts;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.ColumnIds;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.EngineProvider;
import io.isochron.engine.Scan;
import io.isochron.testkit.engine.NumberedRows;
import io.isochron.testkit.sim.SimDisk;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The two scans that {@code changes()} makes of an engine, counted in bytes read. */
class CostOfChangesTest {
  private static final int ROWS = 400_000;

  @ParameterizedTest
  @ValueSource(strings = {"row", "column", "memory", "analytic"})
  void aFewChangesAreFoundWithoutReadingTheTable(String name) {
    SimDisk disk = new SimDisk(1);
    EngineProvider provider =
        ServiceLoader.load(EngineProvider.class).stream()
            .map(ServiceLoader.Provider::get)
            .filter(it -> it.name().equals(name))
            .findAny()
            .orElseThrow();
    try (Copy copy = provider.open(disk.mount(), 256 << 20).open(new CopyId(1, 0))) {
      apply(copy, upserts(LongStream.range(0, ROWS)));
      apply(copy, upserts(LongStream.of(7, ROWS / 2, ROWS)));
      apply(copy, upserts(LongStream.of(8)));
      copy.checkpoint();
      NumberedRows.settle(copy);
      Scan all = Scan.history(1, 2, NumberedRows.FILLER);
      long whole = bytesRead(disk, copy, all, ROWS + 3);
      List<Scan.Bound> begunByTheSecond = List.of(new Scan.LongBound(ColumnIds.SYS_FROM, 2, 2));

      assertThat(bytesRead(disk, copy, all.over(1, 2, true), 5)).isLessThan(whole / 10);
      assertThat(bytesRead(disk, copy, all.over(3, 3, false).withBounds(begunByTheSecond), 3))
          .isLessThan(whole / 10);
    }
  }

  private static long bytesRead(SimDisk disk, Copy copy, Scan scan, long rows) {
    long before = disk.bytesRead();
    assertThat(count(copy, scan)).isEqualTo(rows);
    return disk.bytesRead() - before;
  }
}
