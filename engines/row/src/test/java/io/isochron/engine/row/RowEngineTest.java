package io.isochron.engine.row;

import static io.isochron.testkit.engine.NumberedRows.apply;
import static io.isochron.testkit.engine.NumberedRows.count;
import static io.isochron.testkit.engine.NumberedRows.deletes;
import static io.isochron.testkit.engine.NumberedRows.keys;
import static io.isochron.testkit.engine.NumberedRows.settle;
import static io.isochron.testkit.engine.NumberedRows.upserts;
import static io.isochron.testkit.engine.NumberedRows.writers;
import static java.util.stream.LongStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import io.isochron.testkit.engine.NumberedRows;
import io.isochron.testkit.sim.SimDisk;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the row engine's work costs, counted in bytes and files. */
class RowEngineTest {
  private static final int PAGE = 17_000;

  private final SimDisk disk = new SimDisk(1);
  private final Engine engine = new RowEngine.Provider().open(disk.mount(), 1 << 20);
  private final Copy copy = engine.open(new CopyId(1, 0));

  private long bytesRead(Runnable call) {
    long before = disk.bytesRead();
    call.run();
    return disk.bytesRead() - before;
  }

  @Test
  void appliesAndRestoresMayBeFarLargerThanMemory() {
    apply(copy, upserts(range(0, 600_000)));
    apply(copy, deletes(range(0, 200_000).map(n -> 3 * n)));
    try (BatchCursor versions = copy.scan(Scan.history(0, 2, NumberedRows.FILLER));
        Copy restored =
            engine.restore(new CopyId(2, 0), new Snapshot(2, 0, NumberedRows.SCHEMA), versions)) {
      for (Copy each : List.of(copy, restored)) {
        assertThat(count(each, Scan.at(2))).isEqualTo(400_000);
        long[] spread = range(0, 6000).map(n -> n * 7919 % 600_000).toArray();
        assertThat(writers(each, 1, spread)).containsOnly(1L);
        assertThat(writers(each, 2, spread))
            .isEqualTo(LongStream.of(spread).mapToObj(n -> n % 3 == 0 ? 0L : 1L).toList());
      }
    }
  }

  @Test
  void strayFilesAmongTheCopiesAreLeftAlone() {
    apply(copy, upserts(range(0, 1)));
    copy.checkpoint();
    List<String> strays = List.of(".DS_Store", "1-0.0.tar", "lost+found");
    strays.forEach(name -> disk.mount().create(name).close());

    assertThat(engine.stored()).containsExactly(new CopyId(1, 0));
    copy.close();
    engine.drop(new CopyId(1, 0));
    assertThat(disk.mount().list()).isEqualTo(strays);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesStayFewWhenEveryStepOfUpkeepMeetsANewDelta(boolean truncating) {
    for (int delta = 1; delta <= 200; delta++) {
      apply(copy, upserts(range(0, 3)));
      copy.dropHistory(truncating ? delta / 2 : 0);
      copy.checkpoint();
      copy.maintain();
      assertThat(disk.openFiles()).isLessThan(10);
    }
    assertThat(writers(copy, 100, 0, 1, 2)).containsOnly(100L);
  }

  @Test
  void aBatchIsBoundedByWhatItTakesOnceUnpacked() {
    apply(copy, upserts(range(0, 10_000)));
    int[] neverWritten = IntStream.range(0, 1000).map(n -> ColumnIds.of(2 + n, false)).toArray();
    try (BatchCursor rows = copy.scan(Scan.at(1, neverWritten))) {
      rows.forEach(batch -> assertThat(batch.byteSize()).isLessThanOrEqualTo(Batch.BYTES));
    }
  }

  @Test
  void anApplyReadsNoEarlierRows() {
    apply(copy, upserts(range(0, 100_000)));
    assertThat(bytesRead(() -> apply(copy, upserts(range(0, 10_000).map(n -> 10 * n)))))
        .isLessThan(1000);
  }

  @Test
  void lookupsAndShortRangesReadAboutOnePage() {
    for (int run = 0; run < 4; run++) {
      int offset = run;
      apply(copy, upserts(range(0, 5000).map(n -> 5 * n + offset)));
    }
    writers(copy, 4, 4);
    assertThat(bytesRead(() -> range(0, 100).forEach(n -> writers(copy, 4, 250 * n))))
        .isLessThan(115 * PAGE);
    assertThat(bytesRead(() -> range(0, 100).forEach(n -> writers(copy, 4, 250 * n + 4))))
        .isLessThan(15 * PAGE);
    Scan range = Scan.at(4).within(new KeyRange(keys(1000).get(0), keys(1010).get(0)));
    assertThat(bytesRead(() -> assertThat(count(copy, range)).isEqualTo(8))).isLessThan(5 * PAGE);
  }

  @Test
  void readingTheLatestDeltaCostsNoMoreAsHistoryGrows() {
    apply(copy, upserts(range(0, 10_000)));
    long atFirst = bytesRead(() -> count(copy, Scan.at(1)));
    for (int delta = 0; delta < 100; delta++) {
      apply(copy, upserts(range(0, 2500).map(n -> 4 * n)));
      settle(copy);

      assertThat(bytesRead(() -> count(copy, Scan.at(copy.applied())))).isLessThan(2 * atFirst);
      assertThat(disk.openFiles()).isLessThan(16);
    }
  }

  @Test
  void smallDeltasTouchNoFileUntilACheckpoint() {
    long operations = disk.operations();
    for (int delta = 1; delta <= 1500; delta++) {
      apply(copy, upserts(LongStream.of(delta % 2)));
      settle(copy);
    }
    assertThat(disk.operations()).isEqualTo(operations);
    for (int pass = 0; pass < 2; pass++) {
      // One key's versions fill many pages: first of a run on the heap, then of history.
      for (long delta = 1; delta <= 1500; delta++) {
        assertThat(writers(copy, delta, 0, 1)).containsExactly(delta & ~1, delta - 1 | 1);
      }
      copy.checkpoint();
    }
    assertThat(disk.files()).hasSize(3);
  }

  @Test
  void deletingEveryRowGivesBackAllSpaceOnceHistoryIsDropped() {
    apply(copy, upserts(range(0, 50_000)));
    apply(copy, deletes(range(0, 50_000)));
    copy.dropHistory(2);
    settle(copy);
    copy.checkpoint();
    assertThat(disk.files()).hasSize(1);
  }
}
