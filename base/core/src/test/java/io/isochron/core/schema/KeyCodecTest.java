package io.isochron.core.schema;

import static io.isochron.core.batch.RandomVectors.forSeeds;
import static io.isochron.core.batch.RandomVectors.show;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class KeyCodecTest {
  private static final int ROWS = 40;

  private static final List<DataType> TYPES =
      List.of(
          DataType.BOOLEAN,
          DataType.SMALLINT,
          DataType.DATE,
          DataType.BIGINT,
          DataType.decimal(12, 2),
          DataType.UUID,
          DataType.BYTEA);

  /** Few distinct values, so that later columns get to decide, with extremes and zero bytes. */
  private static Vector column(DataType type, RandomGenerator random) {
    Vector column = type.newVector(0);
    long max =
        switch (type.kind()) {
          case SMALLINT -> Short.MAX_VALUE;
          case DATE -> Integer.MAX_VALUE;
          default -> Long.MAX_VALUE;
        };
    long[] numbers = {0, 1, -1, max, -max - 1};
    for (int row = 0; row < ROWS; row++) {
      switch (column) {
        case LongVector longs ->
            longs.append(numbers[random.nextInt(type.equals(DataType.BOOLEAN) ? 2 : 5)]);
        case BytesVector strings -> {
          byte[] value = new byte[type.equals(DataType.UUID) ? 16 : random.nextInt(4)];
          for (int i = 0; i < Math.min(3, value.length); i++) {
            value[i] = (byte) random.nextInt(-1, 2);
          }
          strings.append(value);
        }
      }
    }
    return column;
  }

  private static int compare(Vector[] columns, int one, int other) {
    int order = 0;
    for (int i = 0; i < columns.length && order == 0; i++) {
      order =
          switch (columns[i]) {
            case LongVector longs -> Long.compare(longs.get(one), longs.get(other));
            case BytesVector strings -> strings.compare(one, strings, other);
          };
    }
    return Integer.signum(order);
  }

  @Test
  void keysComeBackSortAsTheirColumnsDoAndBeginWithTheirFirstColumn() {
    forSeeds(
        500,
        random -> {
          List<DataType> types =
              random.ints(1 + random.nextInt(3), 0, TYPES.size()).mapToObj(TYPES::get).toList();
          Vector[] columns = types.stream().map(it -> column(it, random)).toArray(Vector[]::new);
          KeyCodec codec = new KeyCodec(types);
          BytesVector keys = codec.encode(columns);
          Vector[] decoded = codec.decode(keys);
          for (int i = 0; i < columns.length; i++) {
            assertThat(show(decoded[i])).isEqualTo(show(columns[i]));
          }
          KeyRange firstColumn = KeyRange.startingWith(codec.encode(columns[0]).get(0));
          for (int row = 1; row < ROWS; row++) {
            assertThat(Integer.signum(keys.compare(row - 1, keys, row)))
                .isEqualTo(compare(columns, row - 1, row));
            assertThat(firstColumn.contains(keys, row))
                .isEqualTo(compare(new Vector[] {columns[0]}, 0, row) == 0);
          }
        });
  }
}
