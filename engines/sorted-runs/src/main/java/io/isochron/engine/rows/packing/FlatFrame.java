package io.isochron.engine.rows.packing;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.RowGatherer;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;
import java.util.List;

/**
 * A {@link Frame} written out in a few neighbouring cache lines, for reading one row. Following a
 * frame's own objects would take a lookup six or seven cache misses, one after another.
 *
 * <p>It is three counts, the three fields of the head that a lookup needs, and then the key and
 * each dense column: an id, the bit of its NULLs, its form, its length here, and what that form
 * needs. Each row that it is given lies at the start of its array.
 *
 * @param at where it begins in the bytes
 */
public record FlatFrame(byte[] bytes, int at) {
  private static final int FIELD_BYTES = 2 * Long.BYTES + Integer.BYTES;

  // Places in a frame.
  private static final int HEAD_BYTES = 0;
  private static final int BODY_BYTES = 4;
  private static final int COLUMN_COUNT = 8;
  private static final int SIZE = 12;
  private static final int DELETION = SIZE + FIELD_BYTES;
  private static final int FROM = DELETION + FIELD_BYTES;
  private static final int KEY = FROM + FIELD_BYTES;

  // Places in a column.
  private static final int ID = 0;
  private static final int NULL_BIT = 4;
  private static final int FORM = 8;
  private static final int LENGTH = 12;
  private static final int DETAILS = 16;

  private static final int LONGS = 0;
  private static final int WORDS = 1;
  private static final int CODED = 2;
  private static final int TEXT = 3;

  public static void write(Frame frame, ByteSink out) {
    out.writeInt(frame.headBytes());
    out.writeInt(frame.bodyBytes());
    out.writeInt(frame.columns().size());
    write(frame.size(), out);
    write(frame.deletion(), out);
    write(frame.from(), out);
    write(new Frame.Column(ColumnIds.KEY, Frame.NEVER_NULL, frame.key()), out);
    frame.columns().forEach(column -> write(column, out));
  }

  private static void write(Frame.Column column, ByteSink out) {
    int start = out.extend(DETAILS);
    int form = writeDetails(column.form(), out);
    Bytes.setInt(out.array(), start + ID, column.id());
    Bytes.setInt(out.array(), start + NULL_BIT, column.nullBit());
    Bytes.setInt(out.array(), start + FORM, form);
    Bytes.setInt(out.array(), start + LENGTH, out.size() - start);
  }

  private static int writeDetails(Form form, ByteSink out) {
    return switch (form) {
      case Form.Longs(Field value) -> {
        write(value, out);
        yield LONGS;
      }
      case Form.Words(int length, List<Field> words) -> {
        out.writeInt(length);
        words.forEach(word -> write(word, out));
        yield WORDS;
      }
      case Form.Coded(Field code, byte[] entries, int[] offsets) -> {
        write(code, out);
        for (int offset : offsets) {
          out.writeInt(Integer.BYTES * offsets.length + offset);
        }
        out.write(entries, 0, offsets[offsets.length - 1]);
        yield CODED;
      }
      case Form.Text(byte[] prefix, Field length, Alphabet alphabet) -> {
        write(length, out);
        out.writeByte(alphabet.bits());
        out.writeByte(alphabet.base());
        out.writeInt(prefix.length);
        out.write(prefix);
        yield TEXT;
      }
    };
  }

  private static void write(Field field, ByteSink out) {
    out.writeLong(field.base());
    out.writeLong(field.spread() == 0 ? field.step() : field.spread());
    out.writeInt(field.bit() << 8 | field.width() << 1 | (field.spread() == 0 ? 0 : 1));
  }

  private long field(int place, byte[] row, int fields) {
    int layout = number(place + 2 * Long.BYTES);
    long base = Bytes.getLong(bytes, place);
    long factor = Bytes.getLong(bytes, place + Long.BYTES);
    boolean spread = (layout & 1) != 0;
    return new Field(
            layout >>> 8, layout >>> 1 & 0x7F, base, spread ? 0 : factor, spread ? factor : 0)
        .get(row, fields);
  }

  private int number(int place) {
    return Bytes.getInt(bytes, place);
  }

  /** How long a row is. It needs only the row's head. */
  public int rowBytes(byte[] row) {
    return number(at + HEAD_BYTES) + (int) field(at + SIZE, row, 0);
  }

  public boolean isDeletion(byte[] row) {
    return field(at + DELETION, row, 0) != 0;
  }

  public long sysFrom(byte[] row) {
    return field(at + FROM, row, 0);
  }

