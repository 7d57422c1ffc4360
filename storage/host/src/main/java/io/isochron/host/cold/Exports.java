package io.isochron.host.cold;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.Thinning;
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
import org.jspecify.annotations.Nullable;

/** The two halves of moving a shard's history: one node writes the files, another confirms them. */
public final class Exports {
  private static final int SAMPLES_A_PIECE = 64;
  private static final int BATCHES_A_SAMPLE = 16;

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
  public static Program.Cuts cut(Scan scan, Program.Cut cut, BatchCursor versions) {
    int rowsEach = cut.rowsEach();
    int stride = Math.ceilDiv(rowsEach, SAMPLES_A_PIECE);
    List<byte[]> sample = new ArrayList<>();
    BatchCursor ended = exported(scan, cut.thinning(), versions);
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

  /** Estimates the size of an export, by compressing a sample of it. */
  public static Program.Size weigh(Scan scan, Program.Weigh weigh, BatchCursor versions) {
    Program.Export export = weigh.export();
    ColdWriter sample =
        new ColdWriter(
            (_, _, _) -> {}, export.schema(), export.liveIds(), 0, () -> "", ColdWriter.FILE_BYTES);
    BatchCursor wanted = exported(scan, export.thinning(), versions);
    long rows = 0;
    long bytes = 0;
    long sampledBytes = 0;
    for (Batch batch; rows <= weigh.mostRows() && (batch = wanted.next()) != null; ) {
      rows += batch.rows();
      bytes += batch.byteSize();
      if (sampledBytes * BATCHES_A_SAMPLE < bytes) {
        sample.add(batch);
        sampledBytes += batch.byteSize();
      }
    }
    double packed = sample.finish().stream().mapToLong(ColdFile::bytes).sum();
    return new Program.Size(rows, (long) (packed * bytes / Math.max(1, sampledBytes)));
  }

  public Program.Files write(CopyId id, Scan scan, Program.Export export, BatchCursor versions) {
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
    exported(scan, export.thinning(), versions).forEach(writer::add);
    return new Program.Files(writer.finish());
  }

  /**
   * The floor may have risen since the export, so the files may hold more than the scan asks for.
   */
  public void confirm(
      CopyId id,
      Scan scan,
      Program.Files files,
      @Nullable Thinning thinning,
      BatchCursor versions) {
    VersionDigest held = VersionDigest.of(exported(scan, thinning, versions));
    try (BatchCursor readBack = new ColdReader(store).readBack(files.files())) {
      VersionDigest stored = VersionDigest.of(exported(scan, null, readBack));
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
    confirm(id, scan, new Program.Files(files), range.thinning(), versions);
  }

  /** Those of a scan's versions that belong in its files. */
  private static BatchCursor exported(
      Scan scan, @Nullable Thinning thinning, BatchCursor versions) {
    boolean isSnapshot = !scan.changedOnly();
    return versions.map(
        batch -> {
          LongVector from = batch.longs(ColumnIds.SYS_FROM);
          LongVector to = batch.longs(ColumnIds.SYS_TO);
          return batch.filter(
              row ->
                  to.get(row) > scan.first()
                      && (isSnapshot || to.get(row) != ColumnIds.CURRENT)
                      && (thinning == null || thinning.keeps(from.get(row), to.get(row))));
        });
  }
}
