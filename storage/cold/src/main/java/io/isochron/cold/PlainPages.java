package io.isochron.cold;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.PortableText;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/** A vector as the body of a Parquet data page, version 1: definition levels, then PLAIN values. */
final class PlainPages {
  private static final int WIDE = 16;

  private PlainPages() {}

  static void write(Field field, Vector vector, ByteSink out) {
    Vector present = vector;
    if (!field.required()) {
      writeLevels(vector, out);
      present = withoutNulls(vector);
    }
    switch (PortableText.isNeeded(field.type())
        ? PortableText.print(field.type(), present)
        : present) {
      case LongVector longs -> writeLongs(field.form(), longs, out);
      case BytesVector strings -> writeStrings(field, strings, out);
    }
  }

  /** Reads what {@link #write} wrote, from bytes that have passed their checksum. */
  static Vector read(Field field, int rows, ByteSource in) {
    if (field.required()) {
      return readValues(field, rows, in);
    }
    BitSet present = readLevels(rows, in);
    Vector values = readValues(field, present.cardinality(), in);
    if (values.size() == rows) {
      return values;
    }
    Vector all = values.emptyLike(rows);
    for (int taken = 0; all.size() < rows; ) {
      int run = present.nextClearBit(all.size()) - all.size();
      all.appendRange(values, taken, taken + run);
      taken += run;
      int next = present.nextSetBit(all.size());
      all.appendNulls((next < 0 ? rows : next) - all.size());
    }
    return all;
  }

  /** The same for one of the rows. */
  static Vector readRow(Field field, int rows, ByteSource in, int row) {
    int before = row;
    if (!field.required()) {
      BitSet present = readLevels(rows, in);
      if (!present.get(row)) {
        Vector none = ColumnIds.newVector(field.id(), 1);
        none.appendNull();
        return none;
      }
      before = present.get(0, row).cardinality();
    }
    if (field.form() == Field.Form.BITS) {
      return readValues(field, before + 1, in).select(new int[] {before}, 1);
    }
    if (field.form() == Field.Form.SIZED) {
      for (int i = 0; i < before; i++) {
        in.skip(in.readInt());
      }
    } else {
      in.skip(field.type().holdsBytes() ? WIDE * before : longBytes(field.form(), before));
    }
    return readValues(field, 1, in);
  }

  private static BitSet readLevels(int rows, ByteSource in) {
    in.skip(Integer.BYTES);
    int levels = in.skip((int) (in.readUnsigned() >>> 1));
    return BitSet.valueOf(ByteBuffer.wrap(in.array(), levels, Math.ceilDiv(rows, Byte.SIZE)));
  }

  /** One bit-packed run of the RLE hybrid encoding, after its length. */
  private static void writeLevels(Vector vector, ByteSink out) {
    int bytes = Math.ceilDiv(vector.size(), Byte.SIZE);
    int lengthAt = out.extend(Integer.BYTES);
    out.writeUnsigned((long) bytes << 1 | 1);
    int end = out.size() + bytes;
    for (int row = 0; row < vector.size(); row += Long.SIZE) {
      out.writeLong(vector.presentBits(row));
    }
    out.truncate(end);
    Bytes.setInt(out.array(), lengthAt, end - lengthAt - Integer.BYTES);
  }

  private static Vector withoutNulls(Vector vector) {
    if (!vector.mayHaveNulls()) {
      return vector;
    }
    int[] rows = new int[vector.size()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[count] = row;
      count += vector.isNull(row) ? 0 : 1;
    }
    return vector.select(rows, count);
  }

  private static void writeLongs(Field.Form form, LongVector longs, ByteSink out) {
    int count = longs.size();
    int at = out.extend(longBytes(form, count));
    byte[] page = out.array();
    switch (form) {
      case BITS -> {
        Arrays.fill(page, at, out.size(), (byte) 0);
        for (int i = 0; i < count; i++) {
          page[at + (i >> 3)] |= (byte) (longs.get(i) << (i & 7));
        }
      }
      case FOUR_BYTES -> {
        for (int i = 0; i < count; i++) {
          Bytes.setInt(page, at + Integer.BYTES * i, (int) longs.get(i));
        }
      }
      default -> {
        for (int i = 0; i < count; i++) {
          Bytes.setLong(page, at + Long.BYTES * i, longs.get(i));
        }
      }
    }
  }

  private static void writeStrings(Field field, BytesVector strings, ByteSink out) {
    if (field.form() == Field.Form.SIZED) {
      for (int i = 0; i < strings.size(); i++) {
        out.writeInt(strings.length(i));
        out.write(strings.data(), strings.start(i), strings.length(i));
      }
    } else {
      int at = out.size();
      out.write(strings.data(), strings.start(0), WIDE * strings.size());
      flipSigns(field, out.array(), at, strings.size());
    }
  }

  private static Vector readValues(Field field, int count, ByteSource in) {
    return field.type().holdsBytes()
        ? readStrings(field, count, in)
        : readLongs(field.form(), count, in);
  }

  private static LongVector readLongs(Field.Form form, int count, ByteSource in) {
    byte[] page = in.array();
    int at = in.skip(longBytes(form, count));
    long[] values = new long[count];
    switch (form) {
      case BITS -> Arrays.setAll(values, i -> page[at + (i >> 3)] >> (i & 7) & 1);
      case FOUR_BYTES -> Arrays.setAll(values, i -> Bytes.getInt(page, at + Integer.BYTES * i));
      default ->
          ByteBuffer.wrap(page, at, Long.BYTES * count)
              .order(ByteOrder.LITTLE_ENDIAN)
              .asLongBuffer()
              .get(values);
    }
    return new LongVector(values, count);
  }

  private static BytesVector readStrings(Field field, int count, ByteSource in) {
    BytesVector strings = new BytesVector(count, count == 1 ? 0 : in.remaining());
    boolean sized = field.form() == Field.Form.SIZED;
    for (int i = 0; i < count; i++) {
      int length = sized ? in.readInt() : WIDE;
      strings.append(in.array(), in.skip(length), length);
    }
    if (PortableText.isNeeded(field.type())) {
      BytesVector values = new BytesVector(count);
      PortableText.parse(field.type(), strings, values);
      return values;
    }
    flipSigns(field, strings.data(), 0, count);
    return strings;
  }

  private static int longBytes(Field.Form form, int count) {
    return switch (form) {
      case BITS -> Math.ceilDiv(count, Byte.SIZE);
      case FOUR_BYTES -> Integer.BYTES * count;
      default -> Long.BYTES * count;
    };
  }

  /** Parquet's wide decimals are in two's complement; a vector's have the sign bit flipped. */
  private static void flipSigns(Field field, byte[] bytes, int at, int count) {
    if (field.type().kind() == DataType.Kind.DECIMAL) {
      for (int i = 0; i < count; i++) {
        bytes[at + WIDE * i] ^= (byte) 0x80;
      }
    }
  }
}
