package io.isochron.core.packed;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.SqlState;
import java.util.Arrays;

/**
 * Columns as a client packs them. Unlike a {@link PackedVector}, such a column is read only whole,
 * and whatever its bytes are, that gives a sound vector of a bounded size or an error. One thread
 * at a time.
 */
public final class CheckedColumns {
  /** In place of the number of a dictionary's entries. */
  private static final int NO_DICTIONARY = 0;

  private final Scratch scratch = new Scratch();
  private final BytesVector entries = new BytesVector(0);
  private final LongVector presentLongs = new LongVector(0);
  private final BytesVector presentStrings = new BytesVector(0);
  private int[] places = {};

  /** Writes a vector of at least one row. */
  public void write(Vector column, ByteSink out) {
    long[] present = new long[Math.ceilDiv(column.size(), Long.SIZE)];
    Arrays.setAll(present, word -> column.presentBits(word * Long.SIZE));
    Vector values = column.mayHaveNulls() ? withoutNulls(column, present) : column;

    Presence.write(column.size(), values.size(), present, out);
    if (values.size() == 0) {
      return;
    }
    if (values instanceof LongVector numbers) {
      PackedLongs.pack(numbers.values(), numbers.size(), out);
    } else {
      writeStrings((BytesVector) values, out);
    }
  }

  private Vector withoutNulls(Vector column, long[] present) {
    int[] rows = places(column.size());
    int count = 0;
    for (int word = 0; word < present.length; word++) {
      count = Presence.list(present[word], word * Long.SIZE, rows, count);
    }
    Vector values = column instanceof LongVector ? presentLongs : presentStrings;
    values.truncate(0);
    values.appendRows(column, rows, 0, count);
    return values;
  }

  private void writeStrings(BytesVector strings, ByteSink out) {
    long[] numbers = scratch.longs(strings.size());
    BytesVector distinct = scratch.dictionary.encode(strings, numbers);
    out.writeUnsigned(distinct == null ? NO_DICTIONARY : distinct.size());
    if (distinct != null) {
      PackedLongs.pack(numbers, strings.size(), out);
    }

    BytesVector spelt = distinct == null ? strings : distinct;
    int[] offsets = spelt.offsets();
    for (int i = 0; i < spelt.size(); i++) {
      numbers[i] = (long) offsets[i + 1] - offsets[i];
    }
    PackedLongs.pack(numbers, spelt.size(), out);
    NarrowBytes.pack(spelt.data(), offsets[0], offsets[spelt.size()], out);
  }

  /**
   * Reads a column into an empty vector.
   *
   * @param mostBytes what its strings may take together
   * @throws IsochronException {@code DAMAGED} if the bytes are no such column
   */
  public void read(ByteSource in, int rows, int mostBytes, Vector out) {
    long nulls = in.readUnsigned();
    require(nulls >= 0 && nulls <= rows, "more NULLs than rows");
    int count = rows - (int) nulls;
    if (count == 0) {
      out.appendNulls(rows);
      return;
    }

    long[] present = new long[nulls == 0 ? 0 : Math.ceilDiv(rows, Long.SIZE)];
    int marked = 0;
    for (int word = 0; word < present.length; word++) {
      present[word] = in.readLong();
      marked += Long.bitCount(present[word]);
    }
    require(
        nulls == 0 || (marked == count && (present[present.length - 1] & ~(-1L >>> -rows)) == 0),
        "a wrong bitmap of NULLs");

    if (out instanceof LongVector numbers) {
      PackedLongs packed = new PackedLongs(in, count);
      int first = numbers.extend(count);
      packed.unpack(0, count, numbers.values(), first);
    } else {
      readStrings(in, count, mostBytes, (BytesVector) out);
    }
    out.spread(0, present, rows);
  }

  private void readStrings(ByteSource in, int count, int mostBytes, BytesVector out) {
    long entryCount = in.readUnsigned();
    if (entryCount == NO_DICTIONARY) {
      readSpelt(in, count, mostBytes, out);
      return;
    }

    require(entryCount > 0 && entryCount <= count, "more distinct strings than rows");
    PackedLongs packedCodes = new PackedLongs(in, count);
    entries.truncate(0);
    int longest = readSpelt(in, (int) entryCount, mostBytes, entries);

    long[] codes = scratch.longs(count);
    packedCodes.unpack(0, count, codes, 0);
    int[] picked = places(count);
    int[] offsets = entries.offsets();
    long bytes = 0;
    for (int i = 0; i < count; i++) {
      require(codes[i] >= 0 && codes[i] < entryCount, "a code that is not in its dictionary");
      int code = (int) codes[i];
      picked[i] = code;
      bytes += offsets[code + 1] - offsets[code];
    }
    require(bytes <= mostBytes, "longer strings than its block declares");
    out.gather(entries, picked, count, longest);
  }

  /** Returns the length of the longest. */
  private int readSpelt(ByteSource in, int count, int mostBytes, BytesVector out) {
    long[] lengths = scratch.longs(count);
    new PackedLongs(in, count).unpack(0, count, lengths, 0);
    long bytes = 0;
    long longest = 0;
    long signs = 0;
    for (int i = 0; i < count; i++) {
      bytes += lengths[i];
      signs |= lengths[i];
      longest = Math.max(longest, lengths[i]);
    }
    require(
        signs >= 0 && longest <= mostBytes && bytes <= mostBytes,
        "longer strings than its block declares");

    ByteSource head = new ByteSource(in.array(), in.position(), in.position() + in.remaining());
    require(
        head.readUnsigned() == bytes && head.readByte() <= Byte.SIZE,
        "other bytes than its lengths add up to");
    NarrowBytes text = new NarrowBytes(in);

    var _ = out.extend(count, (int) bytes);
    int[] offsets = out.offsets();
    for (int i = 0, end = 0; i < count; i++) {
      end += (int) lengths[i];
      offsets[i + 1] = end;
    }
    if (bytes > 0) {
      text.unpack(0, (int) bytes, out.data(), 0);
    }
    return (int) longest;
  }

  private int[] places(int count) {
    places = places.length < count ? new int[count + count / 8] : places;
    return places;
  }

  private static void require(boolean holds, String fault) {
    if (!holds) {
      throw SqlState.DAMAGED.error("a packed column has " + fault);
    }
  }
}
