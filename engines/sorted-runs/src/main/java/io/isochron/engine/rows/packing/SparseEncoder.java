package io.isochron.engine.rows.packing;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;
import java.util.List;

/** Writes the columns that few rows have as {@link RowCodec} does, spending nothing on a NULL. */
final class SparseEncoder {
  /** Lies before each row's bytes, so that the row before it can be written in whole words. */
  private static final int GAP = Frame.SLACK;

  /** A column, and a bit for each row that has a value in it. */
  record Column(int id, Vector values, long[] present) {}

  private byte[] data = Bytes.EMPTY;
  private int[] offsets = {};
  private int[] ends = {};

  /** What it returns holds until its next call. The columns are in order of id. */
  Tail encode(List<Column> columns, int rows) {
    if (ends.length < rows) {
      ends = new int[Bytes.grown(ends.length, rows)];
      offsets = new int[ends.length + 1];
    }
    Arrays.fill(ends, 0, rows, GAP);
    columns.forEach(this::measure);
    for (int row = 0; row < rows; row++) {
      offsets[row + 1] = offsets[row] + ends[row];
      ends[row] = offsets[row] + GAP;
    }
    if (data.length < offsets[rows] + GAP) {
      data = new byte[Bytes.grown(data.length, offsets[rows] + GAP)];
    }
    columns.forEach(this::write);
    return new Tail(data, offsets, GAP, Alphabet.ANY);
  }

  private void measure(Column column) {
    int idBytes = Varints.size(column.id);
    for (int word = 0; word < column.present.length; word++) {
      for (long bits = column.present[word]; bits != 0; bits &= bits - 1) {
        int row = Long.SIZE * word + Long.numberOfTrailingZeros(bits);
        int length = column.values instanceof BytesVector strings ? strings.length(row) : 0;
        ends[row] += idBytes + Varints.size(number(column.values, row)) + length;
      }
    }
  }

  private void write(Column column) {
    for (int word = 0; word < column.present.length; word++) {
      for (long bits = column.present[word]; bits != 0; bits &= bits - 1) {
        int row = Long.SIZE * word + Long.numberOfTrailingZeros(bits);
        int at =
            Varints.write(
                data, Varints.write(data, ends[row], column.id), number(column.values, row));
        if (column.values instanceof BytesVector strings) {
          System.arraycopy(strings.data(), strings.start(row), data, at, strings.length(row));
          at += strings.length(row);
        }
        ends[row] = at;
      }
    }
  }

  /** What follows a value's id: a long in zigzag code, or the length of a string. */
  private static long number(Vector values, int row) {
    return values instanceof LongVector longs
        ? longs.get(row) << 1 ^ longs.get(row) >> 63
        : ((BytesVector) values).length(row);
  }
}
