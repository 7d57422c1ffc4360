package io.isochron.host.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.packed.PackedBatch;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.StagedChunk;
import io.isochron.testkit.sim.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StageMergeTest {
  private static final int VALUE = ColumnIds.of(1, true);
  private static final int ROW_BYTES = 50_000;
  private static final int KEYS = 37;

  /** One row, whose value begins with the chunk's number. */
  private static StagedChunk chunk(int number) {
    byte[] value = new byte[ROW_BYTES];
    new Random(number).nextBytes(value);
    Bytes.setInt(value, 0, number);
    Batch row =
        new Batch(
            1,
            new int[] {ColumnIds.KEY, ColumnIds.OP, VALUE},
            new Vector[] {
              BytesVector.of(new byte[] {(byte) (number % KEYS)}),
              LongVector.filled(ColumnIds.UPSERT, 1),
              BytesVector.of(value)
            });
    return new StagedChunk(
        new CopyId(1, 0), new StagedChunk.Place(1, number), 1, ROW_BYTES, PackedBatch.pack(row));
  }

  @Test
  void aStageOfAnySizeIsMergedFromAFewFilesAndTheLastChangeWins() {
    SimDisk disk = new SimDisk(0);
    StageMerge merge = new StageMerge(disk.mount(), 8 * ROW_BYTES, 1 << 20);
    List<Integer> winners = new ArrayList<>();

    try (BatchCursor rows =
        merge.merge(
            IntStream.range(0, 4 * KEYS).mapToObj(StageMergeTest::chunk).iterator(), null)) {
      assertThat(disk.openFiles()).isLessThanOrEqualTo(2);
      rows.forEach(
          batch -> {
            for (int row = 0; row < batch.rows(); row++) {
              winners.add(Bytes.getInt(((BytesVector) batch.column(VALUE)).get(row), 0));
            }
          });
    }

    assertThat(winners).isEqualTo(IntStream.range(3 * KEYS, 4 * KEYS).boxed().toList());
    assertThat(disk.openFiles()).isZero();
  }
}
