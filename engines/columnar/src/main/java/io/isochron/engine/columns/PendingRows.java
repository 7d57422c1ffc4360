package io.isochron.engine.columns;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import java.util.Arrays;
import java.util.function.Consumer;

/** Gathers copies of rows until they fill a chunk, in vectors that it uses again and again. */
final class PendingRows {
  /** The size at which a chunk of wide rows ends early. A merge holds a chunk of every input. */
  static final int CHUNK_BYTES = 1 << 20;

  private final Consumer<Batch> chunks;
  private final boolean lends;
  private int[] ids = new int[0];
  private Vector[] vectors = new Vector[0];
  private int[] listed = new int[0];
  private int rows;
  private long bytes;

  /** Lends each chunk to {@code chunks}, or else gives it for good. */
  PendingRows(Consumer<Batch> chunks, boolean lends) {
    this.lends = lends;
    this.chunks = chunks;
  }

  boolean isEmpty() {
    return rows == 0;
  }

  void add(Picked picked) {
    if (listed.length < picked.count()) {
      listed = new int[picked.batch().rows()];
    }
    picked.list(listed);
    add(picked.batch(), 0, picked.count());
  }

  private void add(Batch batch, int from, int to) {
    long added = bytes(batch, from, to);
    if (added > CHUNK_BYTES && to - from > 1 || to - from > Batch.ROWS - rows) {
      int middle = added > CHUNK_BYTES ? (from + to) / 2 : from + Batch.ROWS - rows;
      add(batch, from, middle);
      add(batch, middle, to);
      return;
    }
    if (bytes + added > CHUNK_BYTES) {
      flush();
    }
    widen(rows == 0 ? batch.ids() : ColumnIds.union(ids, batch.ids()));
    for (int i = 0; i < ids.length; i++) {
      if (batch.has(ids[i])) {
        vectors[i].appendRows(batch.column(ids[i]), listed, from, to);
      } else {
        vectors[i].appendNulls(to - from);
      }
    }
    rows += to - from;
    bytes += added;
    if (rows == Batch.ROWS) {
      flush();
    }
  }

  /** At least what some of the listed rows take. */
  private long bytes(Batch batch, int from, int to) {
    long sum = 0;
    for (Vector vector : batch.vectors()) {
      sum +=
          vector instanceof BytesVector strings
              ? strings.end(listed[to - 1])
                  - strings.start(listed[from])
                  + (long) Integer.BYTES * (to - from)
              : (long) Long.BYTES * (to - from);
    }
    return sum;
  }

  private void widen(int[] wanted) {
    if (!Arrays.equals(wanted, ids)) {
      Batch before = new Batch(rows, ids, vectors);
      ids = wanted;
      vectors = new Vector[ids.length];
      Arrays.setAll(vectors, i -> before.column(ids[i]));
    }
  }

  void flush() {
    if (rows > 0) {
      chunks.accept(new Batch(rows, ids, vectors));
      if (!lends) {
        ids = new int[0];
        vectors = new Vector[0];
      }
      for (Vector vector : vectors) {
        vector.truncate(0);
      }
      rows = 0;
      bytes = 0;
    }
  }
}
