package io.isochron.core.batch;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;

/**
 * One row's values as bytes: for each column that is not NULL, in order of id, the id and then the
 * value. Key and system columns are left out. Equal rows give equal bytes.
 */
public final class RowCodec {
  private RowCodec() {}

  public static void encode(Batch batch, int row, ByteSink out) {
    int[] ids = batch.ids();
    for (int i = 0; i < ids.length; i++) {
      Vector vector = batch.vectors()[i];
      if (ids[i] < ColumnIds.FIRST_VALUE || vector.isNull(row)) {
        continue;
      }
      out.writeUnsigned(ids[i]);
      switch (vector) {
        case LongVector longs -> out.writeSigned(longs.get(row));
        case BytesVector strings -> {
          out.writeUnsigned(strings.length(row));
          out.write(strings.data(), strings.start(row), strings.length(row));
        }
      }
    }
  }

  /**
   * Appends the row in {@code in} to the vectors of those {@code ids} that are value columns. The
   * ids ascend; the vectors of key and system columns are the caller's to fill.
   */
  public static void decode(ByteSource in, int[] ids, Vector[] vectors) {
    int next = ColumnIds.firstValue(ids);
    while (next < ids.length && in.remaining() > 0) {
      int id = (int) in.readUnsigned();
      while (next < ids.length && ids[next] < id) {
        vectors[next++].appendNull();
      }
      boolean wanted = next < ids.length && ids[next] == id;
      if (ColumnIds.holdsBytes(id)) {
        int length = in.readCount();
        int from = in.skip(length);
        if (wanted) {
          ((BytesVector) vectors[next++]).append(in.array(), from, length);
        }
      } else {
        long value = in.readSigned();
        if (wanted) {
          ((LongVector) vectors[next++]).append(value);
        }
      }
    }
    while (next < ids.length) {
      vectors[next++].appendNull();
    }
  }
}
