package io.isochron.coordinator.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.Shards;
import io.isochron.core.batch.Vector;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.BufferPool;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.StagedChunk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackerTest {
  @Test
  void aChunkIsTheLastChangeToEachKeyOfItsShardPackedInTheUsualWay() {
    long seed = Long.getLong("seed", System.nanoTime());
    SplittableRandom random = new SplittableRandom(seed);
    Packer packer = new Packer();
    BufferPool<ShardedBatch.Room> spares = new BufferPool<>(64 << 20);
    for (int round = 0; round < 120; round++) {
      int[] ids =
          ColumnIds.union(
              random.ints(random.nextInt(9), ColumnIds.FIRST_VALUE, 30).toArray(),
              ColumnIds.KEY,
              ColumnIds.OP);
      int keyShape = random.nextInt(4);
      int mostRows = round % 10 == 0 ? 20_000 : 1 << random.nextInt(12);
      List<Batch> batches =
          Stream.generate(() -> batch(ids, keyShape, random.nextInt(mostRows + 1), random))
              .limit(random.nextInt(1, 5))
              .toList();
      Sharding sharding =
          keyShape == 0 && random.nextBoolean()
              ? new Sharding(new int[] {7}, Shards.DEFAULT)
              : Sharding.DEFAULT;
      List<ShardedBatch> sharded =
          batches.stream().map(it -> ShardedBatch.of(it, sharding, spares)).toList();
      Batch all = Batch.concat(batches);
      List<TreeMap<byte[], Integer>> lastRows =
          Stream.generate(() -> new TreeMap<byte[], Integer>(Arrays::compareUnsigned))
              .limit(Shards.DEFAULT)
              .toList();
      for (int row = 0; row < all.rows(); row++) {
        lastRows.get(sharding.of(all.keys(), row)).put(all.keys().get(row), row);
      }
      Batch whole =
          new Batch(
              all.rows(), ids, IntStream.of(ids).mapToObj(all::column).toArray(Vector[]::new));
      int changes = 0;
      for (int shard : ShardedBatch.shardsOf(sharded)) {
        int[] order = lastRows.get(shard).values().stream().mapToInt(row -> row).toArray();
        Batch expected = whole.select(order, 0, order.length);
        StagedChunk chunk =
            packer.pack(sharded, ids, new CopyId(1, shard), new StagedChunk.Place(0, 0));
        assertThat(chunk.packed()).as("-Dseed=%d", seed).isEqualTo(PackedBatch.pack(expected));
        assertThat((long) chunk.unpackedBytes())
            .as("-Dseed=%d", seed)
            .isEqualTo(expected.byteSize());
        changes += chunk.changes();
      }
      assertThat(changes).as("-Dseed=%d", seed).isEqualTo(all.rows());
      sharded.forEach(ShardedBatch::release);
    }
  }

  /**
   * Leaves some columns out, and has the others NULL never, always, at random, or in the deletes.
   */
  private static Batch batch(int[] allIds, int keyShape, int rows, SplittableRandom random) {
    int[] ids =
        IntStream.of(allIds)
            .filter(id -> id < ColumnIds.FIRST_VALUE || random.nextInt(8) > 0)
            .toArray();
    Vector[] vectors = Batch.newVectors(ids, rows);
    int[] nullsInTen = random.ints(ids.length, -3, 11).toArray();
    for (int row = 0; row < rows; row++) {
      boolean deleted = random.nextInt(10) == 0;
      ((BytesVector) vectors[0]).append(key(keyShape, random));
      ((LongVector) vectors[1]).append(deleted ? ColumnIds.DELETE : ColumnIds.UPSERT);
      for (int column = 2; column < ids.length; column++) {
        if (nullsInTen[column] < 0 ? deleted : random.nextInt(10) < nullsInTen[column]) {
          vectors[column].appendNull();
        } else if (vectors[column] instanceof LongVector longs) {
          longs.append(random.nextLong() >> random.nextInt(Long.SIZE));
        } else {
          ((BytesVector) vectors[column]).append("v".repeat(random.nextInt(40)).getBytes(UTF_8));
        }
      }
    }
    return new Batch(rows, ids, vectors);
  }

  private static byte[] key(int shape, SplittableRandom random) {
    SplittableRandom repeating = new SplittableRandom(random.nextInt(30_000));
    ByteBuffer key = ByteBuffer.allocate(20);
    return switch (shape) {
      case 0 -> Arrays.copyOf(key.putLong(repeating.nextInt(1000)).array(), Long.BYTES);
      case 1 -> key.putLong(repeating.nextLong()).putLong(1).putInt(random.nextInt(2)).array();
      case 2 -> key.putLong(7).putLong(repeating.nextLong() >>> repeating.nextInt(64)).array();
      default ->
          Arrays.copyOf(
              key.put(random.nextInt(20), (byte) random.nextInt(256)).array(), random.nextInt(21));
    };
  }
}
