package io.isochron.core.batch;

import static io.isochron.core.batch.RandomVectors.forSeeds;
import static io.isochron.core.batch.RandomVectors.show;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VectorTest {
  @Test
  void anySequenceOfAppendsAndTruncationsKeepsValuesAndNulls() {
    forSeeds(
        500,
        random -> {
          boolean holdsBytes = random.nextBoolean();
          Vector[] sources = new Vector[3];
          Arrays.setAll(sources, _ -> RandomVectors.vector(random, holdsBytes, 100));
          List<List<String>> shown = Stream.of(sources).map(RandomVectors::show).toList();
          Vector vector = sources[0].emptyLike(random.nextInt(10));
          List<String> model = new ArrayList<>();
          for (int step = 0; step < 30; step++) {
            int count = random.nextInt(50);
            int from = random.nextInt(count + 1);
            int[] rows = random.ints(count, 0, 100).toArray();
            int[] which = random.ints(count, 0, sources.length).toArray();
            switch (random.nextInt(6)) {
              case 0 -> {
                vector.append(sources[0], count);
                model.add(shown.get(0).get(count));
              }
              case 1 -> {
                vector.appendRange(sources[1], from, count);
                model.addAll(shown.get(1).subList(from, count));
              }
              case 2 -> {
                vector.appendRows(sources[2], rows, from, count);
                Arrays.stream(rows, from, count).forEach(row -> model.add(shown.get(2).get(row)));
              }
              case 3 -> {
                vector.appendMixed(sources, which, rows, count);
                IntStream.range(0, count).forEach(i -> model.add(shown.get(which[i]).get(rows[i])));
              }
              case 4 -> {
                vector.appendNulls(count);
                model.addAll(Collections.nCopies(count, holdsBytes ? "NULL" : "NULL0"));
              }
              default -> {
                vector.truncate(random.nextInt(model.size() + 1));
                model.subList(vector.size(), model.size()).clear();
              }
            }
            assertThat(show(vector)).isEqualTo(model);
          }
        });
  }

  @Test
  void aPrefixIsTheFirstEightBytesPaddedWithZeros() {
    forSeeds(
        300,
        random -> {
          BytesVector strings = RandomVectors.strings(random, 20);
          for (int row = 0; row < strings.size(); row++) {
            long expected = ByteBuffer.wrap(Arrays.copyOf(strings.get(row), Long.BYTES)).getLong();
            assertThat(strings.prefix(row)).isEqualTo(expected);
            assertThat(BytesVector.of(strings.get(row)).prefix(0)).isEqualTo(expected);
          }
        });
  }
}
