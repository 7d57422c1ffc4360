package io.isochron.engine.columns;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.KeyCodec;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RunWriterTest {
  private static final int CHUNKS = 50;

  @Test
  void theKeysOfManyChunksLieInOneShortStretchOfTheFile() {
    AtomicLong size = new AtomicLong();
    RunWriter writer =
        new RunWriter(
            (_, _, length) -> new BlockRef(size.getAndAdd(length), length), Compression.NONE);
    SplittableRandom random = new SplittableRandom(1);
    KeyCodec codec = new KeyCodec(List.of(DataType.BIGINT));
    int[] ids = {ColumnIds.KEY, ColumnIds.of(1, false)};
    for (long first = 0; first < CHUNKS * Batch.ROWS; first += Batch.ROWS) {
      long[] keys = LongStream.range(first, first + Batch.ROWS).toArray();
      Vector[] columns = {
        codec.encode(new LongVector(keys, Batch.ROWS)),
        new LongVector(random.longs(Batch.ROWS).toArray(), Batch.ROWS)
      };
      writer.add(Picked.all(new Batch(Batch.ROWS, ids, columns)));
    }

    List<ChunkSummary> chunks = writer.finish().chunks();
    assertThat(chunks).hasSize(CHUNKS);
    assertThat(chunks.getLast().directory().end() - chunks.getFirst().directory().position())
        .isLessThan(size.get() / 5);
  }
}
