package io.isochron.gateway.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChangeLayoutTest {
  @Test
  void longDefaultsAreGivenToNoMoreRowsAtOnceThanFitInABatch() {
    Column key = new Column(ColumnIds.of(0, false), "id", DataType.BIGINT, true, null);
    Column text =
        new Column(ColumnIds.of(1, true), "terms", DataType.TEXT, false, "x".repeat(200_000));
    Schema schema = new Schema(List.of(key, text), List.of(key.id()));
    Table table =
        new Table(
            1,
            "t",
            List.of(new Table.Columns(1, schema, List.of())),
            List.of(),
            0,
            1,
            0,
            TableHistory.whole(null, null),
            List.of());
    ChangeLayout layout = new ChangeLayout(table, List.of(key));
    int rows = 100;
    Batch changes =
        layout.arrange(
            new Vector[] {new LongVector(LongStream.range(0, rows).toArray(), rows)},
            LongVector.filled(ColumnIds.UPSERT, rows),
            ChangeLayout.Locator.NOWHERE);

    List<Batch> whole = new ArrayList<>();
    layout.inPieces(
        changes, ChangeLayout.Locator.NOWHERE, (piece, _) -> whole.add(layout.asNewRows(piece)));

    assertThat(whole).allMatch(piece -> piece.byteSize() <= Batch.BYTES);
    assertThat(whole.stream().mapToInt(Batch::rows).sum()).isEqualTo(rows);
  }
}
