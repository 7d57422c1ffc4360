package io.isochron.engine.analytic;

import static io.isochron.testkit.engine.NumberedRows.apply;
import static io.isochron.testkit.engine.NumberedRows.deletes;
import static io.isochron.testkit.engine.NumberedRows.upserts;
import static java.util.stream.LongStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.StepsAhead;
import io.isochron.core.run.SystemScheduler;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import io.isochron.testkit.engine.NumberedRows;
import io.isochron.testkit.sim.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreAheadTest {
  private static final Scan ALL = Scan.history(0, 2, NumberedRows.FILLER);

  @Test
  void chunksThatOtherThreadsPackHoldTheSameVersions() {
    Snapshot snapshot = new Snapshot(2, 0, NumberedRows.SCHEMA);
    try (SystemScheduler helpers = new SystemScheduler(4, _ -> {});
        Engine engine = new AnalyticProvider().open(new SimDisk(1).mount(), 16 << 20);
        Copy source = engine.open(new CopyId(1, 0))) {
      apply(source, upserts(range(0, 100_000)));
      // Whole batches go into chunks as they are, and the others' rows are gathered.
      apply(source, deletes(range(0, 25_000).map(n -> 2 * n)));
      try (BatchCursor versions = source.scan(ALL);
          Copy restored =
              StepsAhead.offering(
                  helpers, () -> engine.restore(new CopyId(2, 0), snapshot, versions))) {
        assertThat(contents(restored)).isEqualTo(contents(source));
      }
    }
  }

  private static byte[] contents(Copy copy) {
    List<Batch> batches = new ArrayList<>();
    try (BatchCursor versions = copy.scan(ALL)) {
      versions.forEach(batches::add);
    }
    return PackedBatch.pack(Batch.concat(batches));
  }
}
