package io.isochron.host.cold;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdRange;
import io.isochron.cold.ColdName;
import io.isochron.cold.ColdReader;
import io.isochron.cold.ColdWriter;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.Program;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The two halves of moving a shard's history: one node writes the files, another confirms them. */
public final class Exports {
  private static final int SAMPLES_A_PIECE = 64;

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final ColdStore store;
  private final StoreOwnership ownership;

  public Exports(Catalog catalog, Scheduler scheduler, ColdStore store, StoreOwnership ownership) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.store = store;
    this.ownership = ownership;
  }

  /** Parts versions that come in any order, by a sample of their keys. */
  public static Program.Cuts cut(BatchCursor versions, int rowsEach) {
    int stride = Math.ceilDiv(rowsEach, SAMPLES_A_PIECE);
    List<byte[]> sample = new ArrayList<>();
    BatchCursor ended = endedAfter(0, versions);
    int row = 0;
    for (Batch batch; (batch = ended.next()) != null; row -= batch.rows()) {
      for (; row < batch.rows(); row += stride) {
        sample.add(batch.keys().get(row));
      }
    }
    sample.sort(Arrays::compareUnsigned);
    long pieces = Math.ceilDiv((long) sample.size() * stride, rowsEach);
    Set<byte[]> cuts = new TreeSet<>(Arrays::compareUnsigned);
    for (long nth = 1; nth < pieces; nth++) {
      cuts.add(sample.get((int) (nth * sample.size() / pieces)));
    }
    return new Program.Cuts(List.copyOf(cuts));
  }

  public Program.Files write(CopyId id, Program.Export export, BatchCursor versions) {
    ColdName names = new ColdName(catalog.state().clusterId(), id.table(), export.epoch());
    ColdName.Origin origin = new ColdName.Origin(export.move(), export.attempt());
    ColdWriter writer =
        new ColdWriter(
            (name, bytes, length) -> {
              ownership.require();
              store.put(name, bytes, length);
            },
            export.schema(),
            export.liveIds(),
            id.shard(),
            () -> names.next(id.shard(), origin, scheduler.random()),
            ColdWriter.FILE_BYTES);
    endedAfter(0, versions).forEach(writer::add);
    return new Program.Files(writer.finish());
  }

  /**
   * The floor may have risen since the export, so the files may hold more than the scan asks for.
   */
  public void confirm(CopyId id, Scan scan, Program.Files files, BatchCursor versions) {
    VersionDigest held = VersionDigest.of(endedAfter(scan.first(), versions));
    try (BatchCursor readBack = new ColdReader(store).readBack(files.files())) {
      VersionDigest stored = VersionDigest.of(endedAfter(scan.first(), readBack));
      if (!stored.equals(held)) {
        throw SqlState.DAMAGED.error(
            "the %d versions exported for shard %s differ from the %d on %s, so they stay in the engines; run CHECK TABLE"
                .formatted(stored.count(), id, held.count(), catalog.boot().node()));
      }
    }
  }

  /** The same for a move that has been recorded. */
  public void confirmLate(CopyId id, Scan scan, ColdRange range, BatchCursor versions) {
    List<ColdFile> files =
        range.filesOf(id.shard(), Long.MAX_VALUE, new ColdReader(store)::filesIn);
    confirm(id, scan, new Program.Files(files), versions);
  }

  private static BatchCursor endedAfter(long delta, BatchCursor versions) {
    return versions.map(
        batch -> {
          LongVector to = batch.longs(ColumnIds.SYS_TO);
          return batch.filter(row -> to.get(row) > delta && to.get(row) != ColumnIds.CURRENT);
        });
  }
}
