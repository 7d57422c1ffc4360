package io.isochron.engine.memory;

import static io.isochron.testkit.engine.NumberedRows.apply;
import static io.isochron.testkit.engine.NumberedRows.count;
import static io.isochron.testkit.engine.NumberedRows.deletes;
import static io.isochron.testkit.engine.NumberedRows.keys;
import static io.isochron.testkit.engine.NumberedRows.settle;
import static io.isochron.testkit.engine.NumberedRows.upserts;
import static io.isochron.testkit.engine.NumberedRows.writers;
import static java.util.stream.LongStream.range;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.YieldPoint;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the memory engine answers without its disk, and how it keeps to its budget. */
class MemoryEngineTest {
  private static final CopyId ID = new CopyId(1, 0);

  private final SimDisk disk = new SimDisk(1);
  private final Engine engine = new MemoryEngine.Provider().open(disk.mount(), 16 << 20);
  private Copy copy = engine.open(ID);

  @AfterEach
  void close() {
    copy.close();
    engine.close();
  }

  @Test
  void aLargeCopyKeepsMoreGarbageWhileMemoryIsPlentiful() {
    try (Engine roomy = new MemoryEngine.Provider().open(new SimDisk(2).mount(), 1 << 30);
        Copy large = roomy.open(ID)) {
      apply(large, upserts(range(0, 400_000)));
      apply(large, upserts(range(0, 400_000)));
      settle(large);
      assertThat(large.looksUpInMemory(1)).isTrue();

      apply(large, upserts(range(0, 400_000)));
      apply(large, upserts(range(0, 400_000)));
      settle(large);
      assertThat(large.looksUpInMemory(1)).isFalse();
      assertThat(large.looksUpInMemory(4)).isTrue();
    }
  }

  private Copy restore(BatchCursor upserts) {
    return engine.restore(
        new CopyId(2, 0),
        new Snapshot(1, 0, NumberedRows.SCHEMA),
        upserts.map(
            rows ->
                rows.without(ColumnIds.OP)
                    .with(ColumnIds.SYS_FROM, LongVector.filled(1, rows.rows()))
                    .with(ColumnIds.SYS_TO, LongVector.filled(ColumnIds.CURRENT, rows.rows()))));
  }

  @Test
  void aRestoreFillsMemoryWithoutReadingItsFileBack() {
    long before = disk.bytesRead();
    try (Copy restored = restore(upserts(range(0, 50_000)))) {
      assertThat(restored.looksUpInMemory(1)).isTrue();
      assertThat(writers(restored, 1, 0, 49_999, 50_000)).containsExactly(1L, 1L, 0L);
      assertThat(disk.bytesRead() - before).isLessThan(100_000);
    }
  }

  @Test
  void aRestoreThatDoesNotFitOrFailsTakesNoMemoryFromOthers() {
    apply(copy, upserts(range(0, 90_000)));
    Engine.Memory before = engine.memory().orElseThrow();
    BatchCursor breakingOff =
        upserts(range(0, 10_000))
            .beforeEnd(
                () -> {
                  throw SqlState.UNAVAILABLE.error("its source is gone");
                });
    assertThatThrownBy(() -> restore(breakingOff)).hasMessage("its source is gone");
    assertThat(engine.memory()).contains(before);

    try (Copy restored = restore(upserts(range(0, 90_000)))) {
      assertThat(copy.looksUpInMemory(1)).isTrue();
      assertThat(restored.looksUpInMemory(1)).isFalse();
      assertThat(writers(restored, 1, 0, 89_999)).containsExactly(1L, 1L);
    }
  }

  @Test
  void aLargeCopyServesAndAppliesBeforeItHasReloaded() {
    try (Engine roomy = new MemoryEngine.Provider().open(new SimDisk(2).mount(), 1 << 30)) {
      try (Copy large = roomy.open(ID)) {
        apply(large, upserts(range(0, 400_000)));
        large.checkpoint();
      }
      try (Copy large = roomy.open(ID)) {
        assertThat(large.looksUpInMemory(1)).isFalse();
        assertThat(roomy.shortage()).isEmpty();
        apply(large, deletes(range(0, 100)));
        assertThat(writers(large, 2, 99, 100)).containsExactly(0L, 1L);

        settle(large);
        assertThat(large.looksUpInMemory(2)).isTrue();
        assertThat(writers(large, 2, 99, 100)).containsExactly(0L, 1L);
        assertThat(roomy.shortage()).isEmpty();
      }
    }
  }

