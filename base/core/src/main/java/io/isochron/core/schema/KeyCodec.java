package io.isochron.core.schema;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Encodes a primary key as bytes that sort as the key does.
 *
 * <p>A long is big-endian with its sign flipped, in 1, 2, 4 or 8 bytes by type. A UUID or wide
 * decimal is its sixteen bytes. Text and BYTEA end in {@code 00 00}, with each zero byte inside
 * written {@code 00 01}. So the encoding of the first columns is a prefix of the whole key's.
 */
public final class KeyCodec {
  public static final int MAX_KEY_BYTES = 4096;

  private static final int VARIABLE = Sharding.TERMINATED;

  private final List<DataType> types;
  private final int[] widths;

  public KeyCodec(List<DataType> types) {
    this.types = types;
    widths = new int[types.size()];
    Arrays.setAll(widths, i -> width(types.get(i)));
  }

  /** Shards keys by their first few columns. */
  Sharding shardingBy(int columns, int shards) {
    return new Sharding(Arrays.copyOf(widths, columns), shards);
  }

  /** The bytes that a column takes in a key, or {@link Sharding#TERMINATED}. */
  public static int width(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> 1;
      case SMALLINT -> 2;
      case INTEGER, DATE -> 4;
      case BIGINT, TIME, TIMESTAMP, TIMESTAMPTZ -> 8;
      case DECIMAL, UUID -> type.holdsBytes() ? 16 : 8;
      case VARCHAR, TEXT, BYTEA, CHAR, ENUM, ARRAY -> VARIABLE;
      case DOUBLE, INTERVAL, JSON, JSONB ->
          throw new IllegalArgumentException(type + " cannot be in a key");
    };
  }

  /**
   * Encodes each row of the key's columns, or of its first few to make prefixes. No value may be
   * NULL or outside its type. Writers check the result against {@link #MAX_KEY_BYTES}.
   */
  public BytesVector encode(Vector... columns) {
    int rows = columns[0].size();
    int length = 0;
    for (int i = 0; i < columns.length && length >= 0; i++) {
      length = widths[i] == VARIABLE ? -1 : length + widths[i];
    }
    return length < 0 ? encodeByRow(columns, rows) : encodeByColumn(columns, rows, length);
  }

  /**
   * Keys of one length. Columns are written as whole words, so each keeps the bytes that follow it.
   */
  private BytesVector encodeByColumn(Vector[] columns, int rows, int length) {
    byte[] data = new byte[Math.addExact(Math.multiplyExact(rows, length), 3 * Long.BYTES)];
    for (int i = 0, first = 0; i < columns.length; first += widths[i++]) {
      int width = widths[i];
      if (columns[i] instanceof BytesVector strings) {
        for (int row = 0, at = first; row < rows; row++, at += length) {
          Bytes.setLong(data, at, Bytes.getLong(strings.data(), strings.start(row)));
          Bytes.setLong(
              data,
              at + Long.BYTES,
              Bytes.getLong(strings.data(), strings.start(row) + Long.BYTES));
        }
      } else {
        long[] values = ((LongVector) columns[i]).values();
        for (int row = 0, at = first; row < rows; row++, at += length) {
          long word = values[row] << (64 - 8 * width) ^ Long.MIN_VALUE;
          // An earlier column of the next row may lie within this word.
          Bytes.setBigEndian(data, at, first == 0 ? word : word | Bytes.getBigEndian(data, at));
        }
      }
    }
    int[] offsets = new int[rows + 1];
    for (int row = 0; row <= rows; row++) {
      offsets[row] = row * length;
    }
    return new BytesVector(data, offsets, rows);
  }

  private BytesVector encodeByRow(Vector[] columns, int rows) {
    ByteSink out = new ByteSink((rows + 3) * Math.max(Long.BYTES, IntStream.of(widths).sum()));
    int[] offsets = new int[rows + 1];
    for (int row = 0; row < rows; row++) {
      for (int i = 0; i < columns.length; i++) {
        int width = widths[i];
        switch (columns[i]) {
          case LongVector longs -> encodeLong(longs.get(row), width, out);
          case BytesVector strings when width == VARIABLE -> encodeEscaped(strings, row, out);
          case BytesVector strings -> out.write(strings.data(), strings.start(row), width);
        }
      }
      offsets[row + 1] = out.size();
    }
    return new BytesVector(out.array(), offsets, rows);
  }

  /** The key's columns, in the key's order. */
  public Vector[] decode(BytesVector keys) {
    byte[] data = keys.data();
    int[] positions = Arrays.copyOf(keys.offsets(), keys.size());
    Vector[] columns = new Vector[widths.length];
    for (int i = 0; i < columns.length; i++) {
      int width = widths[i];
      columns[i] = types.get(i).newVector(positions.length);
      switch (columns[i]) {
        case LongVector longs -> decodeLongs(data, positions, width, longs);
        case BytesVector strings -> decodeStrings(data, positions, width, strings);
      }
    }
    return columns;
  }

  private static void decodeLongs(byte[] data, int[] positions, int width, LongVector out) {
    out.extend(positions.length);
    long[] values = out.values();
    for (int row = 0; row < positions.length; row++) {
      int at = positions[row];
      positions[row] = at + width;
      values[row] = (Bytes.prefix(data, at, at + width) ^ Long.MIN_VALUE) >> (64 - 8 * width);
    }
  }

  private static void decodeStrings(byte[] data, int[] positions, int width, BytesVector out) {
    for (int row = 0; row < positions.length; row++) {
      if (width == VARIABLE) {
        positions[row] = decodeEscaped(data, positions[row], out);
      } else {
        out.append(data, positions[row], width);
        positions[row] += width;
      }
    }
  }

  private static void encodeLong(long value, int width, ByteSink out) {
    int at = out.extend(Long.BYTES);
    Bytes.setBigEndian(out.array(), at, value << (64 - 8 * width) ^ Long.MIN_VALUE);
    out.truncate(at + width);
  }

  /** Writes a value so that it sorts as it does and is the start of no other. */
  public static void encodeEscaped(BytesVector strings, int row, ByteSink out) {
    byte[] data = strings.data();
    int from = strings.start(row);
    for (int at = from; at < strings.end(row); at++) {
      if (data[at] == 0) {
        out.write(data, from, at + 1 - from);
        out.writeByte(1);
        from = at + 1;
      }
    }
    out.write(data, from, strings.end(row) - from);
    out.writeByte(0);
    out.writeByte(0);
  }

  /** Returns the position after the value. */
  private static int decodeEscaped(byte[] data, int from, BytesVector out) {
    int end = from;
    int length = 0;
    for (; data[end] != 0 || data[end + 1] != 0; length++) {
      end += data[end] == 0 ? 2 : 1;
    }
    int to = out.appendRoom(length);
    for (int at = from; at < end; at += data[at] == 0 ? 2 : 1) {
      out.data()[to++] = data[at];
    }
    return end + 2;
  }
}
