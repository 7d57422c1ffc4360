package io.isochron.core.packed;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Numbers a vector's distinct strings in order of appearance, unless there are too many. */
public final class Dictionary {
  private static final int LEAST_ROWS_AN_ENTRY = 4;
  private static final int MOST_ENTRIES = 1024;

  /** Strings of a word or less are so quick to copy that only a small dictionary beats that. */
  private static final int MOST_SHORT_ENTRIES = 64;

  /** Strings that are mostly distinct this far are taken to stay so. */
  private static final int TRIAL_ROWS = 256;

  /** A string up to this long fits in two words together with its length. */
  private static final int INLINE = 2 * Long.BYTES - 1;

  /** By length, masks for the bytes that a string has in its first word and in its second. */
  private static final long[] HEAD_MASKS = masks(0);

  private static final long[] TAIL_MASKS = masks(Long.BYTES);

  private final BytesVector entries = new BytesVector(0);
  private BytesVector strings = entries;
  private int slotBits;
  private int limit;

  /** Each entry's number plus one, or 0. */
  private short[] slots = new short[0];

  /** The same for each of the codes that the strings came with. */
  private short[] byCode = new short[0];

  private long[] heads = new long[0];
  private long[] tails = new long[0];
  private int[] firstRows = new int[0];
  private int size;

  private void reset(BytesVector next) {
    strings = next;
    size = 0;
    slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.min(16 * limit, 4095));
    if (heads.length < limit) {
      slots = new short[1 << slotBits];
      heads = new long[limit];
      tails = new long[limit];
      firstRows = new int[limit];
    }
    if (byCode.length < next.codeCount()) {
      byCode = new short[next.codeCount()];
    }
    Arrays.fill(slots, 0, 1 << slotBits, (short) 0);
    Arrays.fill(byCode, 0, next.codeCount(), (short) 0);
  }

  private static long[] masks(int skipped) {
    return IntStream.rangeClosed(0, INLINE)
        .mapToLong(n -> n <= skipped ? 0 : -1L << Byte.SIZE * Math.max(0, skipped + Long.BYTES - n))
        .toArray();
  }

  /**
   * The distinct strings, valid until the next call, with each row's number left in {@code codes};
   * null if there are too many.
   */
  public @Nullable BytesVector encode(BytesVector next, long[] codes) {
    int count = next.size();
    boolean mostlyShort = next.end(count - 1) - next.start(0) <= (long) Long.BYTES * count;
    limit = Math.min(count / LEAST_ROWS_AN_ENTRY, mostlyShort ? MOST_SHORT_ENTRIES : MOST_ENTRIES);
    if (limit == 0) {
      return null;
    }
    reset(next);
    int trial = Math.min(count, TRIAL_ROWS);
    if (!encode(0, trial, codes) || size > TRIAL_ROWS * 2 / 3 || !encode(trial, count, codes)) {
      return null;
    }
    entries.truncate(0);
    entries.appendRows(next, firstRows, 0, size);
    return entries;
  }

  /** Looks at only the first string of each code that the rows came with. */
  private boolean recode(int from, int to, long[] codes) {
    int[] given = strings.codes();
    for (int row = from; row < to; row++) {
      int code = byCode[given[row]] - 1;
      if (code < 0) {
        code = findOrAdd(row);
        if (code < 0) {
          return false;
        }
        byCode[given[row]] = (short) (code + 1);
      }
      codes[row] = code;
    }
    return true;
  }

  private boolean encode(int from, int to, long[] codes) {
    if (strings.codeCount() > 0) {
      return recode(from, to, codes);
    }
    byte[] data = strings.data();
    int[] offsets = strings.offsets();
    for (int row = from; row < to; row++) {
      int at = offsets[row];
      int length = offsets[row + 1] - at;
      int code;
      if (length <= INLINE && at + INLINE < data.length) {
        long head = Bytes.getBigEndian(data, at) & HEAD_MASKS[length];
        long tail = Bytes.getBigEndian(data, at + Long.BYTES) & TAIL_MASKS[length] | length;
        code = slots[slot(head, tail)] - 1;
        if (code >= 0 && (heads[code] ^ head | tails[code] ^ tail) == 0) {
          codes[row] = code;
          continue;
        }
      }
      code = findOrAdd(row);
      if (code < 0) {
        return false;
      }
      codes[row] = code;
    }
    return true;
  }

  /** Returns -1 if the string is new and there is no room for it. */
  private int findOrAdd(int row) {
    int length = strings.length(row);
    boolean inline = length <= INLINE;
    long head = inline ? strings.prefix(row) : strings.hash(row);
    long tail =
        inline
            ? Bytes.prefix(strings.data(), strings.start(row) + Long.BYTES, strings.end(row))
                | length
            : -1;
    int slot = slot(head, tail);
    for (; slots[slot] != 0; slot = slot + 1 & (1 << slotBits) - 1) {
      int code = slots[slot] - 1;
      if (heads[code] == head
          && tails[code] == tail
          && (inline || strings.compare(row, strings, firstRows[code]) == 0)) {
        return code;
      }
    }
    if (size == limit) {
      return -1;
    }
    heads[size] = head;
    tails[size] = tail;
    firstRows[size] = row;
    slots[slot] = (short) ++size;
    return size - 1;
  }

  private int slot(long head, long tail) {
    long mixed = head + Long.rotateLeft(tail, 29);
    return (int) ((mixed ^ mixed >>> 32) * 0x9E3779B97F4A7C15L >>> -slotBits);
  }
}