  @Test
  void recentAndUnchangedRowsAreReadFromMemory() {
    apply(copy, upserts(range(0, 20_000)));
    apply(copy, upserts(range(0, 15_000)));
    settle(copy);
    assertThat(copy.looksUpInMemory(1)).isFalse();
    BatchCursor changes = deletes(range(0, 10_000));
    apply(
        copy,
        () -> {
          long read = disk.bytesRead();
          assertThat(copy.looksUpInMemory(2)).isTrue();
          assertThat(writers(copy, 2, 0, 19_999, 20_000)).containsExactly(2L, 1L, 0L);
          assertThat(writers(copy, 1, 19_999)).containsExactly(1L);
          assertThat(count(copy, Scan.at(2, NumberedRows.FILLER))).isEqualTo(20_000);
          assertThat(disk.bytesRead()).isEqualTo(read);
          return changes.next();
        });
    assertThat(writers(copy, 3, 0, 10_000)).containsExactly(0L, 2L);
    assertThat(writers(copy, 1, 0, 10_000)).containsExactly(1L, 1L);
  }

  @Test
  void theMemoryOfReplacedAndDeletedRowsIsReusedEvenWithoutUpkeep() {
    apply(copy, upserts(range(0, 40_000)));
    for (long round = 0; round < 60; round++) {
      long first = 10_000 * (round + 4);
      long offset = round % 4;
      apply(copy, upserts(range(0, 10_000).map(n -> 4 * n + offset)));
      apply(copy, upserts(range(first, first + 10_000)));
      apply(copy, deletes(range(first, first + 10_000)));
    }
    assertThat(count(copy, Scan.at(copy.applied()))).isEqualTo(40_000);
  }

  @Test
  void aCopyThatDoesNotFitIsServedFromDiskAndTakesNothingFromSmallerOnes() {
    try (Copy large = engine.open(new CopyId(2, 0))) {
      apply(large, upserts(range(0, 100_000)));
      assertThat(large.looksUpInMemory(1)).isTrue();
      apply(copy, upserts(range(0, 70_000)));
      assertThat(copy.looksUpInMemory(1)).isTrue();
      assertThat(large.looksUpInMemory(1)).isFalse();

      assertThat(engine.shortage()).get().asString().contains("the 1 largest of its 2 copies");

      apply(large, deletes(range(0, 100)));
      large.checkpoint();
      long read = disk.bytesRead();
      settle(large);
      assertThat(disk.bytesRead() - read).as("bytes read in trying to return").isZero();
      assertThat(writers(large, 2, 99, 100)).containsExactly(0L, 1L);
      assertThat(count(large, Scan.at(2))).isEqualTo(99_900);

      apply(copy, deletes(range(1000, 70_000)));
      settle(copy);
      settle(large);
      assertThat(large.looksUpInMemory(2)).isTrue();
      assertThat(engine.shortage()).isEmpty();
      assertThat(writers(large, 2, 99, 100)).containsExactly(0L, 1L);
    }
  }

  @Test
  void theRowsInUseOfACopyThatDoesNotFitStayInMemory() {
    apply(copy, upserts(range(0, 200_000)));
    assertThat(copy.looksUpInMemory(1)).isFalse();
    long[] busy = range(0, 500).map(n -> 397 * n).toArray();
    writers(copy, 1, busy);
    // Several times what fits is read once, between reads of the busy rows.
    for (long first = 0; first < 100_000; first += 5000) {
      writers(copy, 1, range(first, first + 5000).toArray());
      long read = disk.bytesRead();
      assertThat(writers(copy, 1, busy)).containsOnly(1L);
      assertThat(disk.bytesRead()).isEqualTo(read);
      assertThat(engine.memory().orElseThrow().usedBytes()).isLessThan(6 << 20);
    }
    assertThat(copy.looksUpInMemory(1, List.of(keys(397).get(0)))).isTrue();
    assertThat(copy.looksUpInMemory(1, List.of(keys(199_999).get(0)))).isFalse();

    apply(copy, upserts(LongStream.of(397)));
    apply(copy, deletes(LongStream.of(794)));
    for (int round = 0; round < 2; round++) {
      assertThat(writers(copy, 1, 0, 397, 794)).containsExactly(1L, 1L, 1L);
      assertThat(writers(copy, 3, 0, 397, 794)).containsExactly(1L, 2L, 0L);
    }
    copy.close();
    assertThat(engine.memory().orElseThrow().usedBytes()).isZero();
    copy = engine.open(ID);
  }

