package io.isochron.pgvalues;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A gateway trusts nothing in the rows that a client has packed. */
class PackedCopyTest {
  private static final List<DataType> CARRIED =
      Samples.TYPES.stream().filter(PackedCopy::carries).toList();

  private final SplittableRandom random = Samples.random();

  @Test
  void packedRowsLoadAsTheSameValues() {
    for (int round = 0; round < 30; round++) {
      ByteSink data = new ByteSink();
      data.write(PackedCopy.header(CARRIED));
      Vector[] all = empty(CARRIED);
      PackedCopy writer = new PackedCopy();
      for (int blocks = random.nextInt(4); blocks > 0; blocks--) {
        Vector[] block = randomRows(CARRIED, random.nextInt(1, 600));
        data.write(writer.block(block));
        append(block, all);
      }
      assertThat(values(read(CARRIED, data.toArray()))).isEqualTo(values(all));
    }
  }

  @Test
  void aDamagedBlockIsRefusedOrHasOnlyValuesThatTextCouldHaveLoaded() {
    int accepted = 0;
    for (int round = 0; round < Integer.getInteger("packed.rounds", 30_000); round++) {
      List<DataType> types = List.of(CARRIED.get(random.nextInt(CARRIED.size())));
      byte[] block = new PackedCopy().block(randomRows(types, random.nextInt(1, 80)));
      for (int faults = random.nextInt(1, 4); faults > 0; faults--) {
        int at = random.nextInt(Math.min(block.length, random.nextBoolean() ? 48 : block.length));
        // Millions of rows that are all the same are sound, and only slow to compare.
        if (at != 6 && at != 7) {
          block[at] =
              (byte)
                  (random.nextBoolean()
                      ? block[at] + random.nextInt(-2, 3)
                      : random.nextBoolean() ? random.nextInt() : -1);
        }
      }
      Bytes.setInt(block, 12, PackedCopy.checksum(block, 0, block.length));

      Vector[] rows;
      try {
        rows = read(types, stream(types, block));
      } catch (IsochronException e) {
        assertThat(e.state()).isEqualTo(SqlState.BAD_COPY_FORMAT);
        continue;
      }
      accepted++;
      assertThat(Samples.values(throughText(types.getFirst(), rows[0])))
          .isEqualTo(Samples.values(rows[0]));
    }
    assertThat(accepted).isGreaterThan(1000);
  }

  @Test
  void rowsThatWerePackedForOtherTypesOrChangedOnTheWayAreRefused() {
    List<DataType> cents = List.of(DataType.decimal(5, 2));
    byte[] data = stream(cents, new PackedCopy().block(new Vector[] {LongVector.filled(150, 3)}));
    assertThatThrownBy(() -> read(List.of(DataType.decimal(5, 3)), data))
        .hasMessageContaining("other types");
    assertThatThrownBy(() -> read(cents, Arrays.copyOf(data, data.length - 1)))
        .hasMessageContaining("unexpected EOF");
    data[data.length - 2]++;
    assertThatThrownBy(() -> read(cents, data)).hasMessageContaining("checksum");
  }

  @Test
  void aSmallBlockCannotUnpackToMoreThanItDeclares() {
    List<DataType> text = List.of(DataType.TEXT);
    byte[] block =
        new PackedCopy()
            .block(
                new Vector[] {
                  BytesVector.of("x".repeat(1000).getBytes(UTF_8)).select(new int[100], 100)
                });
    for (int rows : new int[] {1_000_000, Integer.MAX_VALUE}) {
      Bytes.setInt(block, 4, rows);
      Bytes.setInt(block, 12, PackedCopy.checksum(block, 0, block.length));
      assertThatThrownBy(() -> read(text, stream(text, block)))
          .hasMessageMatching(".*(declares|invalid size).*");
    }
  }

  private Vector[] randomRows(List<DataType> types, int count) {
    Vector[] columns = empty(types);
    for (int column = 0; column < columns.length; column++) {
      int distinct = random.nextBoolean() ? count : random.nextInt(1, 5);
      int nullsInFour = random.nextInt(-1, 5);
      for (int row = 0; row < distinct; row++) {
        if (random.nextInt(4) < nullsInFour) {
          columns[column].appendNull();
        } else {
          Samples.appendRandom(types.get(column), random, columns[column]);
        }
      }
      columns[column] = columns[column].select(random.ints(count, 0, distinct).toArray(), count);
    }
    return columns;
  }

  private static Vector throughText(DataType type, Vector column) {
    ValueFormat format = ValueFormats.text(type, ZoneOffset.UTC);
    Vector again = type.newVector(0);
    for (int row = 0; row < column.size(); row++) {
      if (column.isNull(row)) {
        again.appendNull();
      } else {
        ByteSink text = new ByteSink();
        format.write(column, row, text);
        format.parse(text.array(), 0, text.size(), again);
      }
    }
    return again;
  }

  private static byte[] stream(List<DataType> types, byte[] block) {
    ByteSink data = new ByteSink();
    data.write(PackedCopy.header(types));
    data.write(block);
    return data.toArray();
  }

  private Vector[] read(List<DataType> types, byte[] data) {
    CopyReader reader =
        new CopyReader(
            CopyOptions.of(Map.of("format", List.of("packed"))),
            "t",
            types.stream().map(DataType::toString).toList(),
            types,
            Map.of(),
            ZoneOffset.UTC);
    Vector[] all = empty(types);
    CopyRows[] spent = new CopyRows[1];
    CopySplitter splitter =
        reader.splitter(
            random.nextInt(1, 5000),
            segment -> {
              spent[0] = reader.parse(segment, spent[0]);
              append(spent[0].columns(), all);
            });
    splitter.feed(data, 0, data.length);
    splitter.finish();
    return all;
  }

  private static void append(Vector[] columns, Vector[] to) {
    for (int column = 0; column < to.length; column++) {
      to[column].appendRange(columns[column], 0, columns[column].size());
    }
  }

  private static Vector[] empty(List<DataType> types) {
    return types.stream().map(type -> type.newVector(0)).toArray(Vector[]::new);
  }

  private static List<List<String>> values(Vector[] columns) {
    return Stream.of(columns).map(Samples::values).toList();
  }
}
