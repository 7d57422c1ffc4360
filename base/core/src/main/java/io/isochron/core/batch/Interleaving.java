package io.isochron.core.batch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds batches from rows picked out of others, each of which is read from front to back. */
final class Interleaving {
  /** From this mean length on, it pays to copy each stretch of neighbouring rows by itself. */
  private static final int LONG_STRETCH = 32;

  private final List<Batch> sources = new ArrayList<>();

  // For each source, the range in which its picked rows lie.
  private int[] firsts = new int[16];
  private int[] ends = new int[16];

  private int[] pickedSources = new int[256];
  private int[] pickedRows = new int[256];
  private int rows;
  private int stretches;
  private int lastSource = -1;

  private final LongVector nearLongs = new LongVector(0);
  private final BytesVector nearBytes = new BytesVector(0);

  int rows() {
    return rows;
  }

  /** Returns the number by which to pick a batch's rows, from {@code first} on. */
  int addSource(Batch batch, int first) {
    int source = sources.size();
    if (source == firsts.length) {
      firsts = Arrays.copyOf(firsts, 2 * source);
      ends = Arrays.copyOf(ends, 2 * source);
    }
    sources.add(batch);
    firsts[source] = first;
    ends[source] = first;
    return source;
  }

  void pick(int source, int row) {
    reserve(1);
    stretches += Integer.signum(source ^ lastSource | row ^ ends[source]) & 1;
    lastSource = source;
    ends[source] = row + 1;
    pickedSources[rows] = source;
    pickedRows[rows++] = row;
  }

  /** Picks the rows {@code from} up to {@code to}. */
  void pick(int source, int from, int to) {
    if (from < to) {
      pick(source, from);
      reserve(to - from);
      Arrays.fill(pickedSources, rows, rows + to - from - 1, source);
      int shift = rows - from - 1;
      for (int row = from + 1; row < to; row++) {
        pickedRows[row + shift] = row;
      }
      rows = to + shift;
      ends[source] = to;
    }
  }

  private void reserve(int more) {
    if (rows + more > pickedRows.length) {
      int length = Math.max(4 * pickedRows.length, rows + more);
      pickedSources = Arrays.copyOf(pickedSources, length);
      pickedRows = Arrays.copyOf(pickedRows, length);
    }
  }

  /**
   * The picked rows, with every column that any source has. They go into a spent batch if that has
   * the same. Forgets them and the sources.
   */
  Batch take(@Nullable Batch spent) {
    int[] ids = sources.stream().map(Batch::ids).reduce(ColumnIds::union).orElse(new int[0]);
    boolean inStretches = stretches * LONG_STRETCH <= rows;
    int[] order = inStretches ? stretchStarts() : placesAmongRanges();
    boolean reuses = spent != null && Arrays.equals(spent.ids(), ids);
    Vector[] vectors = spent != null && reuses ? spent.vectors() : new Vector[ids.length];
    Vector[] columns = new Vector[sources.size()];
    for (int i = 0; i < ids.length; i++) {
      for (int source = 0; source < columns.length; source++) {
        columns[source] = sources.get(source).column(ids[i]);
      }
      vectors[i] = reuses ? vectors[i] : columns[0].emptyLike(rows);
      vectors[i].truncate(0);
      if (inStretches) {
        copyStretches(columns, order, vectors[i]);
      } else {
        shuffle(columns, order, vectors[i]);
      }
    }
    Batch batch = new Batch(rows, ids, vectors);
    sources.clear();
    rows = 0;
    stretches = 0;
    lastSource = -1;
    return batch;
  }

  /** Where each stretch begins among the picks, and then where the last ends. */
  private int[] stretchStarts() {
    int[] starts = new int[stretches + 1];
    for (int i = 1, next = 1; next < stretches; i++) {
      if (pickedSources[i] != pickedSources[i - 1] || pickedRows[i] != pickedRows[i - 1] + 1) {
        starts[next++] = i;
      }
    }
    starts[stretches] = rows;
    return starts;
  }

  private void copyStretches(Vector[] columns, int[] starts, Vector out) {
    for (int i = 0; i + 1 < starts.length; i++) {
      int first = pickedRows[starts[i]];
      out.appendRange(columns[pickedSources[starts[i]]], first, first + starts[i + 1] - starts[i]);
    }
  }

  /** Where each picked row would be if the sources' ranges were laid end to end. */
  private int[] placesAmongRanges() {
    int[] shifts = new int[sources.size()];
    for (int source = 0, laid = 0; source < shifts.length; source++) {
      shifts[source] = laid - firsts[source];
      laid += ends[source] - firsts[source];
    }
    for (int i = 0; i < rows; i++) {
      pickedRows[i] += shifts[pickedSources[i]];
    }
    return pickedRows;
  }

  /**
   * Brings the ranges together first. Hopping among dozens of sources would wait for memory at
   * every row, whereas a bulk copy streams, and leaves the rows in the cache.
   */
  private void shuffle(Vector[] columns, int[] places, Vector out) {
    Vector near = columns[0] instanceof LongVector ? nearLongs : nearBytes;
    near.truncate(0);
    for (int source = 0; source < columns.length; source++) {
      near.appendRange(columns[source], firsts[source], ends[source]);
    }
    out.appendRows(near, places, 0, rows);
  }
}