  @Test
  void readersBesideAppliesAndUpkeepGetTheRowOfTheirDelta() {
    apply(copy, upserts(range(0, 200_000)));
    AtomicBoolean done = new AtomicBoolean();
    Runnable reader =
        () -> {
          SplittableRandom random = new SplittableRandom();
          while (!done.get()) {
            long delta = Math.max(1, copy.applied() - random.nextInt(8) / 6);
            long key = random.nextInt(random.nextInt(8) == 0 ? 200_000 : 8);
            // Each delta from 2 on writes one of the first eight keys, and every third deletes it.
            long last = key < 8 ? delta - Math.floorMod(delta - key, 8) : 1;
            long writer = last < 2 ? 1 : last % 3 == 0 ? 0 : last;
            assertThat(writers(copy, delta, key))
                .as("%d at %d", key, delta)
                .containsExactly(writer);
          }
        };
    var readers =
        Stream.generate(() -> CompletableFuture.runAsync(reader, Thread.ofPlatform()::start))
            .limit(3)
            .toList();
    try {
      for (long delta = 2; delta < 10_000; delta++) {
        LongStream key = LongStream.of(delta % 8);
        apply(copy, delta % 3 == 0 ? deletes(key) : upserts(key));
        if (delta % 100 == 0) {
          settle(copy);
        }
      }
    } finally {
      done.set(true);
    }
    readers.forEach(CompletableFuture::join);
    assertThat(copy.looksUpInMemory(copy.applied())).isFalse();
  }

  @Test
  void aRowThatIsReadWhileAnApplyReplacesItIsNotKept() {
    apply(copy, upserts(range(0, 200_000)));
    BatchCursor changes = upserts(range(0, 30_000));
    apply(
        copy,
        () -> {
          assertThat(writers(copy, 1, 0)).containsExactly(1L);
          return changes.next();
        });
    assertThat(writers(copy, 2, 0)).containsExactly(2L);
  }

  @Test
  void aMergeThatCannotFitIsNotBegunAndNewerRunsStillMerge() {
    apply(copy, upserts(range(0, 100_000)));
    apply(copy, upserts(range(0, 25_000)));
    assertThat(stepsOfUpkeep()).isZero();

    for (long first = 0; first < 14 * 400; first += 400) {
      apply(copy, upserts(range(first, first + 400)));
      settle(copy);
    }
    assertThat(copy.looksUpInMemory(3)).as("a delta that a merge forgets").isFalse();
    assertThat(copy.looksUpInMemory(16)).isTrue();
    assertThat(writers(copy, 16, 0, 5599, 5600, 25_000)).containsExactly(3L, 16L, 2L, 1L);
  }

  @Test
  void aMergeThatProvedTooLargeWaitsForMoreRoom() {
    try (Copy other = engine.open(new CopyId(2, 0))) {
      apply(other, upserts(range(0, 75_000)));
      // Its rows grow, so the merge is far larger than the oldest run suggests.
      apply(copy, upserts(range(0, 50_000)).map(batch -> batch.without(NumberedRows.FILLER)));
      apply(copy, upserts(range(0, 50_000)));
      assertThat(stepsOfUpkeep()).isPositive();
      assertThat(copy.looksUpInMemory(1)).isTrue();
      assertThat(stepsOfUpkeep()).isZero();
    }
    apply(copy, upserts(range(0, 40_000)));
    settle(copy);
    assertThat(copy.looksUpInMemory(1)).isFalse();
    assertThat(copy.looksUpInMemory(3)).isTrue();
  }

