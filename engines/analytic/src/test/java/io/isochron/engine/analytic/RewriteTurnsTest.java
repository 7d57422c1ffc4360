package io.isochron.engine.analytic;

import static io.isochron.testkit.engine.NumberedRows.apply;
import static io.isochron.testkit.engine.NumberedRows.settle;
import static io.isochron.testkit.engine.NumberedRows.upserts;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.LongStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.testkit.sim.SimDisk;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the shards of a table, which grow alike, are each rewritten whole. */
class RewriteTurnsTest {
  private static final int SHARDS = 32;
  private static final int ROWS = 4000;

  /** The smaller deltas are due by their rows, and the larger by their number. */
  @ParameterizedTest
  @ValueSource(ints = {ROWS / 125, ROWS / 40})
  void shardsOnDifferentNodesAreRewrittenAfterDifferentDeltas(int deltaRows) {
    Map<Long, Long> shardsByDelta =
        IntStream.range(0, SHARDS)
            .boxed()
            .collect(groupingBy(shard -> firstRewrite(shard, deltaRows), counting()));
    assertThat(shardsByDelta.keySet()).allMatch(delta -> delta >= 21 && delta <= 45);
    assertThat(shardsByDelta.values()).allMatch(shards -> shards <= SHARDS / 4);
  }

  private static long firstRewrite(int shard, int deltaRows) {
    SimDisk disk = new SimDisk(shard);
    try (Engine engine = new AnalyticProvider().open(disk.mount(), 1 << 24);
        Copy copy = engine.open(new CopyId(1, shard))) {
      apply(copy, upserts(range(0, ROWS).map(row -> row * SHARDS + shard)));
      List<String> first = disk.files();
      for (long next = ROWS; next < 4 * ROWS && disk.files().containsAll(first); ) {
        apply(copy, upserts(range(next, next + deltaRows).map(row -> row * SHARDS + shard)));
        settle(copy);
        next += deltaRows;
      }
      return copy.applied();
    }
  }
}
