package io.isochron.core.schema;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;

/**
 * The value of an array, which has one dimension and counts from 1.
 *
 * <p>Each element is a mark, and then, unless it is NULL, a big-endian long with its sign flipped,
 * or bytes in which 0 is written as 0 1, ended by 0 0. So arrays compare as bytes just as their
 * elements do one after another, with NULL last.
 */
public final class Elements {
  private static final int PRESENT = 1;
  private static final int NULL = 2;

  private Elements() {}

  /** Adds one element to an array that is being written. */
  public static void write(Vector values, int row, ByteSink array) {
    array.writeByte(values.isNull(row) ? NULL : PRESENT);
    if (values.isNull(row)) {
      return;
    }
    switch (values) {
      case LongVector longs -> array.writeLong(Long.reverseBytes(longs.get(row) ^ Long.MIN_VALUE));
      case BytesVector strings -> {
        for (int at = strings.start(row); at < strings.end(row); at++) {
          array.writeByte(strings.data()[at]);
          if (strings.data()[at] == 0) {
            array.writeByte(1);
          }
        }
        array.writeByte(0);
        array.writeByte(0);
      }
    }
  }

  /** The array of all these values. */
  public static byte[] pack(Vector values) {
    ByteSink array = new ByteSink();
    for (int row = 0; row < values.size(); row++) {
      write(values, row, array);
    }
    return array.toArray();
  }

  /** The elements of the array in one row, which is not NULL. */
  public static Vector unpack(DataType arrayType, Vector arrays, int row) {
    ByteSource in = new ByteSource(((BytesVector) arrays).get(row));
    Vector values = arrayType.element().newVector(0);
    ByteSink value = new ByteSink();
    while (in.remaining() > 0) {
      if (in.readByte() == NULL) {
        values.appendNull();
      } else if (values instanceof LongVector longs) {
        longs.append(Long.reverseBytes(in.readLong()) ^ Long.MIN_VALUE);
      } else {
        value.truncate(0);
        for (int next = in.readByte(); next != 0 || in.readByte() != 0; next = in.readByte()) {
          value.writeByte(next);
        }
        ((BytesVector) values).append(value.array(), 0, value.size());
      }
    }
    return values;
  }
}