  /** A merge passes a yield point after each group of rows. */
  private int stepsOfUpkeep() {
    AtomicInteger steps = new AtomicInteger();
    var _ = YieldPoint.with(steps::incrementAndGet, copy::maintain);
    return steps.get();
  }

  @Test
  void copiesShareOneBudgetAndClosingGivesItBack() {
    MemoryEngine memory = (MemoryEngine) engine;
    apply(copy, upserts(range(0, 20_000)));
    long alone = memory.usedBytes();
    try (Copy other = engine.open(new CopyId(2, 0))) {
      apply(other, upserts(range(0, 70_000)));
      apply(other, upserts(range(0, 50_000)));
      settle(other);
      for (long key = 0; key < 30; key++) {
        apply(other, upserts(LongStream.of(key)));
      }
      assertThat(memory.usedBytes()).isGreaterThan(4 * alone);
    }
    assertThat(memory.usedBytes()).isEqualTo(alone);

    apply(copy, upserts(range(0, 120_000)));
    assertThat(copy.looksUpInMemory(2)).isTrue();
    copy.close();
    assertThat(memory.usedBytes()).isZero();
    copy = engine.open(ID);
  }

  @Test
  void keysWithTheSameTagStayApart() {
    Map<Integer, Long> byTag = new HashMap<>();
    long second = -1;
    Long first = null;
    while (first == null) {
      second++;
      first = byTag.put(HashIndex.tag(keys(second).hash(0)), second);
    }
    apply(copy, upserts(LongStream.of(first, second)));
    apply(copy, deletes(LongStream.of(first)));
    apply(copy, upserts(LongStream.of(second)));
    assertThat(writers(copy, 1, first, second)).containsExactly(1L, 1L);
    assertThat(writers(copy, 2, first, second)).containsExactly(0L, 1L);
    for (int round = 0; round < 100; round++) {
      assertThat(writers(copy, copy.applied(), first, second)).containsExactly(0L, 3L);
      apply(copy, upserts(range(-10, 0)));
      settle(copy);
    }
    assertThat(copy.looksUpInMemory(copy.applied())).isTrue();
    assertThat(writers(copy, copy.applied(), first, second)).containsExactly(0L, 3L);
  }

  @Test
  void thousandsOfTinyCopiesFit() {
    List<Copy> copies =
        IntStream.range(0, 3840)
            .mapToObj(n -> engine.open(new CopyId(2 + n / 64, n % 64)))
            .toList();
    copies.forEach(each -> apply(each, upserts(range(0, 3))));
    assertThat(copies).allMatch(each -> writers(each, 1, 2).equals(List.of(1L)));
    copies.forEach(Copy::close);
  }

  @Test
  void everyKeyIsFoundAndNoOtherThoughManyShareATag() {
    apply(copy, upserts(range(0, 100_000).map(n -> 2 * n)));
    long[] all = range(0, 200_000).toArray();
    assertThat(writers(copy, 1, all))
        .isEqualTo(LongStream.of(all).mapToObj(n -> 1 - n % 2).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 200_000})
  void lookupsStayRightWhileMemoryIsMovedAndReused(int rows) {
    apply(copy, upserts(range(0, rows)));
    AtomicBoolean applying = new AtomicBoolean(true);
    long[] all = range(0, 500).toArray();
    Runnable reader =
        () -> {
          while (applying.get()) {
            long delta = copy.applied();
            List<Long> writers = writers(copy, delta, all);
            for (int key = 0; key < all.length; key++) {
              long expected = Math.max(1, delta - Math.floorMod(delta - key, 7));
              if (writers.get(key) != expected) {
                throw new AssertionError(
                    "key " + key + " at " + delta + " is from " + writers.get(key));
              }
            }
          }
        };
    List<CompletableFuture<Void>> readers =
        Stream.generate(() -> CompletableFuture.runAsync(reader, Thread.ofPlatform()::start))
            .limit(3)
            .toList();
    try {
      for (long delta = 2; delta < 3000; delta++) {
        long seventh = delta % 7;
        apply(copy, upserts(range(0, 500).filter(key -> key % 7 == seventh)));
        settle(copy);
      }
    } finally {
      applying.set(false);
    }
    assertThat(readers).allSatisfy(CompletableFuture::join);
  }
}
