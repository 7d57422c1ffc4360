package io.isochron.core.packed;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import org.jspecify.annotations.Nullable;

/**
 * A vector in its packed form, read where it lies. Thread-safe. The bytes carry no checksum and are
 * trusted, so whoever stores or sends them must verify them first.
 */
public final class PackedVector {

  /** Finding one value in packed strings costs about as much as unpacking this many. */
  private static final int COST_OF_SEARCH = 512;

  private final boolean holdsBytes;
  private final Presence presence;

  // At most one is set, and neither if every row is NULL.
  private final @Nullable PackedLongs longs;
  private final @Nullable PackedStrings strings;

  private PackedVector(ByteSource in, int rows, boolean holdsBytes) {
    this.holdsBytes = holdsBytes;
    presence = Presence.read(in, rows);
    int present = presence.present();
    longs = present > 0 && !holdsBytes ? new PackedLongs(in, present) : null;
    strings = present > 0 && holdsBytes ? PackedStrings.wrap(in, present) : null;
  }

  /** Writes a vector. Its size and its form are for the caller to store. */
  public static void pack(Vector vector, Scratch scratch, ByteSink out) {
    pack(vector, null, scratch, out);
  }

  /**
   * Writes only those rows whose bits are set, or all if there are no bits. Returns those of them
   * that are not NULL, which are valid until the scratch is used again.
   */
  public static Vector pack(Vector vector, long @Nullable [] kept, Scratch scratch, ByteSink out) {
    Vector values = scratch.compactor.split(vector, kept, scratch, out);
    packValues(values, scratch, out);
    return values;
  }

  private static void packValues(Vector values, Scratch scratch, ByteSink out) {
    if (values.size() > 0) {
      switch (values) {
        case LongVector numbers -> PackedLongs.pack(numbers.values(), numbers.size(), out);
        case BytesVector texts -> PackedStrings.pack(texts, scratch, out);
      }
    }
  }

  /**
   * Writes the vector that has these values in the rows whose bits are set, and NULL in the rest.
   */
  public static void pack(int rows, long[] present, Vector values, Scratch scratch, ByteSink out) {
    Presence.write(rows, values.size(), present, out);
    packValues(values, scratch, out);
  }

  /** Passes over one packed vector, and keeps the source's array without copying it. */
  public static PackedVector wrap(ByteSource in, int rows, boolean holdsBytes) {
    return new PackedVector(in, rows, holdsBytes);
  }

  public int rows() {
    return presence.rows();
  }

  public boolean hasNulls() {
    return !presence.isFull();
  }

  /** Sets the bit of each row that is NULL, and perhaps bits past the last row. */
  public void markNulls(long[] bits) {
    presence.markNulls(bits);
  }

  public Vector unpack() {
    if (presence.present() == 0) {
      return nulls(rows());
    }
    Vector values =
        longs != null
            ? new LongVector(longs.unpack(), presence.present())
            : requireNonNull(strings).unpack();
    return presence.spread(values);
  }

  Presence presence() {
    return presence;
  }

  /** The values that are not NULL, of which there must be some, in a column of longs. */
  PackedLongs longs() {
    return requireNonNull(longs);
  }

  @Nullable DictionaryStrings dictionary() {
    return strings instanceof DictionaryStrings dictionary ? dictionary : null;
  }

  /** No string is longer. */
  int longest() {
    return strings == null ? 0 : strings.longest();
  }

  /** Appends some of the values that are not NULL, counted among themselves. */
  void unpackPresent(int from, int to, Vector out) {
    if (from == to) {
      return;
    }
    switch (out) {
      case LongVector numbers -> {
        int at = numbers.extend(to - from);
        requireNonNull(longs).unpack(from, to, numbers.values(), at);
      }
      case BytesVector texts -> requireNonNull(strings).unpack(from, to, texts);
    }
  }

  /** The first {@code count} of these rows. */
  public Vector select(int[] rows, int count) {
    return select(new RowSelection(rows, count));
  }

  public Vector select(RowSelection selection) {
    if (presence.present() == 0) {
      return nulls(selection.count);
    }
    if (presence.isFull()) {
      return selectPresent(selection.rows(), selection.count);
    }
    Presence selected = selection.among(presence);
    return selected.spread(selectPresent(selection.indexes, selected.present()));
  }

  /** A few values among which are the least and the greatest, or null if none are at hand. */
  public @Nullable Vector extremes() {
    if (longs != null) {
      return new LongVector(longs.extremes(), 2);
    }
    return strings != null ? strings.extremes() : nulls(0);
  }

  /** The length of every string, if they are packed as numbers and none is NULL; or else 0. */
  public int numberLength() {
    return strings instanceof NumberStrings numbers && presence.isFull() ? numbers.length() : 0;
  }

  /** Numbers that compare as the strings do. Needs a {@link #numberLength}. */
  public void numbers(int from, int to, long[] out) {
    numbers().unpack(from, to, out, 0);
  }

  /** Writes a column of longs that has no NULL to the start of an array. */
  public void longs(long[] out) {
    longs().unpack(0, rows(), out, 0);
  }

  /**
   * Where its strings lie in a file, from which its array was read at this position. Null if some
   * are NULL, or in a dictionary.
   */
  public @Nullable KeysInFile inFile(long position) {
    return strings != null && presence.isFull() ? strings.inFile(position) : null;
  }

  PackedLongs numbers() {
    return ((NumberStrings) requireNonNull(strings)).numbers();
  }

  /** In sorted strings with no NULL, the first row that is not below {@code value}, or the size. */
  public int lowerBound(byte[] value) {
    return lowerBound(value, 0, rows());
  }

  /** As {@link #lowerBound(byte[])}, where the answer is known to lie in a range, ends included. */
  int lowerBound(byte[] value, int from, int to) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (requireNonNull(strings).compare(middle, value) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** In strings with no NULL, the order of a row and a value. */
  int compare(int row, byte[] value) {
    return requireNonNull(strings).compare(row, value);
  }

  /** In sorted strings with no NULL, the first row equal to {@code value}; negative if none is. */
  public int find(byte[] value) {
    int row = lowerBound(value);
    return row < rows() && requireNonNull(strings).compare(row, value) == 0 ? row : -row - 1;
  }

  /**
   * As {@link #find}, for the ascending values at {@code rows[from]} up to {@code rows[to]}. Each
   * answer goes to the same place in {@code found}.
   */
  public void findSorted(BytesVector values, int[] rows, int from, int to, int[] found) {
    if (strings != null && to - from > rows() / COST_OF_SEARCH) {
      strings.findSorted(values, rows, from, to, found);
    } else {
      for (int i = from; i < to; i++) {
        found[i] = find(values.get(rows[i]));
      }
    }
  }

  private Vector selectPresent(int[] indexes, int count) {
    return longs != null
        ? new LongVector(longs.select(indexes, count), count)
        : requireNonNull(strings).select(indexes, count);
  }

  private Vector nulls(int count) {
    Vector nulls = holdsBytes ? new BytesVector(count, 0) : new LongVector(count);
    nulls.appendNulls(count);
    return nulls;
  }
}
