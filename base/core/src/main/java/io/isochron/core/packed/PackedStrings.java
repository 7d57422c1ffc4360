package io.isochron.core.packed;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/** Byte strings, none of them NULL, in whichever of three forms suits them. */
sealed interface PackedStrings permits PlainStrings, NumberStrings, DictionaryStrings {
  int PLAIN = 0;
  int NUMBERS = 1;
  int DICTIONARY = 2;

  /** Writes at least one string. */
  static void pack(BytesVector strings, Scratch scratch, ByteSink out) {
    long[] numbers = scratch.longs(strings.size());
    BytesVector entries = scratch.dictionary.encode(strings, numbers);
    if (entries != null) {
      out.writeByte(DICTIONARY);
      PackedLongs.pack(numbers, strings.size(), out);
      PlainStrings.pack(entries, numbers, scratch.tails, out);
    } else if (NumberStrings.suits(strings)) {
      out.writeByte(NUMBERS);
      NumberStrings.pack(strings, numbers, out);
    } else {
      out.writeByte(PLAIN);
      PlainStrings.pack(strings, numbers, scratch.tails, out);
    }
  }

  static PackedStrings wrap(ByteSource in, int count) {
    return switch (in.readByte()) {
      case PLAIN -> new PlainStrings(in, count);
      case NUMBERS -> new NumberStrings(in, count);
      case DICTIONARY -> new DictionaryStrings(in, count);
      default -> throw SqlState.DAMAGED.error("a packed column has an unknown form");
    };
  }

  /** Appends the strings {@code from} up to {@code to}. */
  void unpack(int from, int to, BytesVector out);

  /** No string is longer. */
  int longest();

  BytesVector unpack();

  BytesVector select(int[] indexes, int selected);

  /** See {@link PackedVector#extremes}. */
  default @Nullable BytesVector extremes() {
    return null;
  }

  /** See {@link PackedVector#findSorted}. */
  default void findSorted(BytesVector values, int[] rows, int from, int to, int[] found) {
    new SortedSearch(unpack(), Bytes.EMPTY).findAll(values, rows, from, to, found);
  }

  /** Compares one of these strings with {@code value}, as unsigned bytes. */
  default int compare(int index, byte[] value) {
    return select(new int[] {index}, 1).compare(0, value);
  }

  /** See {@link PackedVector#inFile}. */
  default @Nullable KeysInFile inFile(long position) {
    return null;
  }
}
