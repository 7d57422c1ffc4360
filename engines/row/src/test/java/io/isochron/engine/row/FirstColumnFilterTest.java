package io.isochron.engine.row;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.testkit.engine.NumberedRows;
import io.isochron.testkit.sim.SimDisk;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FirstColumnFilterTest {
  private static final int INVOICES = 12_000;
  private static final int LINES = 7;

  private final SimDisk disk = new SimDisk(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyPresentValueIsFoundAndAnAbsentOneHardlyEverReadsAPage(boolean text) {
    Column invoice =
        new Column(ColumnIds.of(0, text), "i", text ? DataType.TEXT : DataType.BIGINT, true, null);
    Column line = new Column(ColumnIds.of(1, false), "l", DataType.INTEGER, true, null);
    Schema schema = new Schema(List.of(invoice, line), List.of(invoice.id(), line.id()));
    BytesVector keys = new BytesVector(0);
    for (int row = 0; row < INVOICES * LINES; row++) {
      Vector number = LongVector.filled(row % LINES, 1);
      keys.append(schema.keyCodec().encode(value(2 * (row / LINES), text), number), 0);
    }
    Vector ops = LongVector.filled(ColumnIds.UPSERT, keys.size());
    Batch rows =
        new Batch(keys.size(), new int[] {ColumnIds.KEY, ColumnIds.OP}, new Vector[] {keys, ops});
    try (Copy copy = new RowEngine.Provider().open(disk.mount(), 64 << 20).open(new CopyId(1, 0))) {
      copy.apply(1, schema, BatchCursor.of(List.of(rows)));
      copy.checkpoint();
      int absentThatRead = 0;
      for (int number = 0; number < 2 * INVOICES; number++) {
        byte[] prefix = schema.keyCodec().encode(value(number, text)).get(0);
        long before = disk.bytesRead();
        assertThat(NumberedRows.count(copy, Scan.at(1).within(KeyRange.startingWith(prefix))))
            .isEqualTo(number % 2 == 0 ? LINES : 0);
        absentThatRead += number % 2 == 1 && disk.bytesRead() > before ? 1 : 0;
      }
      assertThat(absentThatRead).isLessThan(INVOICES / 20);
      byte[] absent = schema.keyCodec().encode(value(1, text)).get(0);
      byte[] later = schema.keyCodec().encode(value(5, text)).get(0);
      assertThat(NumberedRows.count(copy, Scan.at(1).within(new KeyRange(absent, later))))
          .isEqualTo(2 * LINES);
    }
  }

  private static Vector value(int number, boolean text) {
    return text
        ? BytesVector.of("%06d".formatted(number).getBytes(UTF_8))
        : LongVector.filled(number, 1);
  }
}
