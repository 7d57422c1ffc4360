package io.isochron.backup;

import io.isochron.catalog.machine.ReplayedDefinitions;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.stream.Commit;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.coordinator.receipts.Evidence;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.disk.Disk;
import io.isochron.engine.Scan;
import io.isochron.host.read.FilledScan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The versions and deltas that a cluster would have, if it were restored from a chain. */
final class BackupEvidence implements Evidence, AutoCloseable {
  private final BackupLocation place;
  private final Contents base;
  private final Disk scratch;
  private final SpilledBatches spilled;
  private final Map<Integer, List<Changes>> laterChanges = new HashMap<>();
  private final NavigableMap<Long, DeltaRecord> laterDeltas = new TreeMap<>();
  private final CatalogState state;

  /** The file of the whole backup's deltas that was last read. */
  private volatile List<DeltaRecord> recent = List.of();

  /** Some of a delta's changes to a table, in key order. */
  private record Changes(long delta, Supplier<Batch> batch) {}

  BackupEvidence(Chain chain, List<IncrementFile> way, Disk scratch) {
    place = chain.place();
    base = chain.base();
    this.scratch = scratch;
    spilled = new SpilledBatches(scratch);
    Reading reading = new Reading();
    way.forEach(file -> chain.open(file).forEach(place, reading));
    state =
        ReplayedDefinitions.withHistories(
            reading.replayed,
            id ->
                base.tables().containsKey(id)
                    ? base.table(id).history()
                    : TableHistory.whole(null, null));
  }

  /** A batch counts only once it has ended. */
  private final class Reading implements Consumer<StreamRecord> {
    CatalogState replayed = base.state();
    private final Map<Integer, List<Changes>> rows = new HashMap<>();
    private List<Commit> commits = List.of();

    @Override
    public void accept(StreamRecord record) {
      switch (record) {
        case StreamRecord.Begin begin -> {
          rows.clear();
          commits = begin.commits();
        }
        case StreamRecord.Rows it ->
            rows.computeIfAbsent(it.table(), _ -> new ArrayList<>())
                .add(new Changes(it.delta(), spilled.add(it.packed())));
        case StreamRecord.End _ -> {
          rows.forEach(
              (id, more) -> laterChanges.computeIfAbsent(id, _ -> new ArrayList<>()).addAll(more));
          for (Commit commit : commits) {
            replayed = ReplayedDefinitions.after(replayed, commit);
            if (commit.delta() != null) {
              laterDeltas.put(commit.delta().delta(), commit.delta());
            }
          }
        }
        case StreamRecord.Checkpoint _ -> {}
      }
    }
  }

  /** Its tables, tags and gaps are those at the chain's end, and nothing else is of use. */
  CatalogState state() {
    return state;
  }

  @Override
  public String name() {
    return "the backup";
  }

  @Override
  public BatchCursor versions(Table generation, Scan scan) {
    List<Supplier<BatchCursor>> parts = new ArrayList<>();
    if (base.tables().containsKey(generation.id())) {
      Contents.Versions stored = base.table(generation.id());
      long end = base.state().lastDelta();
      Scan wanted = scan.over(Math.min(scan.first(), end), Math.min(scan.last(), end), false);
      for (int shard = 0; shard < stored.hot().size(); shard++) {
        parts.add(reader(generation, shard, stored.hot().get(shard), wanted));
      }
      for (ColdRange range : stored.history().rangesWithin(wanted.first(), end)) {
        Map<String, List<ColdFile>> listed = new HashMap<>();
        for (int shard = 0; shard < generation.shardCount(); shard++) {
          List<ColdFile> files =
              range.filesOf(
                  shard,
                  wanted.last(),
                  it -> listed.computeIfAbsent(it.name(), _ -> place.filesIn(it)));
          parts.add(reader(generation, shard, files, wanted));
        }
      }
    }
    for (Changes changes : laterChanges.getOrDefault(generation.id(), List.of())) {
      if (changes.delta <= scan.last()) {
        parts.add(() -> BatchCursor.of(List.of(begun(generation, changes))));
      }
    }
    BatchCursor versions =
        new EndedVersions(SpilledBatches.merge(parts, scratch)).map(batch -> asked(batch, scan));
    return FilledScan.open(scan, generation.backfillsAt(scan.last()), _ -> versions);
  }

  private Supplier<BatchCursor> reader(
      Table generation, int shard, List<ColdFile> files, Scan scan) {
    return () ->
        Evidence.ofShard(
            generation, shard, place.scan(files, scan).map(batch -> asked(batch, scan)));
  }

  private static Batch asked(Batch batch, Scan scan) {
    LongVector from = batch.longs(ColumnIds.SYS_FROM);
    LongVector stored = batch.longs(ColumnIds.SYS_TO);
    long[] to = new long[batch.rows()];
    Arrays.setAll(to, row -> scan.clip(stored.get(row)));
    return batch
        .with(ColumnIds.SYS_TO, new LongVector(to, to.length))
        .filter(row -> scan.wants(from.get(row), to[row]));
  }

  private static Batch begun(Table generation, Changes changes) {
    Table.Columns made = generation.columnsMadeBy(changes.delta);
    Batch batch = made == null ? changes.batch.get() : made.conform(changes.batch.get());
    return batch
        .with(ColumnIds.SYS_FROM, LongVector.filled(changes.delta, batch.rows()))
        .with(ColumnIds.SYS_TO, LongVector.filled(ColumnIds.CURRENT, batch.rows()));
  }

  @Override
  public List<DeltaRecord> deltas(long after, int most) {
    Collection<DeltaRecord> some =
        after < base.state().lastDelta()
            ? fileWithDeltaAfter(after)
            : laterDeltas.tailMap(after, false).values();
    return some.stream().filter(it -> it.delta() > after).limit(most).toList();
  }

  private List<DeltaRecord> fileWithDeltaAfter(long after) {
    List<DeltaRecord> found = recent;
    if (!found.isEmpty()
        && found.getFirst().delta() <= after + 1
        && after < found.getLast().delta()) {
      return found;
    }
    found = List.of();
    for (int low = 0, high = base.deltas().size(); low < high; ) {
      int middle = (low + high) >>> 1;
      List<DeltaRecord> file = place.deltas(base.deltas().get(middle));
      if (file.isEmpty() || file.getLast().delta() <= after) {
        low = middle + 1;
      } else {
        found = file;
        high = middle;
      }
    }
    recent = found;
    return found;
  }

  @Override
  public void close() {
    spilled.close();
  }
}