  /** Overwrites a buffer with a row's key, and returns where the row's body begins. */
  public int unpackKey(byte[] row, ByteSink buffer) {
    buffer.truncate(0);
    return writeValue(at + KEY, row, 0, number(at + HEAD_BYTES), buffer);
  }

  /** Whether that buffer holds this key. */
  public static boolean isKey(ByteSink buffer, byte[] key) {
    return Arrays.equals(buffer.array(), keyStart(buffer), buffer.size(), key, 0, key.length);
  }

  public static byte[] key(ByteSink buffer) {
    return Arrays.copyOfRange(buffer.array(), keyStart(buffer), buffer.size());
  }

  private static int keyStart(ByteSink buffer) {
    return Varints.skip(buffer.array(), 0);
  }

  /** As {@link Frame#values}. Overwrites the buffer. */
  public byte[] values(byte[] row, int body, ByteSink buffer) {
    buffer.truncate(0);
    int tail = body + number(at + BODY_BYTES);
    int column = at + KEY;
    for (int left = number(at + COLUMN_COUNT); left > 0; left--) {
      column += number(column + LENGTH);
      if (!Frame.Column.isNull(number(column + NULL_BIT), row, body)) {
        Varints.writeSmall(number(column + ID), buffer);
        tail = writeValue(column, row, body, tail, buffer);
      }
    }
    return SparseDecoder.interleave(buffer, row, tail, rowBytes(row));
  }

  /** Gives the same values to the row that a gatherer has begun. Overwrites the buffer. */
  public void addValues(byte[] row, int body, ByteSink buffer, RowGatherer out) {
    int tail = body + number(at + BODY_BYTES);
    int column = at + KEY;
    for (int left = number(at + COLUMN_COUNT); left > 0; left--) {
      column += number(column + LENGTH);
      int id = number(column + ID);
      int form = number(column + FORM);
      if (form != TEXT && !out.wants(id)
          || Frame.Column.isNull(number(column + NULL_BIT), row, body)) {
        continue;
      }
      if (form == LONGS) {
        out.add(id, field(column + DETAILS, row, body));
      } else {
        buffer.truncate(0);
        tail = writeValue(column, row, body, tail, buffer);
        int from = Varints.skip(buffer.array(), 0);
        out.add(id, buffer.array(), from, buffer.size() - from);
      }
    }
    out.addAll(new ByteSource(row, tail, rowBytes(row)));
  }

  /** As {@link Form#write}. Returns where the next column's text begins. */
  private int writeValue(int column, byte[] row, int fields, int tail, ByteSink out) {
    int details = column + DETAILS;
    switch (number(column + FORM)) {
      case LONGS -> {
        long value = field(details, row, fields);
        Varints.write(value << 1 ^ value >> 63, out);
      }
      case WORDS -> writeWords(details, row, fields, out);
      case CODED -> {
        int offsets = details + FIELD_BYTES;
        int entry = offsets + Integer.BYTES * (int) field(details, row, fields);
        int length = number(entry + Integer.BYTES) - number(entry);
        Varints.writeSmall(length, out);
        out.write(bytes, offsets + number(entry), length);
      }
      default -> {
        return tail + writeText(details, row, fields, tail, out);
      }
    }
    return tail;
  }

  private void writeWords(int details, byte[] row, int fields, ByteSink out) {
    int length = number(details);
    int start = out.extend(1 + length + Long.BYTES) + 1;
    out.array()[start - 1] = (byte) length;
    for (int word = 0; Long.BYTES * word < length; word++) {
      long value = field(details + Integer.BYTES + FIELD_BYTES * word, row, fields);
      Bytes.setBigEndian(out.array(), start + Long.BYTES * word, value ^ Long.MIN_VALUE);
    }
    out.truncate(start + length);
  }

  /** Returns how many bytes of the tail it took. */
  private int writeText(int details, byte[] row, int fields, int tail, ByteSink out) {
    int rest = (int) field(details, row, fields);
    int place = details + FIELD_BYTES;
    Alphabet alphabet = new Alphabet(bytes[place], bytes[place + 1] & 0xFF);
    int prefix = number(place + 2);
    Varints.writeSmall(prefix + rest, out);
    out.write(bytes, place + 2 + Integer.BYTES, prefix);
    int start = out.extend(rest + Frame.SLACK);
    alphabet.unpack(row, tail, rest, out.array(), start);
    out.truncate(start + rest);
    return alphabet.packedBytes(rest);
  }
}
