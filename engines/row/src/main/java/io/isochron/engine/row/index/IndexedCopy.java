package io.isochron.engine.row.index;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.disk.Disk;
import io.isochron.core.run.Locks;
import io.isochron.core.schema.IndexKey;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.Scan;
import io.isochron.engine.files.FileSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A copy with indexes, which it keeps beside its rows and never behind them. */
public final class IndexedCopy implements Copy {
  private final Copy rows;
  private final Disk folder;
  private final IndexMemory memory;

  /** Held through an apply, so that each index gets all of a delta or none. */
  private final ReentrantLock applying = new ReentrantLock();

  private volatile List<Index> indexes = List.of();

  /** Null until the first call of {@link #keepIndexes}. */
  private volatile @Nullable SegmentFiles files;

  /** Takes over a copy whose {@link FileSet} is in this folder. */
  public IndexedCopy(Copy rows, Disk folder, IndexMemory memory) {
    this.rows = rows;
    this.folder = folder;
    this.memory = memory;
  }

  @Override
  public void keepIndexes(Schema schema, List<IndexKey> wanted) {
    SegmentFiles open = files;
    boolean isFirst = open == null;
    if (open == null) {
      open = new SegmentFiles(FileSet.annex(folder), memory);
    } else if (indexes.stream().map(index -> index.key).toList().equals(wanted)) {
      return;
    }
    SegmentFiles segments = open;
    Locks.holding(applying, () -> replaceIndexes(schema, wanted, segments, isFirst));
  }

  /** What is stored of an index is of use only if no apply since has passed it by. */
  private void replaceIndexes(
      Schema schema, List<IndexKey> wanted, SegmentFiles segments, boolean isFirst) {
    List<Index> before = indexes;
    List<Index> next = new ArrayList<>();
    try {
      for (IndexKey key : wanted) {
        Index kept = find(key);
        SegmentFiles.Stored stored = isFirst ? segments.committed(key).orElse(null) : null;
        next.add(kept != null ? kept : new Index(key, schema, segments, stored, rows.applied()));
      }
    } catch (RuntimeException e) {
      next.stream().filter(index -> !before.contains(index)).forEach(Index::close);
      throw e;
    }
    indexes = List.copyOf(next);
    files = segments;
    before.stream().filter(index -> !next.contains(index)).forEach(Index::discard);
    segments.committed().stream()
        .filter(it -> !wanted.contains(it.key()))
        .forEach(segments::retire);
  }

  private @Nullable Index find(IndexKey key) {
    for (Index index : indexes) {
      if (index.key.equals(key)) {
        return index;
      }
    }
    return null;
  }

  @Override
  public boolean hasIndex(IndexKey key) {
    Index index = find(key);
    return index != null && index.isComplete();
  }

  @Override
  public @Nullable BytesVector keysByIndex(IndexKey key, int hash, int most) {
    Index index = find(key);
    return index == null ? null : index.keys(hash, most);
  }

  @Override
  public void apply(long delta, Schema schema, BatchCursor changes) {
    Locks.holding(
        applying, () -> rows.apply(delta, schema, indexes.isEmpty() ? changes : indexing(changes)));
  }

  /** The entries are in place by the time that the changes end, and so before the delta shows. */
  private BatchCursor indexing(BatchCursor changes) {
    List<Index.Gatherer> gatherers =
        indexes.stream().map(index -> index.gatherer(indexes.size())).toList();
    return new BatchCursor() {
      @Override
      public @Nullable Batch next() {
        return next(null);
      }

      @Override
      public @Nullable Batch next(@Nullable Batch spent) {
        Batch batch = changes.next(spent);
        for (Index.Gatherer gatherer : gatherers) {
          if (batch == null) {
            gatherer.finish();
          } else {
            gatherer.add(batch);
          }
        }
        return batch;
      }
    };
  }

  @Override
  public void applyAll(Schema schema, List<Delta> deltas) {
    Locks.holding(
        applying,
        () -> {
          for (Index index : indexes) {
            Index.Gatherer gatherer = index.gatherer(1);
            deltas.forEach(delta -> gatherer.add(delta.changes()));
            gatherer.finish();
          }
          rows.applyAll(schema, deltas);
        });
  }

  /** The rows go first, so that an index never claims a delta that a recovery may take back. */
  @Override
  public void checkpoint() {
    rows.checkpoint();
    SegmentFiles open = files;
    long durable = rows.durable();
    if (open != null && durable > 0) {
      open.commit(indexes.stream().map(index -> index.checkpoint(durable)).toList());
    }
  }

  @Override
  public boolean maintain() {
    boolean any = false;
    for (Index index : indexes) {
      any |= index.maintain(rows, applying);
    }
    return rows.maintain() || any;
  }

  @Override
  public void addHistory(long floor, BatchCursor ended, Consumer<Runnable> asUpkeep) {
    rows.addHistory(
        floor,
        ended,
        adopt ->
            asUpkeep.accept(
                () -> {
                  outdateIndexes();
                  adopt.run();
                }));
  }

  /** On disk first, or a restart could find the older rows beside an index that lacks them. */
  private void outdateIndexes() {
    indexes.forEach(Index::outdate);
    SegmentFiles open = files;
    (open != null ? open : new SegmentFiles(FileSet.annex(folder), memory)).commit(List.of());
  }

  @Override
  public List<Extent> extents() {
    return rows.extents();
  }

  @Override
  public void verify() {
    rows.verify();
    SegmentFiles open = files;
    if (open != null) {
      open.verify();
    }
  }

  @Override
  public void close() {
    indexes.forEach(Index::close);
    rows.close();
  }

  @Override
  public long applied() {
    return rows.applied();
  }

  @Override
  public long durable() {
    return rows.durable();
  }

  @Override
  public long historyFloor() {
    return rows.historyFloor();
  }

  @Override
  public List<StoredRow> lookup(long delta, BytesVector keys) {
    return rows.lookup(delta, keys);
  }

  @Override
  public boolean looksUpInMemory(long delta) {
    return rows.looksUpInMemory(delta);
  }

  @Override
  public BatchCursor scan(Scan scan) {
    return rows.scan(scan);
  }

  @Override
  public void dropHistory(long floor) {
    rows.dropHistory(floor);
  }
}
