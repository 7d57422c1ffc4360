package io.isochron.host.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.packed.PackedBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ShardViewTest {
  @Test
  void aRangeOfLargeStagedRowsIsGivenUpAtTheFirstThatDoesNotFit() {
    int rows = 50;
    BytesVector keys = new BytesVector(rows);
    BytesVector values = new BytesVector(rows);
    for (int row = 0; row < rows; row++) {
      keys.append(new byte[] {(byte) row});
      values.append(new byte[100_000]);
    }
    Batch changes =
        new Batch(
            rows,
            new int[] {ColumnIds.KEY, ColumnIds.OP, ColumnIds.of(1, true)},
            new Vector[] {keys, LongVector.filled(ColumnIds.UPSERT, rows), values});
    PackedBatch chunk = PackedBatch.wrap(new ByteSource(PackedBatch.pack(changes)));
    ShardView view = new ShardView(0, List.of(new ShardView.Layer(1, List.of(chunk), null)));
    Map<byte[], StoredRow> unpacked = new TreeMap<>(Arrays::compareUnsigned);

    assertThat(view.addStaged(KeyRange.ALL, new RangeServer.Room(), unpacked)).isFalse();
    assertThat(unpacked).hasSize(3);
  }
}
