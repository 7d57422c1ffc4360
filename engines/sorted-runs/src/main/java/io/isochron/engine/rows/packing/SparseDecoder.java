package io.isochron.engine.rows.packing;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;

/**
 * Does what {@link RowCodec#decode} does, for the many rows of one batch. It trusts its input,
 * which has passed a checksum, and spends nothing on a NULL until its column's next value.
 */
final class SparseDecoder {
  private final int[] ids;
  private final Vector[] vectors;
  private final int firstValue;
  private int rows;

  /** Fills the vectors of those ids that are value columns, from a row on. */
  SparseDecoder(int[] ids, Vector[] vectors, int firstRow) {
    rows = firstRow;
    this.ids = ids;
    this.vectors = vectors;
    firstValue = ColumnIds.firstValue(ids);
  }

  void add(byte[] data, int start, int end) {
    int next = firstValue;
    for (int at = start; at < end && next < ids.length; ) {
      int id = data[at++];
      if (id < 0) {
        id = (int) Varints.read(data, at - 1);
        at = Varints.skip(data, at);
      }
      while (ids[next] < id && next + 1 < ids.length) {
        next++;
      }
      if (ColumnIds.holdsBytes(id)) {
        int length = data[at++];
        if (length < 0) {
          length = (int) Varints.read(data, at - 1);
          at = Varints.skip(data, at);
        }
        if (ids[next] == id) {
          ((BytesVector) filled(next++)).append(data, at, length);
        }
        at += length;
      } else {
        if (ids[next] == id) {
          long zigzag = Varints.read(data, at);
          ((LongVector) filled(next++)).append(zigzag >>> 1 ^ -(zigzag & 1));
        }
        at = Varints.skip(data, at);
      }
    }
    rows++;
  }

  /** A row's dense values and its sparse ones, which lie between two places, in order of id. */
  static byte[] interleave(ByteSink dense, byte[] data, int start, int end) {
    if (start == end) {
      return dense.toArray();
    }
    byte[] others = dense.array();
    byte[] all = new byte[dense.size() + end - start];
    int sparse = start;
    for (int other = 0, at = 0; at < all.length; ) {
      int count = passBefore(idAt(others, other, dense.size()), data, sparse, end) - sparse;
      System.arraycopy(data, sparse, all, at, count);
      sparse += count;
      at += count;
      count = passBefore(idAt(data, sparse, end), others, other, dense.size()) - other;
      System.arraycopy(others, other, all, at, count);
      other += count;
      at += count;
    }
    return all;
  }

  private static int idAt(byte[] data, int at, int end) {
    return at < end ? (int) Varints.read(data, at) : Integer.MAX_VALUE;
  }

  /** Where the values of the columns before this one end. */
  private static int passBefore(int column, byte[] data, int start, int end) {
    int at = start;
    for (int id; at < end && (id = (int) Varints.read(data, at)) < column; ) {
      at = Varints.skip(data, at);
      at = Varints.skip(data, at) + (ColumnIds.holdsBytes(id) ? (int) Varints.read(data, at) : 0);
    }
    return at;
  }

  /** Fills every vector up to this size with NULLs. */
  void fillTo(int size) {
    rows = size;
    for (int i = firstValue; i < ids.length; i++) {
      filled(i);
    }
  }

  private Vector filled(int column) {
    Vector vector = vectors[column];
    if (vector.size() < rows) {
      vector.appendNulls(rows - vector.size());
    }
    return vector;
  }
}
