package io.isochron.engine.row;

import static io.isochron.testkit.engine.NumberedRows.FILLER;
import static io.isochron.testkit.engine.NumberedRows.SCHEMA;
import static io.isochron.testkit.engine.NumberedRows.settle;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.schema.IndexKey;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import io.isochron.testkit.engine.NumberedRows;
import io.isochron.testkit.sim.SimDisk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IndexTest {
  private static final long FIRST_SEED = Long.getLong("seed", 1);
  private static final IndexKey KEY = new IndexKey(List.of(FILLER));

  private static Copy open(SimDisk disk, List<IndexKey> indexes) {
    Copy copy = new RowEngine.Provider().open(disk.mount(), 64 << 10).open(new CopyId(1, 0));
    copy.keepIndexes(SCHEMA, indexes);
    return copy;
  }

  private static BatchCursor upserts(LongStream keys, SplittableRandom random, int values) {
    return NumberedRows.upserts(keys)
        .map(
            batch -> {
              BytesVector texts = new BytesVector(0);
              random.ints(batch.rows(), 0, values).forEach(n -> texts.append(text(n)));
              return batch.with(FILLER, texts);
            });
  }

  private static byte[] text(int number) {
    return ("value " + number).getBytes(UTF_8);
  }

  @Test
  void aBuiltIndexListsEveryRetainedVersionThroughCrashesDropsAndMerges() {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + 12; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      SimDisk disk = new SimDisk(seed);
      List<IndexKey> wanted = List.of();
      Copy copy = open(disk, wanted);
      for (int step = 0; step < 80; step++) {
        switch (random.nextInt(12)) {
          case 0 -> {
            wanted = random.nextInt(3) == 0 ? List.of() : List.of(KEY);
            copy.keepIndexes(SCHEMA, wanted);
          }
          case 1 -> {
            disk.powerLoss();
            copy = open(disk, wanted);
          }
          case 2, 3 -> copy.checkpoint();
          case 4, 5 -> copy.maintain();
          case 6 -> copy.dropHistory(random.nextLong(copy.applied() + 1));
          default -> {
            int count = 1 + random.nextInt(random.nextInt(6) == 0 ? 6000 : 30);
            LongStream keys = random.longs(count, 0, 8000).sorted().distinct();
            NumberedRows.apply(copy, upserts(keys, random, 3000));
          }
        }
        if (copy.hasIndex(KEY) && step % 4 == 0) {
          assertListsAll(copy, seed);
        }
      }
      copy.keepIndexes(SCHEMA, List.of(KEY));
      settle(copy);
      copy.verify();
      assertListsAll(copy, seed);
    }
  }

  @Test
  void historyThatIsAddedLateIsListedTooEvenAfterACrash() {
    SplittableRandom random = new SplittableRandom(1);
    Copy source = open(new SimDisk(1), List.of());
    for (int delta = 0; delta < 3; delta++) {
      NumberedRows.apply(source, upserts(LongStream.range(0, 2000), random, 3000));
    }
    long last = source.applied();
    for (boolean crashes : List.of(false, true)) {
      SimDisk disk = new SimDisk(2);
      Copy copy =
          new RowEngine.Provider()
              .open(disk.mount(), 64 << 10)
              .restore(
                  new CopyId(1, 0),
                  new Snapshot(last, last, SCHEMA),
                  source.scan(Scan.history(last, last, FILLER)));
      copy.keepIndexes(SCHEMA, List.of(KEY));
      settle(copy);

      copy.addHistory(0, source.scan(Scan.ended(0, last, FILLER).inOrder()), Runnable::run);
      assertThat(copy.hasIndex(KEY)).isFalse();
      if (crashes) {
        copy.checkpoint();
        disk.powerLoss();
        copy = open(disk, List.of(KEY));
      }
      settle(copy);

      assertThat(copy.historyFloor()).isZero();
      assertListsAll(copy, 1);
    }
  }

  private static void assertListsAll(Copy copy, long seed) {
    Map<Integer, BytesVector> listed = new HashMap<>();
    try (BatchCursor all = copy.scan(Scan.history(copy.historyFloor(), copy.applied(), FILLER))) {
      for (Batch batch = all.next(); batch != null; batch = all.next()) {
        int[] hashes = KEY.hashes(batch, SCHEMA);
        for (int row = 0; row < hashes.length; row++) {
          BytesVector keys =
              listed.computeIfAbsent(hashes[row], it -> copy.keysByIndex(KEY, it, 999));
          int place = keys.lowerBound(batch.keys().get(row));
          if (place == keys.size() || keys.compare(place, batch.keys(), row) != 0) {
            throw new AssertionError("a version is not listed, with -Dseed=" + seed);
          }
        }
      }
    }
  }

  @Test
  void aLookupReadsAPageOrTwoAndDroppedHistoryOrIndexesGiveTheirRoomBack() {
    SimDisk disk = new SimDisk(1);
    SplittableRandom random = new SplittableRandom(1);
    Copy copy = open(disk, List.of(KEY));
    for (int delta = 0; delta < 30; delta++) {
      NumberedRows.apply(copy, upserts(LongStream.range(0, 2000), random, Integer.MAX_VALUE));
      copy.dropHistory(copy.applied());
      settle(copy);
    }
    long before = disk.bytesRead();
    assertThat(copy.keysByIndex(KEY, 12345, 10).size()).isZero();
    assertThat(disk.bytesRead() - before).isLessThan(10_000);

    long indexed = disk.usedBytes();
    copy.keepIndexes(SCHEMA, List.of());
    copy.checkpoint();
    assertThat(indexed - disk.usedBytes()).isBetween(2000L * 12, 3 * 2000L * 16);
  }

  @Test
  void theHashesThatIndexesStoreNeverChange() {
    assertThat(IndexKey.hashes(List.of(BytesVector.of(text(1)), LongVector.filled(-7, 1))))
        .containsExactly(787333833);
  }

  @Test
  void theEntriesThatWaitForACheckpointShareOneBudget() {
    SimDisk disk = new SimDisk(1);
    SplittableRandom random = new SplittableRandom(1);
    Engine engine = new RowEngine.Provider().open(disk.mount(), 1 << 20);
    for (int shard = 0; shard < 64; shard++) {
      Copy copy = engine.open(new CopyId(1, shard));
      copy.keepIndexes(SCHEMA, List.of(KEY));
      NumberedRows.apply(copy, upserts(LongStream.range(0, 800), random, 3000));
      assertListsAll(copy, 1);
    }
    assertThat(disk.files()).filteredOn(file -> file.contains("annex")).hasSizeBetween(48, 63);
  }
}
