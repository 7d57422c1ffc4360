package io.isochron.executor.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The order in which an enum's labels were declared. */
final class EnumOrder implements ValueOrder {
  private final byte[][] labels;
  private final int[] ranks;

  EnumOrder(DataType type) {
    List<byte[]> declared = type.labels().stream().map(it -> it.getBytes(UTF_8)).toList();
    ranks =
        IntStream.range(0, declared.size())
            .boxed()
            .sorted(Comparator.comparing(declared::get, Arrays::compareUnsigned))
            .mapToInt(it -> it)
            .toArray();
    labels = IntStream.of(ranks).mapToObj(declared::get).toArray(byte[][]::new);
  }

  /** A label's place in the declaration. */
  int rank(Vector values, int row) {
    int low = 0;
    int high = labels.length - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (((BytesVector) values).compare(row, labels[middle]) > 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ranks[low];
  }

  @Override
  public int compare(Vector one, int row, Vector other, int otherRow) {
    return rank(one, row) - rank(other, otherRow);
  }
}
