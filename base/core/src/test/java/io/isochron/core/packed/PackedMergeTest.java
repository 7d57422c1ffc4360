package io.isochron.core.packed;

import static io.isochron.core.batch.RandomVectors.forSeeds;
import static io.isochron.core.batch.RandomVectors.show;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.RandomVectors;
import io.isochron.core.bytes.ByteSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedMergeTest {
  @Test
  void eachKeyComesOnceInOrderWithItsLastRow() {
    forSeeds(
        600,
        random -> {
          int rows = 1 + random.nextInt(random.nextBoolean() ? 300 : 20_000);
          Batch all =
              RandomVectors.batch(random, rows)
                  .with(ColumnIds.KEY, RandomVectors.keys(random, rows));
          // Rows that claim to be wide make the windows short.
          int rowBytes = random.nextBoolean() ? 100 : 100_000;
          List<PackedMerge.Input> inputs = new ArrayList<>();
          for (int from = 0, to; from < rows; from = to) {
            to = Math.min(rows, from + 1 + random.nextInt(1 + rows / (1 + random.nextInt(40))));
            Batch sorted = lastOfEachKey(all.slice(from, to));
            inputs.add(
                new PackedMerge.Input(
                    PackedBatch.wrap(new ByteSource(PackedBatch.pack(sorted))),
                    rowBytes * sorted.rows()));
          }

          List<Batch> merged = new ArrayList<>();
          if (random.nextBoolean()) {
            PackedMerge.lastOfEachKey(inputs).forEach(merged::add);
          } else {
            PackedMerge.lastOfEachKey(inputs)
                .forEachBorrowed(
                    batch -> {
                      int[] every = IntStream.range(0, batch.rows()).toArray();
                      merged.add(batch.select(every, 0, every.length));
                    });
          }

          assertThat(merged).allMatch(batch -> batch.rows() > 0 && batch.rows() <= Batch.ROWS);
          assertThat(show(Batch.concat(merged))).isEqualTo(show(lastOfEachKey(all)));
        });
  }

  private static Batch lastOfEachKey(Batch batch) {
    int[] order = KeySort.order(batch.keys());
    return batch.select(order, 0, KeySort.keepLast(batch.keys(), order, 0, order.length));
  }
}
