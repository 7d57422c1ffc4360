package io.isochron.loader.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.loader.input.Scratch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComparisonTest {
  @ParameterizedTest(name = "budget and seed {0}")
  @ValueSource(longs = {1 << 20, 2000, 1})
  void findsExactlyTheDifferencesWhateverItsBudget(long budget) {
    Random random = new Random(budget);
    Map<String, String> stored = new HashMap<>();
    Map<String, String> wanted = new HashMap<>();
    Map<String, String> found = new HashMap<>();
    try (Scratch scratch = new Scratch()) {
      Buckets buckets = new Buckets(scratch, 0);
      List<Buckets.Writer> writers = new ArrayList<>();
      for (int origin = Comparison.TABLE; origin < 3; origin++) {
        writers.add(buckets.new Writer());
        for (int row = 0; row < 500; row++) {
          String key = String.valueOf(origin == Comparison.TABLE ? row : 100 + random.nextInt(600));
          String line = key + "\t" + random.nextInt(2);
          (origin == Comparison.TABLE ? stored : wanted).put(key, line);
          writers.getLast().add(origin, key.length(), line.getBytes(UTF_8), 0, line.length());
        }
      }
      writers.reversed().forEach(Buckets.Writer::finish);
      Comparison comparison =
          new Comparison(
              scratch,
              budget,
              (delete, keyLength, line) ->
                  assertThat(
                          found.put(
                              new String(line, 0, keyLength, UTF_8),
                              delete ? "deleted" : new String(line, UTF_8)))
                      .isNull());
      IntStream.range(0, Buckets.COUNT).forEach(bucket -> comparison.compare(buckets, bucket, 0));
    }
    Map<String, String> expected = new HashMap<>(wanted);
    stored.keySet().forEach(key -> expected.putIfAbsent(key, "deleted"));
    expected.entrySet().removeAll(stored.entrySet());
    assertThat(found).isEqualTo(expected);
  }
}
