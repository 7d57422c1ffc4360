package io.isochron.core.batch;

import static io.isochron.core.batch.RandomVectors.forSeeds;
import static io.isochron.core.batch.RandomVectors.show;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeySortTest {
  private static int[] stableOrder(BytesVector keys) {
    List<String> hex = show(keys);
    return IntStream.range(0, keys.size())
        .boxed()
        .sorted(Comparator.comparing(hex::get))
        .mapToInt(row -> row)
        .toArray();
  }

  @Test
  void keysSortAsUnsignedBytesAndEqualOnesKeepTheirOrder() {
    forSeeds(
        1500,
        random -> {
          BytesVector keys = RandomVectors.strings(random, RandomVectors.size(random));
          assertThat(KeySort.order(keys)).isEqualTo(stableOrder(keys));
        });
  }

  @Test
  void theLongestKeysSortThoughOnlyTheirEndsDiffer() {
    BytesVector keys = new BytesVector(0);
    for (int row = 0; row < 100; row++) {
      byte[] key = new byte[4096 - row % 3];
      key[4090] = (byte) (row * 37);
      keys.append(key);
    }
    assertThat(KeySort.order(keys)).isEqualTo(stableOrder(keys));
  }

  @Test
  void theLastRowOfEachKeyIsKeptWithinARange() {
    forSeeds(
        500,
        random -> {
          BytesVector keys = RandomVectors.strings(random, RandomVectors.size(random));
          int from = random.nextInt(keys.size() + 1);
          List<String> hex = show(keys);
          Map<String, Integer> last = new TreeMap<>();
          IntStream.range(from, keys.size()).forEach(row -> last.put(hex.get(row), row));
          int[] rows = IntStream.range(0, keys.size()).toArray();
          KeySort.sort(keys, rows, from, rows.length);
          int end = KeySort.keepLast(keys, rows, from, rows.length);
          assertThat(Arrays.stream(rows, from, end).boxed().toList())
              .isEqualTo(List.copyOf(last.values()));
        });
  }
}
