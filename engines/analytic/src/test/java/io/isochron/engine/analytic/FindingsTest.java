package io.isochron.engine.analytic;

import static io.isochron.testkit.engine.NumberedRows.apply;
import static io.isochron.testkit.engine.NumberedRows.count;
import static io.isochron.testkit.engine.NumberedRows.deletes;
import static io.isochron.testkit.engine.NumberedRows.upserts;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.BatchCursor;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.testkit.sim.SimDisk;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a scan of the latest delta keeps of the last one's work. */
class FindingsTest {
  private static final int ROWS = 100_000;

  private final SimDisk disk = new SimDisk(1);
  private final Copy copy =
      new AnalyticProvider().open(disk.mount(), 1 << 24).open(new CopyId(1, 0));

  @Test
  void aScanAfterADeltaReadsOnlyTheKeysThatItCouldHaveChanged() {
    apply(copy, upserts(LongStream.range(0, ROWS)));
    apply(copy, deletes(LongStream.range(0, ROWS / 100).map(n -> 100 * n)));
    assertThat(count(copy, Scan.at(2))).isEqualTo(99_000);
    apply(copy, deletes(LongStream.range(0, 10)));
    long before = disk.bytesRead();
    assertThat(count(copy, Scan.at(3))).isEqualTo(98_991);
    assertThat(disk.bytesRead() - before).isLessThan(ROWS / 5);
  }

  @Test
  void scansStayRightAmongMergesAndScansOfEarlierDeltas() {
    SplittableRandom random = new SplittableRandom(1);
    BitSet live = new BitSet();
    live.set(0, ROWS);
    apply(copy, upserts(LongStream.range(0, ROWS)));
    for (int round = 0; round < 300; round++) {
      long expected = live.cardinality();
      try (BatchCursor earlier = copy.scan(Scan.at(copy.applied()))) {
        boolean deleting = random.nextBoolean();
        long[] keys =
            random.longs(100, 0, ROWS + 1000).map(n -> n - n % 50).distinct().sorted().toArray();
        LongStream.of(keys).forEach(key -> live.set((int) key, !deleting));
        apply(copy, deleting ? deletes(LongStream.of(keys)) : upserts(LongStream.of(keys)));
        if (random.nextInt(3) == 0) {
          copy.maintain();
        }
        if (random.nextInt(3) > 0) {
          assertThat(count(copy, Scan.at(copy.applied()))).isEqualTo(live.cardinality());
        }
        if (random.nextInt(3) == 0) {
          AtomicLong rows = new AtomicLong();
          earlier.forEach(batch -> rows.addAndGet(batch.rows()));
          assertThat(rows).hasValue(expected);
        }
      }
    }
  }
}
