package io.isochron.engine.rows.packing;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import java.util.Arrays;

/**
 * Turns chosen rows into vectors, a column at a time. It trusts them, since they passed a checksum.
 */
public final class RowUnpacker {
  private final Selection rows = new Selection();

  /** Appends the keys of the rows at {@code starts[from]} up to {@code starts[to]}. */
  public void keys(Frame frame, byte[] data, int[] starts, int from, int to, BytesVector out) {
    rows.begin(data, to - from);
    System.arraycopy(starts, from, rows.fields, 0, to - from);
    if (frame.key() instanceof Form.Text) {
      shift(rows.fields, frame.headBytes(), rows.tails);
    }
    frame.key().unpack(rows, out);
  }

  /** Appends their SYS_FROM, SYS_TO and OP. */
  public static void lives(
      Frame frame,
      byte[] data,
      int[] starts,
      int from,
      int to,
      LongVector froms,
      LongVector tos,
      LongVector ops) {
    append(frame.from(), data, starts, from, to, froms);
    append(frame.to(), data, starts, from, to, tos);
    append(frame.deletion(), data, starts, from, to, ops);
  }

  private static void append(
      Field field, byte[] data, int[] starts, int from, int to, LongVector out) {
    int first = out.extend(to - from);
    field.get(data, starts, from, to, out.values(), first);
  }

  /**
   * Appends, for rows that are no deletions, to the vectors of those ids that are value columns.
   */
  public void values(
      Frame frame, byte[] data, int[] starts, int from, int to, int[] ids, Vector[] vectors) {
    int firstValue = ColumnIds.firstValue(ids);
    int before = vectors[firstValue].size();
    rows.begin(data, to - from);
    findBodies(frame, data, starts, from);

    boolean sparse = anyOf(frame.sparseIds(), ids);
    int next = firstValue;
    for (Frame.Column column : frame.columns()) {
      while (next < ids.length && ids[next] < column.id()) {
        next++;
      }
      if (next < ids.length && ids[next] == column.id()) {
        rows.findNulls(column.nullBit());
        column.form().unpack(rows, vectors[next]);
        rows.markNulls(vectors[next]);
      } else if (column.form() instanceof Form.Text text && (sparse || next < ids.length)) {
        rows.findNulls(column.nullBit());
        text.pass(rows);
      }
    }
    SparseDecoder decoder = new SparseDecoder(ids, vectors, before);
    for (int i = 0; sparse && i < rows.count; i++) {
      decoder.add(data, rows.tails[i], frame.end(data, starts[from + i]));
    }
    decoder.fillTo(before + rows.count);
  }

  /** Kept apart from its caller, whose branches have the compiler start it again and again. */
  private void findBodies(Frame frame, byte[] data, int[] starts, int from) {
    int[] bodies = rows.fields;
    System.arraycopy(starts, from, bodies, 0, rows.count);
    if (frame.key() instanceof Form.Text) {
      for (int i = 0; i < rows.count; i++) {
        bodies[i] = frame.body(data, bodies[i]);
      }
    } else {
      shift(bodies, frame.headBytes(), bodies);
    }
    shift(bodies, frame.bodyBytes(), rows.tails);
  }

  private void shift(int[] places, int by, int[] out) {
    for (int i = 0; i < rows.count; i++) {
      out[i] = places[i] + by;
    }
  }

  private static boolean anyOf(int[] some, int[] ascending) {
    for (int id : some) {
      if (Arrays.binarySearch(ascending, id) >= 0) {
        return true;
      }
    }
    return false;
  }
}
