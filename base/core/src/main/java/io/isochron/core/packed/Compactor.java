package io.isochron.core.packed;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import org.jspecify.annotations.Nullable;

/** Separates a vector into its {@link Presence} and the values that are to be packed. */
final class Compactor {
  /** A bit for each row that is kept and not NULL, in the vector in hand or the one before. */
  private long[] words = new long[0];

  /** Those rows, if {@link #listed}. Neighbouring columns often have the same. */
  private int[] rows = new int[0];

  private boolean listed;
  private int wordCount;
  private int[] offsets = new int[0];
  private int[] codes = new int[0];
  private final BytesVector copied = new BytesVector(0);

  /**
   * Writes which rows are NULL, and returns the others, which are valid until the next call.
   *
   * @param kept a bit for each row, of which those not set are left out altogether; or null
   */
  Vector split(Vector vector, long @Nullable [] kept, Scratch scratch, ByteSink out) {
    if (kept == null && !vector.mayHaveNulls()) {
      out.writeUnsigned(0);
      return vector;
    }
    int size = vector.size();
    int count = Math.ceilDiv(size, Long.SIZE);
    if (words.length < count) {
      words = new long[count];
    }
    long changed = count ^ wordCount;
    long droppedValues = 0;
    int keptRows = 0;
    int present = 0;
    for (int i = 0; i < count; i++) {
      long bits = vector.presentBits(i * Long.SIZE);
      long wanted = kept == null ? -1 : kept[i];
      droppedValues |= bits & ~wanted;
      changed |= words[i] ^ bits & wanted;
      words[i] = bits & wanted;
      present += Long.bitCount(words[i]);
      keptRows += Long.bitCount(wanted);
    }
    wordCount = count;
    listed &= changed == 0;
    keptRows = kept == null ? size : keptRows;
    out.writeUnsigned(keptRows - present);
    if (present == size) {
      return vector;
    }
    if (present > 0 && present < keptRows) {
      writeBitmap(kept, out);
    }
    list(present);
    return switch (vector) {
      case LongVector longs -> compact(longs.values(), scratch.longs(present), present);
      case BytesVector strings ->
          withCodes(
              droppedValues == 0 ? withoutEmpty(strings, present) : copy(strings, present),
              strings);
    };
  }

  private void writeBitmap(long @Nullable [] kept, ByteSink out) {
    long pending = 0;
    int pendingBits = 0;
    for (int i = 0; i < wordCount; i++) {
      long wanted = kept == null ? -1 : kept[i];
      long bits = Long.compress(words[i], wanted);
      pending |= bits << pendingBits;
      int total = pendingBits + Long.bitCount(wanted);
      if (total >= Long.SIZE) {
        out.writeLong(pending);
        pending = bits >>> 1 >>> Long.SIZE - 1 - pendingBits;
      }
      pendingBits = total % Long.SIZE;
    }
    if (pendingBits > 0) {
      out.writeLong(pending);
    }
  }

  private void list(int present) {
    if (rows.length < present) {
      rows = new int[wordCount * Long.SIZE];
      offsets = new int[rows.length + 1];
      codes = new int[rows.length];
    }
    int[] list = rows;
    for (int i = 0, next = 0; i < wordCount && !listed; i++) {
      for (long bits = words[i]; bits != 0; bits &= bits - 1) {
        list[next++] = i * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    listed = true;
  }

  private LongVector compact(long[] all, long[] values, int present) {
    for (int i = 0; i < present; i++) {
      values[i] = all[rows[i]];
    }
    return new LongVector(values, present);
  }

  /** The rows that go have no bytes, so only the offsets change. */
  private BytesVector withoutEmpty(BytesVector strings, int present) {
    if (present == 0) {
      return new BytesVector(0);
    }
    int[] all = strings.offsets();
    offsets[0] = all[0];
    for (int i = 0; i < present; i++) {
      offsets[i + 1] = all[rows[i] + 1];
    }
    return new BytesVector(strings.data(), offsets, present);
  }

  private BytesVector copy(BytesVector strings, int present) {
    copied.truncate(0);
    copied.appendRows(strings, rows, 0, present);
    return copied;
  }

  private BytesVector withCodes(BytesVector values, BytesVector source) {
    int[] all = source.codes();
    for (int i = 0; source.codeCount() > 0 && i < values.size(); i++) {
      codes[i] = all[rows[i]];
    }
    return values.withCodes(codes, source.codeCount());
  }
}
