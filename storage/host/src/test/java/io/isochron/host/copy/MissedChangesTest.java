package io.isochron.host.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.testkit.sim.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissedChangesTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int VALUE = ColumnIds.of(1, false);
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column(ColumnIds.of(0, true), "key", DataType.BYTEA, true, null),
              new Column(VALUE, "value", DataType.BIGINT, false, null)),
          List.of(ColumnIds.of(0, true)));
  private static final int AFTER = 5;
  private static final int THROUGH = 25;

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final List<Batch> versions = new ArrayList<>();
  private final SortedMap<Long, List<String>> expected = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(longs = {0, 20_000, Long.MAX_VALUE})
  void theChangesComeBackByDeltaAndThenByKey(long runBytes) {
    for (int key = 0; key < 3000; key++) {
      live("%04d".formatted(key));
    }
    List<Batch> batches = new ArrayList<>();
    for (int from = 0, to; from < versions.size(); from = to) {
      to = Math.min(versions.size(), from + random.nextInt(1, 200));
      batches.add(Batch.concat(versions.subList(from, to)));
    }

    SimDisk disk = new SimDisk(1);
    SortedMap<Long, List<String>> found = new TreeMap<>();
    try (MissedChanges missed = new MissedChanges(AFTER, disk.mount(), "runs")) {
      missed.read(BatchCursor.of(batches), runBytes);
      for (long delta; (delta = missed.nextDelta()) != MissedChanges.NONE; ) {
        List<String> changes = new ArrayList<>();
        assertThat(found.tailMap(delta)).isEmpty();
        found.put(delta, changes);
        missed.take(SCHEMA).forEach(batch -> changes.addAll(describe(batch)));
      }
    }
    assertThat(found).as("-Dseed=" + SEED).isEqualTo(expected);
    assertThat(disk.files()).isEmpty();
    assertThat(disk.openFiles()).isZero();
  }

  /** Upserts and deletes a key at random, and notes the versions that a scan of changes gives. */
  private void live(String key) {
    long since = 0;
    for (long delta = 1; delta <= THROUGH; delta++) {
      boolean upserts = random.nextInt(3) > 0;
      if (random.nextInt(4) == 0 && (upserts || since > 0)) {
        if (delta > AFTER) {
          expected
              .computeIfAbsent(delta, _ -> new ArrayList<>())
              .add(key + (upserts ? " upsert " + delta : " delete null"));
          version(key, since, delta);
        }
        since = upserts ? delta : 0;
      }
    }
    version(key, since > AFTER ? since : 0, ColumnIds.CURRENT);
  }

  private void version(String key, long from, long to) {
    if (from > 0) {
      LongVector begins = LongVector.filled(from, 1);
      versions.add(
          new Batch(
              1,
              new int[] {ColumnIds.SYS_FROM, ColumnIds.KEY, ColumnIds.SYS_TO, VALUE},
              new Vector[] {
                begins, BytesVector.of(key.getBytes(UTF_8)), LongVector.filled(to, 1), begins
              }));
    }
  }

  private static List<String> describe(Batch changes) {
    LongVector values = changes.longs(VALUE);
    return IntStream.range(0, changes.rows())
        .mapToObj(
            row ->
                new String(changes.keys().get(row), UTF_8)
                    + (changes.longs(ColumnIds.OP).get(row) == ColumnIds.UPSERT
                        ? " upsert "
                        : " delete ")
                    + (values.isNull(row) ? null : values.get(row)))
        .toList();
  }
}
