package io.isochron.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.packed.PackedMerge;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Applies large writes to scratch copies. A table's first load, which is mostly sorted and replaces
 * nothing, leaves cold much of the code that its next write needs.
 */
final class ApplyWarmUp {
  private static final int CHUNKS = 16;
  private static final int CHUNK_ROWS = 1500;
  private static final int KEYS = 64 * CHUNKS * CHUNK_ROWS;

  /** One column for each way in which numbers are packed. */
  private static final List<ToLongFunction<SplittableRandom>> NUMBERS =
      List.of(
          random -> random.nextInt(100),
          random -> random.nextInt(1 << 24),
          random -> 1000L * random.nextInt(Integer.MAX_VALUE));

  /** The same for strings. The last is sometimes NULL. */
  private static final List<Function<SplittableRandom, String>> TEXTS =
      List.of(
          random -> "ab".repeat(1 + random.nextInt(3)),
          random -> "a longer word".substring(random.nextInt(8)),
          random -> Integer.toString(random.nextInt(10_000, 100_000)),
          random ->
              Long.toString(random.nextLong() >>> random.nextInt(1, 24), 36)
                  .toUpperCase(Locale.ROOT));

  private static final Column KEY =
      new Column(ColumnIds.of(0, false), "key", DataType.BIGINT, true, null);
  private static final Schema SCHEMA = new Schema(List.of(KEY), List.of(KEY.id()));

  private ApplyWarmUp() {}

  /** Each round fills a copy, changes it four times and drops it. */
  static void run(Engine engine, int rounds) {
    SplittableRandom random = new SplittableRandom(1);
    List<List<PackedMerge.Input>> writes =
        IntStream.range(0, 5)
            .mapToObj(
                write ->
                    IntStream.range(0, CHUNKS)
                        .mapToObj(
                            chunk ->
                                chunk(
                                    keys(write, chunk, random), deletedShare(write, chunk), random))
                        .toList())
            .toList();
    for (int round = 0; round < rounds; round++) {
      CopyId id = new CopyId(2 + round, 0);
      try (Copy copy = engine.open(id)) {
        for (List<PackedMerge.Input> write : writes) {
          copy.apply(copy.applied() + 1, SCHEMA, PackedMerge.lastOfEachKey(write));
        }
      }
      engine.drop(id);
    }
  }

  /** Sooner or later a merge meets a chunk that has no value for one of its windows. */
  private static double deletedShare(int write, int chunk) {
    return write == 0 ? 0 : chunk == 0 ? 1 : 1.0 / 16;
  }

  /** In order at first; later all over the table and past its end, the more the higher. */
  private static long[] keys(int write, int chunk, SplittableRandom random) {
    LongStream places =
        write == 0
            ? LongStream.range((long) chunk * CHUNK_ROWS, (chunk + 1L) * CHUNK_ROWS)
            : random
                .doubles(CHUNK_ROWS)
                .mapToLong(share -> (long) (Math.cbrt(share) * (1 + write) * KEYS / 64));
    return places.map(place -> 64 * place + place * place % 61).sorted().distinct().toArray();
  }

  private static PackedMerge.Input chunk(
      long[] keys, double deletedShare, SplittableRandom random) {
    int[] values =
        IntStream.rangeClosed(1, NUMBERS.size() + TEXTS.size())
            .map(nth -> ColumnIds.of(nth, nth > NUMBERS.size()))
            .toArray();
    Vector[] columns = Batch.newVectors(values, keys.length);
    LongVector ops = new LongVector(keys.length);
    for (int row = 0; row < keys.length; row++) {
      boolean deleted = random.nextDouble() < deletedShare;
      ops.append(deleted ? ColumnIds.DELETE : ColumnIds.UPSERT);
      for (int i = 0; i < columns.length; i++) {
        if (deleted || i == columns.length - 1 && random.nextInt(4) == 0) {
          columns[i].appendNull();
        } else if (columns[i] instanceof BytesVector texts) {
          texts.append(TEXTS.get(i - NUMBERS.size()).apply(random).getBytes(UTF_8));
        } else {
          ((LongVector) columns[i]).append(NUMBERS.get(i).applyAsLong(random));
        }
      }
    }
    Batch batch =
        new Batch(keys.length, values, columns)
            .with(ColumnIds.OP, ops)
            .with(ColumnIds.KEY, SCHEMA.keyCodec().encode(new LongVector(keys, keys.length)));
    PackedBatch packed = PackedBatch.wrap(new ByteSource(PackedBatch.pack(batch)));
    return new PackedMerge.Input(packed, (int) batch.byteSize());
  }
}
