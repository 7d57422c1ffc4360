package io.isochron.engine.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.disk.Disk;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.KeyCodec;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.testkit.sim.SimDisk;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StampedLayoutTest {
  private static final CopyId ID = new CopyId(1, 0);
  private static final int VALUE = ColumnIds.of(0, false);
  private static final Schema SCHEMA = new Schema(List.of(), List.of());
  private static final int ROWS = 10 * Batch.ROWS;

  private final SimDisk disk = new SimDisk(1);
  private final Queue<Runnable> beforeNextFile = new ArrayDeque<>();

  private Copy open(long memoryBytes) {
    return new ColumnProvider().open(hooked(disk.mount()), memoryBytes).open(ID);
  }

  private Disk hooked(Disk folder) {
    return (Disk)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              if (method.getName().equals("create") && !beforeNextFile.isEmpty()) {
                beforeNextFile.remove().run();
              }
              Object result = method.invoke(folder, arguments);
              return result instanceof Disk inner ? hooked(inner) : result;
            });
  }

  /** Changes to the chosen keys, each with its own number as its value. */
  private static BatchCursor changes(long op, LongPredicate chosen) {
    long[] numbers = LongStream.range(0, ROWS).filter(chosen).toArray();
    LongVector values = new LongVector(numbers, numbers.length);
    Batch batch =
        new Batch(numbers.length, new int[0], new Vector[0])
            .with(ColumnIds.KEY, new KeyCodec(List.of(DataType.BIGINT)).encode(values))
            .with(ColumnIds.OP, LongVector.filled(op, numbers.length));
    return BatchCursor.of(List.of(op == ColumnIds.UPSERT ? batch.with(VALUE, values) : batch));
  }

  private static long count(Copy copy, Scan scan) {
    AtomicLong rows = new AtomicLong();
    try (BatchCursor cursor = copy.scan(scan)) {
      cursor.forEach(batch -> rows.addAndGet(batch.rows()));
    }
    return rows.get();
  }

  /** A segment of which three quarters have ended, so that the next upkeep rewrites it. */
  private Copy mostlyEnded() {
    Copy copy = open(1 << 24);
    copy.apply(1, SCHEMA, changes(ColumnIds.UPSERT, _ -> true));
    copy.apply(2, SCHEMA, changes(ColumnIds.DELETE, key -> key % 4 != 1));
    copy.checkpoint();
    return copy;
  }

  private void assertHalvedEvenAfterPowerLoss(Copy copy) {
    assertThat(count(copy, Scan.at(3))).isEqualTo(ROWS / 8);
    copy.checkpoint();
    disk.powerLoss();
    Copy reopened = open(1 << 24);
    assertThat(LongStream.of(1, 2, 3).map(delta -> count(reopened, Scan.at(delta))).toArray())
        .containsExactly(ROWS, ROWS / 4, ROWS / 8);
  }

  @Test
  void aMergeKeepsTheStampsOfAnApplyThatOvertookIt() {
    Copy copy = mostlyEnded();
    beforeNextFile.add(() -> copy.apply(3, SCHEMA, changes(ColumnIds.DELETE, key -> key % 8 == 1)));
    assertThat(copy.maintain()).isTrue();
    assertHalvedEvenAfterPowerLoss(copy);
  }

  @Test
  void anApplyStampsTheSegmentOfAMergeThatOvertookIt() {
    Copy copy = mostlyEnded();
    BatchCursor deletes =
        changes(ColumnIds.DELETE, key -> key % 8 == 1)
            .map(
                batch -> {
                  assertThat(copy.maintain()).isTrue();
                  return batch;
                });
    copy.apply(3, SCHEMA, deletes);
    assertHalvedEvenAfterPowerLoss(copy);
  }

  @Test
  void smallAppliesTouchNoFileUntilACheckpoint() {
    Copy copy = open(1 << 24);
    for (int delta = 1; delta <= 1000; delta++) {
      long key = delta % 300;
      copy.apply(delta, SCHEMA, changes(ColumnIds.UPSERT, other -> other == key));
    }
    assertThat(disk.files()).isEmpty();
    copy.checkpoint();
    assertThat(disk.files()).hasSizeLessThanOrEqualTo(4);
    assertThat(count(copy, Scan.history(0, 1000))).isEqualTo(1000);
  }

  @Test
  void withNoMemoryAndNoUpkeepOpenFilesStayFew() {
    Copy copy = open(0);
    for (int delta = 1; delta <= 500; delta++) {
      long key = delta % 30;
      copy.apply(delta, SCHEMA, changes(ColumnIds.UPSERT, other -> other == key));
      assertThat(disk.openFiles()).isLessThanOrEqualTo(48);
    }
    assertThat(count(copy, Scan.history(0, 500))).isEqualTo(500);
  }

  @Test
  void aBoundPassesOverChunksThatCannotMeetIt() {
    Copy copy = mostlyEnded();
    List<Scan.Bound> bounds = List.of(new Scan.LongBound(VALUE, 100, 200));
    Scan scan = new Scan(1, 1, false, new int[] {VALUE}, KeyRange.ALL, bounds, false);
    assertThat(count(copy, scan)).isBetween(101L, (long) Batch.ROWS);
  }
}
