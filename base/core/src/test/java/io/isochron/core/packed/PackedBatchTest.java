package io.isochron.core.packed;

import static io.isochron.core.batch.RandomVectors.forSeeds;
import static io.isochron.core.batch.RandomVectors.show;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.RandomVectors;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedBatchTest {
  private static PackedBatch packed(Batch batch) {
    return PackedBatch.wrap(new ByteSource(PackedBatch.pack(batch)));
  }

  private static PackedVector packed(Vector vector) {
    ByteSink out = new ByteSink();
    PackedVector.pack(vector, new Scratch(), out);
    ByteSource in = new ByteSource(out.toArray());
    PackedVector packed = PackedVector.wrap(in, vector.size(), vector instanceof BytesVector);
    assertThat(in.remaining()).isZero();
    return packed;
  }

  @Test
  void rowsThatAreLeftOutAndCodesThatCameAlongChangeNoByte() {
    Scratch scratch = new Scratch();
    forSeeds(
        1000,
        random -> {
          int rows = 1 + RandomVectors.size(random);
          Vector vector = RandomVectors.vector(random, random.nextBoolean(), rows);
          long[] kept = new long[Math.ceilDiv(rows, Long.SIZE)];
          double share = random.nextDouble();
          int[] listed =
              IntStream.range(0, rows).filter(_ -> random.nextDouble() < share).toArray();
          IntStream.of(listed).forEach(row -> kept[row / Long.SIZE] |= 1L << row);
          ByteSink plain = new ByteSink();
          PackedVector.pack(vector.select(listed, listed.length), new Scratch(), plain);

          ByteSink direct = new ByteSink();
          PackedVector.pack(packed(vector).unpack(), kept, scratch, direct);
          assertThat(direct.toArray()).isEqualTo(plain.toArray());
        });
  }

  @Test
  void hashedKeysAndBitmapsFindTheRowsThatASearchDoes() {
    HashedKeys set = new HashedKeys();
    KeyBitmap bitmap = new KeyBitmap();
    AtomicInteger mapped = new AtomicInteger();
    forSeeds(
        1000,
        random -> {
          BytesVector all = RandomVectors.keys(random, 2 + RandomVectors.size(random));
          int[] order = KeySort.order(all);
          int[] distinct = Arrays.copyOf(order, KeySort.keepLast(all, order, 0, order.length));
          int[] some = IntStream.of(distinct).filter(_ -> random.nextBoolean()).toArray();
          int[] others = IntStream.of(distinct).filter(_ -> random.nextBoolean()).toArray();
          BytesVector keys = (BytesVector) all.select(some, some.length);
          PackedVector column = packed(all.select(others, others.length));
          set.reset(keys);
          int[] found = new int[some.length];
          int[] rows = new int[some.length];
          int count = set.findAll(column, 0, others.length, found, rows);
          assertThat(Arrays.copyOf(rows, count))
              .isEqualTo(
                  IntStream.range(0, some.length)
                      .map(key -> column.find(keys.get(key)))
                      .filter(row -> row >= 0)
                      .toArray());
          IntStream.range(0, count)
              .forEach(i -> assertThat(column.find(keys.get(found[i]))).isEqualTo(rows[i]));

          bitmap.reset(keys);
          if (bitmap.suits(column)) {
            int[] sameKeys = new int[some.length];
            int[] sameRows = new int[some.length];
            assertThat(bitmap.findAll(column, 0, others.length, sameKeys, sameRows))
                .isEqualTo(count);
            assertThat(Arrays.copyOf(sameKeys, count)).isEqualTo(Arrays.copyOf(found, count));
            assertThat(Arrays.copyOf(sameRows, count)).isEqualTo(Arrays.copyOf(rows, count));
            mapped.incrementAndGet();
          }
        });
    assertThat(mapped).hasPositiveValue();
  }

  @Test
  void everyBatchComesBackWholeOrByColumnOrByRow() {
    forSeeds(
        2000,
        random -> {
          Batch batch = RandomVectors.batch(random, RandomVectors.size(random));
          PackedBatch packed = packed(batch);
          assertThat(show(packed.unpack())).isEqualTo(show(batch));
          assertThat(show(packed.unpack(new int[] {7, 8, 99})))
              .isEqualTo(show(batch.project(7, 8)));
          for (int row = 0; row < batch.rows(); row += 1 + random.nextInt(100)) {
            assertThat(show(packed.row(row))).isEqualTo(show(batch.slice(row, row + 1)));
          }
        });
  }

  @Test
  void anySelectionOfAVectorComesBack() {
    forSeeds(
        3000,
        random -> {
          boolean holdsBytes = random.nextBoolean();
          Vector vector = RandomVectors.vector(random, holdsBytes, 1 + RandomVectors.size(random));
          int[] rows = random.ints(RandomVectors.size(random), 0, vector.size()).toArray();
          assertThat(show(packed(vector).select(rows, rows.length)))
              .isEqualTo(show(vector.select(rows, rows.length)));
        });
  }

  @Test
  void rowsChosenByTheirBitsComeBackAsThoseListedDo() {
    RowSelection selection = new RowSelection();
    forSeeds(
        1000,
        random -> {
          int rows = 1 + RandomVectors.size(random);
          double share = 1.2 * random.nextDouble();
          int[] listed =
              IntStream.range(0, rows).filter(_ -> random.nextDouble() < share).toArray();
          long[] bits = new long[Math.ceilDiv(rows, Long.SIZE)];
          IntStream.of(listed).forEach(row -> bits[row / Long.SIZE] |= 1L << row);
          selection.choose(bits);
          Batch batch = RandomVectors.batch(random, rows);
          Vector[] chosen = new Vector[batch.ids().length];
          Arrays.setAll(chosen, i -> packed(batch.vectors()[i]).select(selection));
          assertThat(show(new Batch(listed.length, batch.ids(), chosen)))
              .isEqualTo(show(batch.select(listed, 0, listed.length)));
        });
  }

  @Test
  void findsExactlyTheKeysThatAreThere() {
    forSeeds(
        1000,
        random -> {
          BytesVector all = RandomVectors.strings(random, RandomVectors.size(random));
          int[] kept = IntStream.of(KeySort.order(all)).filter(row -> row % 3 > 0).toArray();
          Vector keys = all.select(kept, kept.length);
          PackedBatch packed =
              packed(new Batch(kept.length, new int[] {ColumnIds.KEY}, new Vector[] {keys}));
          List<String> sorted = show(keys);
          for (int row = 0; row < all.size(); row += 1 + random.nextInt(20)) {
            int length = Math.max(0, all.length(row) + random.nextInt(-2, 3) / 2);
            byte[] key = Arrays.copyOf(all.get(row), length);
            assertThat(Math.max(-1, packed.find(key)))
                .isEqualTo(sorted.indexOf(HexFormat.of().formatHex(key)));
          }
        });
  }

  @Test
  void manySortedKeysAreFoundAsEachAloneIs() {
    forSeeds(
        1000,
        random -> {
          BytesVector all = RandomVectors.strings(random, 1 + RandomVectors.size(random));
          int[] order = KeySort.order(all);
          int share = 1 + random.nextInt(4);
          int[] kept = IntStream.of(order).filter(row -> row % share == 0).toArray();
          PackedVector packed = packed(all.select(kept, kept.length));
          all.append(Arrays.copyOf(all.get(0), all.length(0) + 1));
          int[] sought = KeySort.order(all);
          int[] found = new int[sought.length];
          int from = random.nextInt(sought.length);
          packed.findSorted(all, sought, from, sought.length, found);
          for (int i = from; i < sought.length; i++) {
            assertThat(Math.max(-1, found[i]))
                .isEqualTo(Math.max(-1, packed.find(all.get(sought[i]))));
          }
        });
  }

  @Test
  void equalBatchesGiveEqualBytesWhateverTheBufferHeld() {
    forSeeds(
        300,
        random -> {
          Batch batch = RandomVectors.batch(random, RandomVectors.size(random));
          ByteSink used = new ByteSink(1 << 18);
          Arrays.fill(used.array(), (byte) -1);
          PackedBatch.pack(batch, used);
          assertThat(used.toArray()).isEqualTo(PackedBatch.pack(batch));
        });
  }

  @Test
  void wholeSecondsAndRepeatedWordsTakeOnlyTheBitsTheyNeed() {
    LongVector instants = new LongVector(0);
    BytesVector words = new BytesVector(0);
    for (int row = 0; row < 4096; row++) {
      instants.append(1_800_000_000_000_000L + row * 1_000_000L);
      words.append(("status number " + row % 16).getBytes(UTF_8));
    }
    Batch batch = new Batch(4096, new int[] {6, 7}, new Vector[] {instants, words});
    assertThat(PackedBatch.pack(batch).length).isLessThan(4096 * (12 + 4) / 8 + 200);
  }
}
