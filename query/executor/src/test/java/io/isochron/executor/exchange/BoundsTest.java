package io.isochron.executor.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.BytesVector;
import java.util.Arrays;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class BoundsTest {
  private static final byte[] EDGES = {0, 1, -2, -1};

  private final Random random = new Random(7);

  /** Sevens, and then a few bytes that differ in their first or their last bit. */
  private byte[] key(int start) {
    byte[] key = new byte[start + random.nextInt(3)];
    for (int i = 0; i < key.length; i++) {
      key[i] = i < start ? 7 : EDGES[random.nextInt(EDGES.length)];
    }
    return key;
  }

  @Test
  void aKeyFallsInTheRangeThatComparingItGives() {
    for (int round = 0; round < 1000; round++) {
      TreeSet<byte[]> sorted = new TreeSet<>(Arrays::compareUnsigned);
      int shared = random.nextInt(12);
      for (int i = random.nextInt(20); i >= 0; i--) {
        sorted.add(key(shared + random.nextInt(10)));
      }
      BytesVector bounds = new BytesVector(0);
      sorted.forEach(bounds::append);
      BytesVector keys = new BytesVector(0);
      long[] expected = new long[200];
      for (int row = 0; row < expected.length; row++) {
        byte[] key = key(random.nextInt(22));
        keys.append(key);
        expected[row] = 2L * sorted.headSet(key).size() + (sorted.contains(key) ? 1 : 0);
      }
      assertThat(new Bounds(bounds).rangesOf(keys)).as("round %d", round).isEqualTo(expected);
    }
  }
}
