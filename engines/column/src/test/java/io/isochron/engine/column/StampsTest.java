package io.isochron.engine.column;

import static io.isochron.testkit.engine.NumberedRows.apply;
import static io.isochron.testkit.engine.NumberedRows.count;
import static io.isochron.testkit.engine.NumberedRows.deletes;
import static io.isochron.testkit.engine.NumberedRows.upserts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.testkit.sim.SimDisk;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StampsTest {
  private static final int ROWS = 16 * Batch.ROWS;

  /** A delta deletes one row in so many. */
  private static final int STRIDE = 1024;

  private final SimDisk disk = new SimDisk(1);

  private Copy open(long memoryBytes) {
    return new ColumnProvider().open(disk.mount(), memoryBytes).open(new CopyId(1, 0));
  }

  private Copy loaded(long memoryBytes) {
    Copy copy = open(memoryBytes);
    apply(copy, upserts(LongStream.range(0, ROWS)));
    copy.checkpoint();
    return copy;
  }

  private static void deleteSome(Copy copy) {
    apply(copy, deletes(LongStream.iterate(copy.applied(), n -> n < ROWS, n -> n + STRIDE)));
  }

  private static long rowsAt(long delta) {
    return ROWS - (delta - 1) * (ROWS / STRIDE);
  }

  private static void assertEveryDeltaIsRight(Copy copy) {
    for (long delta = 1; delta <= copy.applied(); delta++) {
      assertThat(count(copy, Scan.at(delta))).isEqualTo(rowsAt(delta));
    }
  }

  @Test
  void stampsThatAreSavedLeaveTheHeap() {
    Copy copy = loaded(32 << 10);
    for (int i = 0; i < 300; i++) {
      deleteSome(copy);
      assertThat(copy.maintain()).as("memory is so short that it rewrites").isFalse();
      copy.checkpoint();
    }
    assertEveryDeltaIsRight(copy);
    disk.powerLoss();
    Copy reopened = open(32 << 10);
    assertThat(reopened.maintain()).isFalse();
    assertEveryDeltaIsRight(reopened);
  }

  @Test
  void aCheckpointWritesTheNewStampsAndReadsFewOldOnes() {
    Copy copy = loaded(1 << 24);
    for (int i = 0; i < 600; i++) {
      deleteSome(copy);
    }
    copy.checkpoint();
    deleteSome(copy);
    long read = disk.bytesRead();
    long used = disk.usedBytes();
    copy.checkpoint();
    assertThat(disk.bytesRead() - read).isLessThan(1000);
    assertThat(disk.usedBytes() - used).isBetween(1L, 1000L);
  }

  @Test
  void aScanOutlivesTheStampFilesThatItBeganWith() {
    Copy copy = loaded(1 << 24);
    for (int i = 0; i < 4; i++) {
      deleteSome(copy);
      copy.checkpoint();
    }
    AtomicLong rows = new AtomicLong();
    try (BatchCursor scan = copy.scan(Scan.at(3))) {
      scan.forEach(
          batch -> {
            rows.addAndGet(batch.rows());
            deleteSome(copy);
            copy.checkpoint();
          });
    }
    assertThat(rows).hasValue(rowsAt(3));
    copy.close();
    assertThat(disk.openFiles()).isZero();
  }

  @Test
  void aCheckpointThatFailsAtAnyPointLosesNoStamp() {
    Copy copy = loaded(1 << 24);
    for (int room = 0; room < 600; room += 50) {
      deleteSome(copy);
      disk.capacity(disk.usedBytes() + room);
      if (room == 0) {
        assertThatThrownBy(copy::checkpoint).hasMessageContaining("no room");
      } else {
        var _ = catchThrowable(copy::checkpoint);
      }
      disk.capacity(Long.MAX_VALUE);
      assertEveryDeltaIsRight(copy);
    }
    copy.checkpoint();
    disk.powerLoss();
    assertEveryDeltaIsRight(open(1 << 24));
  }
}
