package io.isochron.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.FoundRows;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.EngineProvider;
import io.isochron.engine.Scan;
import io.isochron.testkit.sim.SimDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

/** The part of {@link EngineContract} about a copy to which nothing bad happens. */
abstract class AnswerContract {
  /** Runs every test with other seeds: {@code -Dseed=N} replays the failure that printed it. */
  private static final long FIRST_SEED = Long.getLong("seed", 0);

  /** The engine under test. */
  protected abstract EngineProvider provider();

  /** Runs a test once for each of a few seeds, with as many kinds of key. */
  final void trials(int count, Consumer<Trial> test) {
    trials(count, Trial.AMPLE_MEMORY, test);
  }

  final void trials(int count, long memoryBytes, Consumer<Trial> test) {
    seeds(
        count,
        seed -> {
          try (Trial trial = new Trial(provider(), seed, seed, memoryBytes)) {
            test.accept(trial);
          }
        });
  }

  /** How many seeds a test gets that asks for so many. */
  int seedCount(int asked) {
    return asked;
  }

  /** How many deltas of one row a copy must take without piling up files. */
  protected int tinyDeltas() {
    return 2000;
  }

  final void seeds(int count, LongConsumer test) {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + seedCount(count); seed++) {
      try {
        test.accept(seed);
      } catch (TestAbortedException doesNotApply) {
        throw doesNotApply;
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("with -Dseed=" + seed + ": " + e.getMessage(), e);
      }
    }
  }

  @Test
  void aNewCopyIsEmptyAtDeltaZero() {
    trials(
        1,
        trial -> {
          Copy copy = trial.copy();
          assertThat(List.of(copy.applied(), copy.durable(), copy.historyFloor())).containsOnly(0L);
          trial.reader.checkAll(copy, 0, 0);
          trial.reader.checkAll(copy, 0, 9);
          trial.maintainFully();
          trial.checkpoint();
          trial.checkRecovered();
        });
  }

  @Test
  void everyChangeEndsAVersionAndEveryUpsertBeginsOne() {
    trials(
        4,
        trial -> {
          String key = trial.workload.key(0);
          SortedMap<Integer, Object> upsert = Workload.upsert(key, Map.of());
          SortedMap<Integer, Object> delete = Workload.delete(key);
          for (var change : List.of(delete, upsert, upsert, delete, delete, upsert, delete)) {
            trial.apply(trial.workload.add(List.of(change)));
            trial.checkAll();
          }
          trial.apply(trial.workload.add(List.of()));
          trial.checkpoint();
          trial.restart(SimDisk.Crash.POWER_LOSS);
          trial.checkRecovered();
        });
  }

  @Test
  void smallRandomHistoriesGiveTheModelsAnswers() {
    trials(24, trial -> wander(trial, 100, 200));
  }

  @Test
  void largeRandomHistoriesGiveTheModelsAnswers() {
    trials(4, trial -> wander(trial, 30, 3 * Batch.ROWS));
  }

  @Test
  void manySparseColumnsKeepTheirValues() {
    trials(
        1,
        trial -> {
          trial.workload.addColumns(150);
          wander(trial, 30, 1000);
        });
  }

  static void wander(Trial trial, int steps, int mostRows) {
    trial.apply(mostRows);
    for (int step = 0; step < steps; step++) {
      switch (trial.random.nextInt(40)) {
        case 0 -> trial.restart(SimDisk.Crash.POWER_LOSS);
        case 1 -> trial.restart(SimDisk.Crash.PROCESS);
        case 2 -> trial.openAfresh().ifPresent(Copy::close);
        case 3, 4, 5, 6 -> trial.applyGroup(trial.random.nextInt(1, 12), Math.min(mostRows, 100));
        default -> trial.step(mostRows);
      }
      trial.checkSome();
    }
    trial.checkRecovered();
  }

  @Test
  void theLargestRowsKeepTheirValues() {
    trials(
        1,
        trial -> {
          int id = trial.workload.addBytesColumn();
          String largest = trial.workload.noise(Schema.MAX_ROW_BYTES);
          trial.apply(trial.workload.addUpserts(4, nth -> Map.of(id, nth == 2 ? largest : "x")));
          trial.apply(trial.workload.addUpserts(3, nth -> Map.of(id, nth == 0 ? largest : "y")));
          trial.checkpoint();
          trial.maintainFully();
          trial.checkpoint();
          trial.restart(SimDisk.Crash.POWER_LOSS);
          Copy copy = trial.copy();
          trial.reader.check(copy, Scan.history(0, trial.applied(), id), 0);
          List<String> keys = List.of(trial.workload.key(0), trial.workload.key(2));
          trial.workload.model().checkLookup(copy, trial.applied(), keys);
          trial.workload.model().checkLookup(copy, trial.applied() - 1, keys);
        });
  }

  @Test
  void aLookupOfManyLongRowsAnswersOnlyTheFirstKeys() {
    trials(
        1,
        trial -> {
          int id = trial.workload.addBytesColumn();
          String megabyte = trial.workload.noise(1 << 20);
          trial.apply(trial.workload.addUpserts(24, nth -> Map.of(id, nth < 20 ? megabyte : "x")));
          List<String> keys = IntStream.range(0, 25).mapToObj(trial.workload::key).toList();
          for (List<String> rest = keys.reversed(); !rest.isEmpty(); ) {
            List<StoredRow> found = trial.copy().lookup(trial.applied(), Cells.keys(rest));
            assertThat(found).isNotEmpty();
            assertThat(StoredRow.bytesOf(found)).isLessThan(2L * FoundRows.MOST_BYTES);
            rest = rest.subList(found.size(), rest.size());
          }
          trial.workload.model().checkLookup(trial.copy(), trial.applied(), keys.reversed());
        });
  }

  @Test
  void readsPastTheAppliedDeltaSeeItsRows() {
    trials(
        2,
        trial -> {
          trial.apply(300);
          trial.apply(300);
          long later = trial.applied() + 5;
          trial.reader.checkAll(trial.copy(), 0, later);
          trial.dropHistory(later);
          trial.maintainFully();
          trial.reader.checkAll(trial.copy(), later, later);
        });
  }

  @Test
  void aCursorOutlivesAppliesMergesAndDrops() {
    trials(
        4,
        trial -> {
          Map<Scan, BatchCursor> cursors = new LinkedHashMap<>();
          Map<Scan, List<SortedMap<Integer, Object>>> answers = new HashMap<>();
          Copy scanned = trial.copy();
          for (int round = 0; round < 8; round++) {
            trial.apply(round == 0 ? 2 * Batch.ROWS : 10 << round);
            long last = trial.applied();
            Scan whole = Scan.at(last, ColumnIds.union(trial.workload.valueIds(), ColumnIds.KEY));
            for (Scan scan : List.of(whole, trial.reader.scan(trial.reader.delta(0, last), last))) {
              BatchCursor cursor = scanned.scan(scan);
              Batch first = trial.random.nextBoolean() ? cursor.next() : null;
              cursors.put(scan, cursor);
              answers.put(scan, first == null ? List.of() : Cells.rows(first));
            }
            trial.checkpoint();
            scanned.maintain();
          }
          for (int round = 0; round < 3; round++) {
            trial.apply(Batch.ROWS);
            trial.dropHistory(trial.applied());
            trial.maintainFully();
            trial.checkpoint();
          }
          trial.engine().drop(Trial.ID);
          cursors.forEach(
              (scan, cursor) -> {
                try (cursor) {
                  List<SortedMap<Integer, Object>> answer = new ArrayList<>(answers.get(scan));
                  answer.addAll(Cells.drain(cursor));
                  trial.workload.model().checkScan(scan, 0, answer);
                }
              });
        });
  }

  @Test
  void anEarlierInstanceGoesOnServingReads() {
    trials(
        4,
        trial -> {
          trial.apply(3000);
          trial.checkpoint();
          trial.apply(3000);
          trial.copy().maintain();
          long last = trial.applied();
          try (Copy reopened = trial.openAfresh().orElseThrow()) {
            trial.catchUp();
            try (Copy restored =
                trial.restore(last, last, trial.versions(last, last)).orElseThrow()) {
              trial.apply(3000);
              trial.checkpoint();
              trial.reader.checkAll(reopened, 0, last);
              trial.reader.checkAll(restored, 0, last);
            }
          }
          trial.checkRecovered();
        });
  }

  @Test
  void copiesAreStoredListedAndDroppedApart() {
    trials(
        1,
        trial -> {
          Workload other = new Workload(trial.random.nextLong());
          Workload.Delta delta = other.addRandom(100);
          List<CopyId> others = List.of(new CopyId(7, 30), new CopyId(77, 3), new CopyId(7, 1023));
          for (CopyId id : others) {
            try (Copy copy = trial.engine().open(id)) {
              copy.apply(delta.number(), delta.schema(), BatchCursor.of(delta.batches()));
              copy.checkpoint();
            }
          }
          trial.apply(100);
          trial.checkpoint();
          assertThat(trial.engine().stored()).hasSize(4).contains(Trial.ID).containsAll(others);
          trial.engine().drop(Trial.ID);
          trial.crash(SimDisk.Crash.POWER_LOSS);
          assertThat(trial.engine().stored()).containsExactlyInAnyOrderElementsOf(others);
          for (CopyId id : others) {
            try (Copy copy = trial.engine().open(id)) {
              new Reader(other, trial.random).checkAll(copy, 0, delta.number());
            }
            trial.engine().drop(id);
          }
          assertThat(trial.disk.files()).isEmpty();
          try (Copy copy = trial.engine().open(Trial.ID)) {
            assertThat(copy.applied()).isZero();
          }
        });
  }

  @Test
  void droppedHistoryGivesItsSpaceBack() {
    trials(
        1,
        trial -> {
          int id = trial.workload.addBytesColumn();
          for (int round = 0; round < 8; round++) {
            trial.apply(
                trial.workload.addUpserts(3000, _ -> Map.of(id, trial.workload.noise(200))));
            trial.maintainFully();
            trial.checkpoint();
          }
          long before = trial.disk.usedBytes();
          trial.dropHistory(trial.applied());
          trial.maintainFully();
          trial.checkpoint();
          assertThat(trial.disk.usedBytes()).isLessThan(before / 2);
          trial.checkRecovered();
        });
  }

  @Test
  void manyTinyDeltasLeaveFewFiles() {
    trials(
        1,
        trial -> {
          for (int round = 1; round <= tinyDeltas(); round++) {
            trial.apply(1);
            if (round % 10 == 0) {
              trial.checkpoint();
              trial.maintainFully();
              assertThat(trial.disk.files()).hasSizeLessThan(64);
            }
          }
          trial.checkRecovered();
        });
  }

  @Test
  void theChangesOfSmallDeltasToALargeCopyAreFoundExactly() {
    trials(
        1,
        trial -> {
          int id = trial.workload.addBytesColumn();
          trial.apply(trial.workload.addUpserts(3 * Batch.ROWS, _ -> Map.of(id, "loaded")));
          for (int round = 1; round <= 120; round++) {
            long before = trial.applied();
            // Each reaches keys that were changed before, and some that were not.
            trial.apply(
                trial.workload.addUpserts(
                    1 + trial.random.nextInt(round / 4 + 1), _ -> Map.of(id, "changed")));
            trial.checkpoint();
            trial.maintainFully();
            long first = trial.reader.delta(0, before);
            Scan all = Scan.history(first, trial.reader.delta(first, trial.applied()), id);
            trial.reader.check(trial.copy(), all.over(all.first(), all.last(), true), 0);
          }
        });
  }

  @Test
  void closingFreesEveryHandleAndWritesNothing() {
    trials(
        8,
        trial -> {
          for (int step = 0; step < 30; step++) {
            trial.step(1000);
            trial.checkSome();
          }
          trial.checkpoint();
          trial.apply(2000);
          trial.copy().scan(trial.reader.scan(0, trial.applied())).close();
          long operations = trial.disk.operations();
          trial.close();
          assertThat(trial.disk.operations()).as("disk operations").isEqualTo(operations);
          assertThat(trial.disk.openFiles()).as("open files").isZero();
        });
  }

  @Test
  void theSameCallsHaveTheSameEffects() {
    List<Object> effects = new ArrayList<>();
    for (int run = 0; run < 2; run++) {
      trials(
          1,
          trial -> {
            wander(trial, 40, 1000);
            try (BatchCursor rows = trial.copy().scan(Scan.at(trial.applied(), ColumnIds.KEY))) {
              SimDisk disk = trial.disk;
              effects.add(
                  List.of(disk.operations(), disk.usedBytes(), disk.files(), Cells.drain(rows)));
            }
          });
    }
    assertThat(effects.getFirst().equals(effects.getLast())).as("two runs are alike").isTrue();
  }
}
