package io.isochron.core.packed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeySearchTest {
  private final SplittableRandom random = new SplittableRandom(1);

  private static byte[] key(int number, String tail) {
    return ("%04d".formatted(number) + tail.repeat(number % 3)).getBytes(UTF_8);
  }

  /** Of any size and span, and with repeated keys. */
  private PackedBatch batch(String tail) {
    int least = random.nextInt(1, 900);
    BytesVector keys = new BytesVector(0);
    random
        .ints(1L << random.nextInt(10), least, random.nextInt(least + 1, 1000))
        .sorted()
        .forEach(number -> keys.append(key(number, tail)));
    Batch batch = new Batch(keys.size(), new int[] {ColumnIds.KEY}, new Vector[] {keys});
    return PackedBatch.wrap(new ByteSource(PackedBatch.pack(batch)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a longer tail"})
  void findsWhatAPlainSearchDoesHoweverWrongItsGuess(String tail) {
    List<PackedBatch> batches = Stream.generate(() -> batch(tail)).limit(60).toList();
    for (int number = 0; number <= 1000; number++) {
      byte[] key = key(number, tail);
      KeySearch search = new KeySearch(key);
      search.prefetch(batches);
      assertThat(batches.stream().map(search::in).toList())
          .isEqualTo(batches.stream().map(batch -> batch.find(key)).toList());
    }
  }
}
