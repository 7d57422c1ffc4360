package io.isochron.engine.rows;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.run.StepsAhead;
import io.isochron.engine.rows.packing.PackedRows;
import io.isochron.engine.rows.packing.RowPacker;
import java.util.List;
import java.util.function.Consumer;

/** Packs a snapshot's versions as current rows and history, on several threads if it may. */
final class SnapshotPacking {
  private record Packed(List<PackedRows> current, List<PackedRows> history) {
    static Packed of(Batch versions) {
      RowPacker packer = new RowPacker();
      LongVector tos = versions.longs(ColumnIds.SYS_TO);
      return new Packed(
          packer.packToKeep(versions.filter(row -> tos.get(row) == ColumnIds.CURRENT)),
          packer.packToKeep(versions.filter(row -> tos.get(row) != ColumnIds.CURRENT)));
    }
  }

  private SnapshotPacking() {}

  static void pack(
      BatchCursor versions, Consumer<PackedRows> current, Consumer<PackedRows> history) {
    Consumer<Packed> write =
        packed -> {
          packed.current.forEach(current);
          packed.history.forEach(history);
        };
    StepsAhead<Packed> ahead = StepsAhead.ifOffered();
    if (ahead == null) {
      versions.forEach(batch -> write.accept(Packed.of(batch)));
      return;
    }
    versions.forEach(
        batch -> {
          ahead.add(batch.byteSize(), () -> Packed.of(batch));
          while (ahead.isFull()) {
            write.accept(ahead.take());
          }
        });
    while (!ahead.isEmpty()) {
      write.accept(ahead.take());
    }
  }
}
