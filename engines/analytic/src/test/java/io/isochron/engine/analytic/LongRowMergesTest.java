package io.isochron.engine.analytic;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.BytesVector;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.Scan;
import io.isochron.testkit.engine.NumberedRows;
import io.isochron.testkit.sim.SimDisk;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LongRowMergesTest {
  private static final int PARTS = 16;
  private static final int ROW_BYTES = 2_000_000;
  private static final int MEMORY_BYTES = 32 << 20;

  /** Each part is one row, so a merge holds at once all that it reads. */
  @Test
  void aMergeTakesNoMoreLongRowsThanItHasRoomFor() {
    SimDisk disk = new SimDisk(1);
    try (Engine engine = new AnalyticProvider().open(disk.mount(), MEMORY_BYTES);
        Copy copy = engine.open(new CopyId(1, 0))) {
      for (int part = 0; part < PARTS; part++) {
        byte[] row = new byte[ROW_BYTES];
        new SplittableRandom(part).nextBytes(row);
        NumberedRows.apply(
            copy,
            NumberedRows.upserts(LongStream.of(part % 12))
                .map(batch -> batch.with(NumberedRows.FILLER, BytesVector.of(row))));
      }

      long before = disk.bytesRead();
      assertThat(copy.maintain()).isTrue();
      assertThat(disk.bytesRead() - before).isBetween(2L * ROW_BYTES, MEMORY_BYTES / 2L);

      NumberedRows.settle(copy);
      assertThat(NumberedRows.count(copy, Scan.at(PARTS))).isEqualTo(12);
      assertThat(NumberedRows.count(copy, Scan.history(0, PARTS))).isEqualTo(PARTS);
    }
  }
}
