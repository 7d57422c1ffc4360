package io.isochron.engine.rows;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.engine.Lives;
import io.isochron.engine.Scan;
import java.util.Arrays;
import java.util.Iterator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes the versions that a scan wants, from one source of entries after another. */
public final class EntryBatches implements BatchCursor {
  private static final int FIRST_CAPACITY = 16;

  private final Scan scan;
  private final Lives lives;
  private final int[] ids;
  private final Iterator<? extends Entries> sources;
  private @Nullable Entries source;
  private @Nullable Batch previous;

  /** The sources keep to the scan's keys, and to its order if it has one. */
  public EntryBatches(Scan scan, Iterator<? extends Entries> sources) {
    this.scan = scan;
    lives = Lives.of(scan);
    this.sources = sources;
    ids = scan.columns();
    nextSource();
  }

  private void nextSource() {
    source = sources.hasNext() ? sources.next() : null;
  }

  @Override
  public @Nullable Batch next() {
    while (source != null) {
      Vector[] vectors = newVectors();
      int rows = fill(source, vectors);
      if (rows > 0) {
        previous = new Batch(rows, ids, vectors);
        return previous;
      }
    }
    return null;
  }

  /** Most scans of a key range end within a few rows; the others go on as they began. */
  private Vector[] newVectors() {
    Batch last = previous;
    return last == null
        ? Batch.newVectors(ids, FIRST_CAPACITY)
        : Stream.of(last.vectors()).map(it -> it.emptyLike(last.rows())).toArray(Vector[]::new);
  }

  private int fill(Entries entry, Vector[] vectors) {
    LongVector froms = (LongVector) column(vectors, ColumnIds.SYS_FROM);
    BytesVector keys = (BytesVector) column(vectors, ColumnIds.KEY);
    LongVector tos = (LongVector) column(vectors, ColumnIds.SYS_TO);
    RowDecoder values = new RowDecoder(ids, vectors);
    int rows = 0;
    int bytes = 0;
    while (rows < Batch.ROWS && bytes < Batch.BYTES) {
      if (!entry.advance()) {
        nextSource();
        break;
      }
      if (entry.deletion
          || !scan.wants(entry.from, entry.to)
          || !lives.admits(entry.from, entry.to)) {
        continue;
      }
      if (froms != null) {
        froms.append(entry.from);
      }
      if (keys != null) {
        keys.append(entry.data, entry.keyStart, entry.keyEnd - entry.keyStart);
      }
      if (tos != null) {
        tos.append(scan.clip(entry.to));
      }
      values.add(entry.data, entry.valuesStart, entry.valuesEnd);
      rows++;
      bytes += entry.valuesEnd - entry.keyStart;
    }
    values.finish();
    return rows;
  }

  private @Nullable Vector column(Vector[] vectors, int id) {
    int index = Arrays.binarySearch(ids, id);
    return index < 0 ? null : vectors[index];
  }
}
