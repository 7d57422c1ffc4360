package io.isochron.engine.rows;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import io.isochron.engine.rows.packing.Frame;
import io.isochron.engine.rows.packing.RowUnpacker;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Unpacks chosen entries of one window after another into a batch of bounded size. */
final class BatchBuilder {
  /** What a row takes in each vector, even as a NULL. */
  private static final int CELL_BYTES = Long.BYTES + 1;

  private final RowUnpacker unpacker = new RowUnpacker();
  private int[] ids;
  private Vector[] vectors;
  private int rows;
  private boolean full;

  // Values are unpacked run by run. If that is not the order wanted, they wait in these vectors.
  private Vector[] staged = {};
  private int[] starts = {};
  private int[] places = {};
  private int[] partOf = {};

  BatchBuilder(int[] ids) {
    this.ids = ids;
    vectors = Batch.newVectors(ids, 0);
  }

  int rows() {
    return rows;
  }

  boolean isFull() {
    return full;
  }

  /** Adds those of a frame's columns that it lacks, as NULL so far. */
  void widen(Frame frame) {
    int[] more = frame.ids();
    int known = 0;
    while (known < more.length && Arrays.binarySearch(ids, more[known]) >= 0) {
      known++;
    }
    if (known < more.length) {
      Batch before = batch();
      ids = ColumnIds.union(ids, more);
      vectors = IntStream.of(ids).mapToObj(before::column).toArray(Vector[]::new);
      staged = new Vector[0];
    }
  }

  /**
   * Adds the first of {@code picks[from]} up to {@code picks[to]}, at least one and as many as are
   * sure to fit, and returns where it stopped.
   *
   * @param ascending whether the picks ascend, and none is a deletion
   */
  int add(RunMerge window, int[] picks, int from, int to, boolean ascending) {
    long rowBytes = (long) CELL_BYTES * ids.length + 1;
    int widest = 0;
    for (RunMerge.Part part : window.parts) {
      widest = Math.max(widest, part.stretch().frame().widest());
    }
    long fitting = Math.max(1, (Batch.BYTES - byteSize()) / (rowBytes + widest));
    int end = from + (int) Math.min(fitting, Math.min(to - from, Batch.ROWS - rows));
    int firstValue = ColumnIds.firstValue(ids);
    for (int i = 0; i < firstValue; i++) {
      vectors[i].appendRows(systemColumn(window, ids[i]), picks, from, end);
    }
    if (firstValue < ids.length) {
      if (starts.length < end - from) {
        starts = new int[Bytes.grown(starts.length, end - from)];
        places = new int[starts.length];
      }
      if (ascending) {
        addAscending(window, picks, from, end);
      } else {
        addInAnyOrder(window, picks, from, end);
      }
    }
    rows += end - from;
    full = rows == Batch.ROWS || byteSize() > Batch.BYTES * 3 / 4;
    return end;
  }

  private long byteSize() {
    return batch().byteSize() + (long) rows * ids.length;
  }

  private static Vector systemColumn(RunMerge window, int id) {
    return switch (id) {
      case ColumnIds.SYS_FROM -> window.froms;
      case ColumnIds.KEY -> window.keys;
      case ColumnIds.SYS_TO -> window.tos;
      default -> window.ops;
    };
  }

  private void addAscending(RunMerge window, int[] picks, int from, int to) {
    for (int i = from; i < to; i++) {
      starts[i - from] = window.starts[picks[i]];
    }
    int first = from;
    for (RunMerge.Part part : window.parts) {
      int found = Arrays.binarySearch(picks, first, to, part.end());
      int end = found >= 0 ? found : -found - 1;
      unpack(part, first - from, end - from, vectors);
      first = end;
    }
  }

  /** Sorts the picks by part. Deletions count as a last part, and all take one row of NULLs. */
  private void addInAnyOrder(RunMerge window, int[] picks, int from, int to) {
    int parts = window.parts.size();
    if (partOf.length < window.size) {
      partOf = new int[Bytes.grown(partOf.length, window.size)];
    }
    for (int part = 0; part < parts; part++) {
      Arrays.fill(partOf, window.parts.get(part).first(), window.parts.get(part).end(), part);
    }
    long[] ops = window.ops.values();
    int[] ends = new int[parts + 2];
    for (int i = from; i < to; i++) {
      places[i - from] = Math.max(partOf[picks[i]], parts * (int) ops[picks[i]]);
      ends[places[i - from] + 1]++;
    }
    for (int part = 1; part <= parts; part++) {
      ends[part] += ends[part - 1];
    }
    int versions = ends[parts];
    for (int i = from; i < to; i++) {
      int place = ends[places[i - from]]++;
      starts[place] = window.starts[picks[i]];
      places[i - from] = Math.min(place, versions);
    }
    if (staged.length == 0) {
      staged = Batch.newVectors(ids, to - from + 1);
    }
    for (int part = 0; part < parts; part++) {
      unpack(window.parts.get(part), part == 0 ? 0 : ends[part - 1], ends[part], staged);
    }
    for (int i = ColumnIds.firstValue(ids); i < ids.length; i++) {
      staged[i].appendNulls(versions < to - from ? 1 : 0);
      vectors[i].appendRows(staged[i], places, 0, to - from);
      staged[i].truncate(0);
    }
  }

  private void unpack(RunMerge.Part part, int from, int to, Vector[] out) {
    if (from < to) {
      unpacker.values(part.stretch().frame(), part.stretch().data(), starts, from, to, ids, out);
    }
  }

  /** The rows so far, in vectors that it goes on using. */
  Batch batch() {
    return new Batch(rows, ids, vectors);
  }

  /** Begins again in the same vectors. */
  void clear() {
    for (Vector vector : vectors) {
      vector.truncate(0);
    }
    rows = 0;
    full = false;
  }

  /** Begins again in new vectors, with room for as many rows if those were many and so narrow. */
  void renew() {
    Vector[] used = vectors;
    int room = rows == Batch.ROWS ? rows : 0;
    vectors = new Vector[used.length];
    Arrays.setAll(vectors, i -> used[i].emptyLike(room));
    staged = room == 0 ? new Vector[0] : staged;
    rows = 0;
    full = false;
  }
}
