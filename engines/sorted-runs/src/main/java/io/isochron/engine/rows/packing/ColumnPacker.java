package io.isochron.engine.rows.packing;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.packed.Dictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the {@link Form} of one column after another, and adds their fields and tails. */
final class ColumnPacker {
  /** A dictionary is searched for only among so many rows. */
  private static final int LEAST_CODED_ROWS = 32;

  /** Frames stay on the heap, so a dictionary is at most this part of the strings it stands for. */
  private static final int DICTIONARY_SHARE = 16;

  final FieldWriter fields = new FieldWriter();
  final List<Tail> tails = new ArrayList<>();

  private @Nullable Dictionary dictionary;
  private int rows;
  private long[] numbers = {};

  // The rows that have no value in the column in hand, and one that has.
  private int[] holes = {};
  private int holeCount;
  private int example;

  void begin(int rowCount) {
    rows = rowCount;
    fields.begin(rows);
    tails.clear();
    holeCount = 0;
    if (numbers.length < rows) {
      numbers = new long[Bytes.grown(numbers.length, rows)];
      holes = new int[numbers.length];
    }
  }

  /**
   * Takes the next columns to have values in the rows whose bits are set, of which there are some.
   */
  void expect(long[] present) {
    holeCount = 0;
    for (int first = 0; first < rows; first += Long.SIZE) {
      long bits = present[first / Long.SIZE];
      example = bits == 0 ? example : first + Long.numberOfTrailingZeros(bits);
      long absent = ~bits & -1L >>> -Math.min(Long.SIZE, rows - first);
      for (; absent != 0; absent &= absent - 1) {
        holes[holeCount++] = first + Long.numberOfTrailingZeros(absent);
      }
    }
  }

  /** Adds a bit that is set in the rows without a value, and returns its place. */
  int addNullBit() {
    Arrays.fill(numbers, 0, rows, 0);
    for (int i = 0; i < holeCount; i++) {
      numbers[holes[i]] = 1;
    }
    return fields.add(numbers).bit();
  }

  Form addValues(Vector column) {
    if (column instanceof LongVector longs) {
      if (holeCount == 0) {
        return new Form.Longs(fields.add(longs.values()));
      }
      System.arraycopy(longs.values(), 0, numbers, 0, rows);
      return new Form.Longs(addNumbers());
    }
    BytesVector strings = (BytesVector) column;
    Form coded = rows < LEAST_CODED_ROWS ? null : addCodes(strings);
    return coded != null ? coded : addStrings(strings, 0);
  }

  /** Adds keys, which are in order and so share whatever the first shares with the last. */
  Form addKeys(BytesVector keys) {
    int last = rows - 1;
    int shared =
        Arrays.mismatch(
            keys.data(), keys.start(0), keys.end(0), keys.data(), keys.start(last), keys.end(last));
    return addStrings(keys, shared < 0 ? keys.length(0) : shared);
  }

  Field addSizes(int[] sizes) {
    for (int row = 0; row < rows; row++) {
      numbers[row] = sizes[row];
    }
    return addNumbers();
  }

  /** A row without a value repeats another's, so that it does not widen the field. */
  private Field addNumbers() {
    for (int i = 0; i < holeCount; i++) {
      numbers[holes[i]] = numbers[example];
    }
    return fields.add(numbers);
  }

  /** These strings in an array from which so many bytes can be read past their end. */
  private BytesVector withSlack(BytesVector strings, int slack) {
    int needed = strings.end(rows - 1) + slack;
    return strings.data().length >= needed
        ? strings
        : new BytesVector(Arrays.copyOf(strings.data(), needed), strings.offsets(), rows);
  }

  private @Nullable Form addCodes(BytesVector strings) {
    BytesVector entries = dictionary().encode(strings, numbers);
    if (entries == null || DICTIONARY_SHARE * entries.byteSize() > strings.byteSize()) {
      return null;
    }
    entries.append(Bytes.EMPTY);
    return new Form.Coded(
        addNumbers(),
        Arrays.copyOf(entries.data(), entries.end(entries.size() - 1) + Frame.SLACK),
        Arrays.copyOf(entries.offsets(), entries.size() + 1));
  }

  private Dictionary dictionary() {
    if (dictionary == null) {
      dictionary = new Dictionary();
    }
    return dictionary;
  }

  private Form addStrings(BytesVector strings, int shared) {
    int[] offsets = strings.offsets();
    for (int row = 0; row < rows; row++) {
      numbers[row] = (long) offsets[row + 1] - offsets[row] - shared;
    }
    Field rest = addNumbers();
    int length = shared + (int) rest.base();
    if (rest.width() == 0 && length <= Form.Words.LONGEST) {
      return addWords(withSlack(strings, Long.BYTES * Math.ceilDiv(length, Long.BYTES)), length);
    }
    Alphabet alphabet = Alphabet.of(strings.data(), offsets[0], offsets[rows]);
    tails.add(new Tail(withSlack(strings, Alphabet.SHORT).data(), offsets, shared, alphabet));
    return new Form.Text(
        Arrays.copyOfRange(strings.data(), offsets[0], offsets[0] + shared), rest, alphabet);
  }

  private Form addWords(BytesVector strings, int length) {
    byte[] data = strings.data();
    int[] offsets = strings.offsets();
    Field[] words = new Field[Math.ceilDiv(length, Long.BYTES)];
    for (int word = 0; word < words.length; word++) {
      int offset = Long.BYTES * word;
      long kept = -1L << Byte.SIZE * Math.max(0, offset + Long.BYTES - length);
      for (int row = 0; row < rows; row++) {
        numbers[row] = Bytes.getBigEndian(data, offsets[row] + offset) & kept ^ Long.MIN_VALUE;
      }
      words[word] = addNumbers();
    }
    return new Form.Words(length, List.of(words));
  }
}
