package io.isochron.engine.rows.packing;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import java.util.List;

/** How one column's values lie in the rows of a group. */
sealed interface Form {
  /** Appends the chosen rows' values, with 0 or no bytes for each NULL. */
  void unpack(Selection rows, Vector out);

  /**
   * Writes one row's value as {@link RowCodec} does, less the id.
   *
   * @param fields where the row's fields begin
   * @param tail where its text in this column begins, if it has any
   */
  void write(byte[] data, int fields, int tail, ByteSink out);

  /** Longs. */
  record Longs(Field value) implements Form {
    @Override
    public void unpack(Selection rows, Vector out) {
      LongVector longs = (LongVector) out;
      int first = longs.extend(rows.count);
      rows.read(value, longs.values(), first, 0);
    }

    @Override
    public void write(byte[] data, int fields, int tail, ByteSink out) {
      long number = value.get(data, fields);
      Varints.write(number << 1 ^ number >> 63, out);
    }
  }

  /** Short strings of one length, as big-endian words with their top bits flipped. */
  record Words(int length, List<Field> words) implements Form {
    static final int LONGEST = 4 * Long.BYTES;

    @Override
    public void unpack(Selection rows, Vector out) {
      BytesVector strings = (BytesVector) out;
      long[] numbers = rows.numbers();
      rows.read(Field.constant(length), numbers, 0, 0);
      int first = rows.layOut(numbers, 0, strings);
      byte[] data = strings.data();
      int[] offsets = strings.offsets();
      // The last word goes first, since it may reach into the next string.
      for (int word = words.size() - 1; word >= 0; word--) {
        rows.read(words.get(word), numbers, 0, 0);
        int offset = Long.BYTES * word;
        for (int i = 0; i < rows.count; i++) {
          Bytes.setBigEndian(data, offsets[first + i] + offset, numbers[i] ^ Long.MIN_VALUE);
        }
      }
    }

    @Override
    public void write(byte[] data, int fields, int tail, ByteSink out) {
      out.writeByte(length);
      int at = out.extend(Long.BYTES * words.size());
      for (int word = 0; word < words.size(); word++) {
        long number = words.get(word).get(data, fields) ^ Long.MIN_VALUE;
        Bytes.setBigEndian(out.array(), at + Long.BYTES * word, number);
      }
      out.truncate(at + length);
    }

    int compare(byte[] data, int fields, byte[] other) {
      for (int word = 0; word < words.size(); word++) {
        long theirs = Bytes.prefix(other, Long.BYTES * word, other.length) ^ Long.MIN_VALUE;
        int order = Long.compare(words.get(word).get(data, fields), theirs);
        if (order != 0) {
          return order;
        }
      }
      return length - other.length;
    }
  }

  /** Strings from a dictionary, whose last entry is empty. */
  record Coded(Field code, byte[] entries, int[] offsets) implements Form {
    @Override
    public void unpack(Selection rows, Vector out) {
      long[] numbers = rows.numbers();
      rows.read(code, numbers, 0, offsets.length - 2);
      int[] codes = rows.codes();
      for (int i = 0; i < rows.count; i++) {
        codes[i] = (int) numbers[i];
      }
      out.appendRows(new BytesVector(entries, offsets, offsets.length - 1), codes, 0, rows.count);
    }

    @Override
    public void write(byte[] data, int fields, int tail, ByteSink out) {
      int entry = (int) code.get(data, fields);
      int length = offsets[entry + 1] - offsets[entry];
      Varints.write(length, out);
      out.write(entries, offsets[entry], length);
    }
  }

  /** Any other strings: a prefix that all share, and then so many bytes from the row's tail. */
  record Text(byte[] prefix, Field length, Alphabet alphabet) implements Form {
    @Override
    public void unpack(Selection rows, Vector out) {
      BytesVector strings = (BytesVector) out;
      long[] lengths = rows.numbers();
      rows.read(length, lengths, 0, 0);
      int first = rows.layOut(lengths, prefix.length, strings);
      byte[] data = strings.data();
      int[] offsets = strings.offsets();
      for (int i = 0; i < rows.count; i++) {
        int at = offsets[first + i];
        if (prefix.length > 0) {
          System.arraycopy(prefix, 0, data, at, prefix.length);
        }
        alphabet.unpack(rows.data, rows.tails[i], (int) lengths[i], data, at + prefix.length);
        rows.tails[i] += alphabet.packedBytes((int) lengths[i]);
      }
    }

    /** Moves the chosen rows' tails past their text. */
    void pass(Selection rows) {
      long[] lengths = rows.numbers();
      rows.read(length, lengths, 0, 0);
      for (int i = 0; i < rows.count; i++) {
        rows.tails[i] += alphabet.packedBytes((int) lengths[i]);
      }
    }

    @Override
    public void write(byte[] data, int fields, int tail, ByteSink out) {
      int rest = (int) length.get(data, fields);
      Varints.write(prefix.length + rest, out);
      out.write(prefix);
      int at = out.extend(rest + Frame.SLACK);
      alphabet.unpack(data, tail, rest, out.array(), at);
      out.truncate(at + rest);
    }

    int tailBytes(byte[] data, int fields) {
      return alphabet.packedBytes((int) length.get(data, fields));
    }
  }
}
