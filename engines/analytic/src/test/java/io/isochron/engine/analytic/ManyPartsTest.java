package io.isochron.engine.analytic;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.Scan;
import io.isochron.testkit.engine.NumberedRows;
import io.isochron.testkit.sim.SimDisk;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an ordered scan takes when upkeep has yet to merge a copy's parts. */
class ManyPartsTest {
  private static final int PARTS = 24;
  private static final int ROWS = 6000;
  private static final Scan HISTORY = Scan.history(0, PARTS, NumberedRows.FILLER);
  private static final Scan CHANGES = HISTORY.over(0, PARTS, true);

  private final SimDisk disk = new SimDisk(1);
  private final Engine engine = new AnalyticProvider().open(disk.mount(), 1 << 20);
  private final Copy copy = engine.open(new CopyId(1, 0));

  @BeforeEach
  void fill() {
    for (int part = 0; part < PARTS; part++) {
      long shift = part % 3;
      // Keys that lie far apart take room, and only keys are read to end another part's rows.
      NumberedRows.apply(
          copy,
          NumberedRows.upserts(
              LongStream.range(0, ROWS).map(row -> row * row * row * 1_000_003 + shift)));
    }
  }

  @AfterEach
  void close() {
    copy.close();
    engine.close();
  }

  @Test
  void changesOpenEachPartOnceAsHistoryDoes() {
    assertThat(bytesRead(CHANGES)).isLessThan(bytesRead(HISTORY) * 11 / 10);
  }

  private long bytesRead(Scan scan) {
    long before = disk.bytesRead();
    assertThat(NumberedRows.count(copy, scan)).isEqualTo(PARTS * ROWS);
    return disk.bytesRead() - before;
  }

  @Test
  void aCursorSaysWhatItHoldsOfEachPartUntilItEnds() {
    long chunkBytes = 90L * Batch.ROWS;
    for (Scan scan : List.of(HISTORY, CHANGES)) {
      AtomicLong held = new AtomicLong();
      try (BatchCursor rows = copy.scan(scan, held::addAndGet)) {
        assertThat(rows.next()).isNotNull();
        assertThat(held.get()).isBetween(PARTS * chunkBytes, 5 * PARTS * chunkBytes);
        rows.forEach(_ -> {});
        assertThat(held).hasValue(0);
      }
    }
  }
}
