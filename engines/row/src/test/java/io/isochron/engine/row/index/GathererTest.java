package io.isochron.engine.row.index;

import static io.isochron.testkit.engine.NumberedRows.FILLER;
import static io.isochron.testkit.engine.NumberedRows.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.schema.IndexKey;
import io.isochron.testkit.engine.NumberedRows;
import io.isochron.testkit.sim.SimDisk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GathererTest {
  @Test
  void oneOfManyIndexesKeepsNoRoomForAWholeBatchOfLongKeys() {
    BytesVector keys = new BytesVector(0);
    for (int row = 0; row < 1000; row++) {
      keys.append(ByteBuffer.allocate(4000).putInt(row).array());
    }
    Batch rows = NumberedRows.upserts(LongStream.range(0, 1000)).next().with(ColumnIds.KEY, keys);
    IndexMemory memory = new IndexMemory(256 << 20);
    Index index =
        new Index(
            new IndexKey(List.of(FILLER)),
            SCHEMA,
            new SegmentFiles(new SimDisk(1).mount(), memory),
            null,
            0);

    Index.Gatherer gatherer = index.gatherer(64);
    gatherer.add(rows);
    assertThat(64L * gatherer.heldBytes()).isLessThanOrEqualTo(4 * memory.sortBytes);
  }
}
