package io.isochron.core.batch;

import static io.isochron.core.batch.RandomVectors.forSeeds;
import static io.isochron.core.batch.RandomVectors.show;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyMergeTest {
  private static final int[] IDS = {ColumnIds.KEY, ColumnIds.SYS_FROM, 6, 7};

  /** Inputs with no key twice, which draw on the same keys and may lack columns. */
  private static List<Batch> inputs(RandomGenerator random) {
    BytesVector all = RandomVectors.strings(random, RandomVectors.size(random));
    all.append(new byte[] {-1, -1, -1, -1, -1, -1, -1, -1});
    int[] order = KeySort.order(all);
    int distinct = KeySort.keepLast(all, order, 0, order.length);
    List<Batch> inputs = new ArrayList<>();
    for (int left = random.nextInt(8); left > 0; left--) {
      double share = random.nextDouble();
      int[] rows =
          Arrays.stream(order, 0, distinct).filter(_ -> random.nextDouble() < share).toArray();
      inputs.add(
          RandomVectors.batch(random, rows.length)
              .with(ColumnIds.KEY, all.select(rows, rows.length))
              .with(ColumnIds.SYS_FROM, LongVector.filled(random.nextInt(10), rows.length)));
    }
    return inputs;
  }

  private static List<List<String>> rows(Batch batch) {
    List<List<String>> columns = IntStream.of(IDS).mapToObj(id -> show(batch.column(id))).toList();
    return IntStream.range(0, batch.rows())
        .mapToObj(row -> columns.stream().map(column -> column.get(row)).toList())
        .toList();
  }

  private static void check(
      Function<List<BatchCursor>, BatchCursor> merge, UnaryOperator<Stream<List<String>>> model) {
    forSeeds(
        200,
        random -> {
          List<Batch> inputs = inputs(random);
          List<BatchCursor> cursors = inputs.stream().map(it -> inPieces(it, random)).toList();
          List<List<String>> merged = new ArrayList<>();
          merge.apply(cursors).forEach(batch -> merged.addAll(rows(batch)));
          assertThat(merged)
              .isEqualTo(model.apply(inputs.stream().flatMap(it -> rows(it).stream())).toList());
        });
  }

  private static BatchCursor inPieces(Batch batch, RandomGenerator random) {
    List<Batch> pieces = new ArrayList<>();
    for (int from = 0, to; from < batch.rows(); from = to) {
      to = Math.min(batch.rows(), from + 1 + RandomVectors.size(random));
      pieces.add(batch.slice(from, to));
    }
    return BatchCursor.of(pieces);
  }

  @Test
  void equalKeysComeInTheOrderOfTheirInputs() {
    check(KeyMerge::all, rows -> rows.sorted(Comparator.comparing(List::getFirst)));
  }

  @Test
  void versionsOfAKeyComeInTheOrderOfTheirDeltas() {
    Comparator<List<String>> byKey = Comparator.comparing(List::getFirst);
    check(KeyMerge::versions, rows -> rows.sorted(byKey.thenComparing(row -> row.get(1))));
  }

  @Test
  void theLastInputWinsEachKey() {
    check(
        KeyMerge::lastOfEachKey,
        rows -> {
          Map<String, List<String>> last = new TreeMap<>();
          rows.forEach(row -> last.put(row.getFirst(), row));
          return last.values().stream();
        });
  }
}
