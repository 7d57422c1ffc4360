package io.isochron.engine.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeySort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WindowOrderTest {
  @Test
  void keysOfEveryShapeComeInOrderWithTheirTies() {
    long first = Long.getLong("seed", 0);
    WindowOrder order = new WindowOrder();
    for (long seed = first; seed < first + 600; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Supplier<byte[]> shape = keys(random);
      BytesVector keys = new BytesVector(0);
      List<RunMerge.Part> parts = new ArrayList<>();
      for (int left = 1 + random.nextInt(6); left > 0; left--) {
        int from = keys.size();
        Stream.generate(shape)
            .limit(1 + random.nextInt(1 << random.nextInt(10)))
            .sorted(Arrays::compareUnsigned)
            .forEach(keys::append);
        parts.add(new RunMerge.Part(new Stretch(), from, keys.size()));
      }
      order.sort(keys, LongStream.range(0, keys.size()).toArray(), parts);

      int[] expected =
          IntStream.range(0, keys.size())
              .boxed()
              .sorted((one, other) -> keys.compare(one, keys, other))
              .mapToInt(entry -> entry)
              .toArray();
      int[] ties =
          IntStream.range(0, keys.size() - 1)
              .filter(place -> keys.compare(expected[place], keys, expected[place + 1]) == 0)
              .toArray();
      int[][] found = {
        Arrays.copyOf(order.entries, keys.size()),
        Arrays.copyOf(order.ties, order.tieCount),
        KeySort.order(keys)
      };
      assertThat(found).as("-Dseed=%d", seed).isDeepEqualTo(new int[][] {expected, ties, expected});
    }
  }

  /** Keys that differ in a few bits or in many, anywhere, and perhaps in their lengths. */
  private static Supplier<byte[]> keys(SplittableRandom random) {
    byte[] model = new byte[1 + random.nextInt(28)];
    random.nextBytes(model);
    int[] varying =
        random.ints(random.nextInt(1 << random.nextInt(8)), 0, 8 * model.length).toArray();
    int lengths = random.nextInt(4) > 0 ? 1 : model.length;
    return () -> {
      byte[] key = model.clone();
      for (int bit : varying) {
        key[bit / 8] ^= (byte) (random.nextInt(2) << bit % 8);
      }
      return Arrays.copyOf(key, key.length - random.nextInt(lengths));
    };
  }
}
