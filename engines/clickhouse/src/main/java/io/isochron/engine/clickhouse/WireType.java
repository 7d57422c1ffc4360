package io.isochron.engine.clickhouse;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Widening;
import io.isochron.pgvalues.PortableText;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import java.time.ZoneOffset;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A type of ClickHouse's, and how its values lie in the format {@code Native}.
 *
 * @param base its name, less any {@code Nullable}
 * @param width the bytes of one value, unless it is a string
 * @param printed the type of the values, if they travel as {@link PortableText}
 */
record WireType(String base, Form form, int width, boolean nullable, @Nullable DataType printed) {
  WireType(String base, Form form, int width, boolean nullable) {
    this(base, form, width, nullable, null);
  }

  /** How a value is turned into bytes. */
  enum Form {
    /** Little-endian and signed. */
    LONG,
    STRING,
    /** Two little-endian halves, the high one first. */
    UUID,
    /** One little-endian number in two's complement. */
    WIDE_DECIMAL
  }

  static final WireType STRING = new WireType("String", Form.STRING, 0, false);
  static final WireType INT8 = number("Int8", 1);
  static final WireType INT32 = number("Int32", 4);
  static final WireType INT64 = number("Int64", 8);

  private static final int MOST_DIGITS_IN_32_BITS = 9;

  /** Dates and times are numbers, since ClickHouse's own types silently cut off their range. */
  static WireType of(DataType type) {
    if (PortableText.isNeeded(type)) {
      return new WireType(STRING.base, Form.STRING, 0, false, type);
    }
    return switch (type.kind()) {
      case BOOLEAN -> number("UInt8", 1);
      case SMALLINT -> number("Int16", 2);
      case INTEGER, DATE -> INT32;
      case BIGINT, TIME, TIMESTAMP, TIMESTAMPTZ -> INT64;
      case DOUBLE -> number("Float64", 8);
      case VARCHAR, TEXT, CHAR, JSON, JSONB, BYTEA -> STRING;
      case UUID -> new WireType("UUID", Form.UUID, 16, false);
      case DECIMAL -> {
        String name = "Decimal(%s, %s)".formatted(type.precision(), type.scale());
        yield type.holdsBytes()
            ? new WireType(name, Form.WIDE_DECIMAL, 16, false)
            : number(name, type.precision() <= MOST_DIGITS_IN_32_BITS ? 4 : 8);
      }
      default -> throw new IllegalArgumentException("no column has the type " + type);
    };
  }

  /** Whether a value of this type may be printed otherwise under a wider one. */
  static boolean textDependsOn(DataType type) {
    return type.isArray() && Widening.mayChangeText(type);
  }

  private static WireType number(String name, int width) {
    return new WireType(name, Form.LONG, width, false);
  }

  WireType orNull() {
    return new WireType(base, form, width, true, printed);
  }

  String name() {
    return nullable ? "Nullable(" + base + ")" : base;
  }

  Vector newVector() {
    return form == Form.LONG ? new LongVector(0) : new BytesVector(0);
  }

  /** Writes the values, in which a NULL is zero or empty. */
  void write(Vector vector, ByteSink out) {
    switch (printed == null ? vector : PortableText.print(printed, vector)) {
      case LongVector longs -> writeLongs(longs.values(), longs.size(), out);
      case BytesVector strings when form == Form.STRING -> writeStrings(strings, out);
      case BytesVector strings -> {
        for (int row = 0; row < strings.size(); row++) {
          writeHalves(strings.data(), strings.start(row), strings.length(row), out);
        }
      }
    }
  }

  /** Each value is written as a whole word, whose high bytes the next one overwrites. */
  private void writeLongs(long[] values, int count, ByteSink out) {
    int at = out.extend(count * width + Long.BYTES);
    byte[] bytes = out.array();
    for (int row = 0; row < count; row++, at += width) {
      Bytes.setLong(bytes, at, values[row]);
    }
    out.truncate(at);
  }

  /** Each after its length, seven bits to a byte. A short one is copied as one word. */
  private static void writeStrings(BytesVector strings, ByteSink out) {
    int count = strings.size();
    if (count == 0) {
      return;
    }
    byte[] data = strings.data();
    int total = strings.end(count - 1) - strings.start(0);
    int at = out.extend(total + count + total / 128 + Long.BYTES);
    byte[] bytes = out.array();
    for (int row = 0; row < count; row++) {
      int start = strings.start(row);
      int length = strings.length(row);
      int rest = length;
      for (; rest >= 128; rest >>= 7) {
        bytes[at++] = (byte) (rest | 128);
      }
      bytes[at++] = (byte) rest;
      if (length <= Long.BYTES && start <= data.length - Long.BYTES) {
        Bytes.setLong(bytes, at, Bytes.getLong(data, start));
      } else {
        System.arraycopy(data, start, bytes, at, length);
      }
      at += length;
    }
    out.truncate(at);
  }

  private void writeHalves(byte[] data, int start, int length, ByteSink out) {
    long high = length == 0 ? 0 : Bytes.getBigEndian(data, start);
    long low = length == 0 ? 0 : Bytes.getBigEndian(data, start + Long.BYTES);
    out.writeLong(form == Form.UUID ? high : low);
    out.writeLong(form == Form.UUID ? low : length == 0 ? 0 : high ^ Long.MIN_VALUE);
  }

  /** Appends one column of a block to a vector. */
  void read(ByteSource in, int rows, Vector out) {
    ValueFormat format = printed == null ? null : ValueFormats.text(printed, ZoneOffset.UTC);
    byte[] bytes = in.array();
    int flags = nullable ? in.skip(rows) : -1;
    for (int row = 0; row < rows; row++) {
      int length = form == Form.STRING ? in.readCount() : width;
      int at = in.skip(length);
      if (nullable && bytes[flags + row] != 0) {
        out.appendNull();
      } else if (out instanceof LongVector longs) {
        longs.append(readLong(bytes, at));
      } else if (format != null && length > 0) { // A key's columns are empty in a head.
        format.parse(bytes, at, at + length, out);
      } else if (form == Form.STRING) {
        ((BytesVector) out).append(bytes, at, length);
      } else {
        readHalves(Bytes.getLong(bytes, at), Bytes.getLong(bytes, at + Long.BYTES), out);
      }
    }
  }

  private long readLong(byte[] bytes, int at) {
    return switch (width) {
      case 1 -> bytes[at];
      case 2 -> bytes[at + 1] << 8 | bytes[at] & 0xFF;
      case 4 -> Bytes.getInt(bytes, at);
      default -> Bytes.getLong(bytes, at);
    };
  }

  private void readHalves(long first, long second, Vector vector) {
    BytesVector out = (BytesVector) vector;
    int at = out.appendRoom(width);
    Bytes.setBigEndian(out.data(), at, form == Form.UUID ? first : second ^ Long.MIN_VALUE);
    Bytes.setBigEndian(out.data(), at + Long.BYTES, form == Form.UUID ? second : first);
  }
}
