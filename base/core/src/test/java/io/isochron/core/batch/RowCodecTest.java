package io.isochron.core.batch;

import static io.isochron.core.batch.RandomVectors.forSeeds;
import static io.isochron.core.batch.RandomVectors.show;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.bytes.ByteSource;
import org.junit.jupiter.api.Test;

class RowCodecTest {
  @Test
  void rowsComeBackInAnyColumnsWithNullForThoseTheyLack() {
    forSeeds(
        1000,
        random -> {
          Batch batch = RandomVectors.batch(random, 20);
          int[] ids = RandomVectors.batch(random, 0).ids();
          Vector[] vectors = Batch.newVectors(ids, 0);
          for (int row = 0; row < batch.rows(); row++) {
            RowCodec.decode(new ByteSource(StoredRow.of(1, batch, row).values()), ids, vectors);
          }
          for (int i = 0; i < ids.length; i++) {
            assertThat(show(vectors[i])).isEqualTo(show(batch.column(ids[i])));
          }
        });
  }

  @Test
  void keysAndColumnsOfNullsDoNotChangeARowsBytes() {
    forSeeds(
        200,
        random -> {
          Batch plain = RandomVectors.batch(random, 1);
          Batch wider =
              plain
                  .with(ColumnIds.KEY, RandomVectors.strings(random, 1))
                  .with(99, plain.column(99));
          assertThat(StoredRow.of(1, wider, 0).values())
              .isEqualTo(StoredRow.of(1, plain, 0).values());
        });
  }
}
