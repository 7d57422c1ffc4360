package io.isochron.engine.rows.packing;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;

/** Some rows of one group, while their columns are unpacked one after another. */
final class Selection {
  byte[] data = Bytes.EMPTY;
  int count;

  /** Where each row's fields begin. */
  int[] fields = {};

  /** Where each row's next text begins. */
  int[] tails = {};

  private long[] numbers = {};
  private int[] codes = {};
  private int[] nulls = {};
  private int nullCount;
  private int nullBit;

  /** Begins with rows whose places the caller is to fill in. */
  void begin(byte[] rowData, int rowCount) {
    data = rowData;
    count = rowCount;
    nullCount = 0;
    nullBit = Frame.NEVER_NULL;
    if (fields.length < count) {
      int capacity = Bytes.grown(fields.length, count);
      fields = new int[capacity];
      tails = new int[capacity];
      numbers = new long[capacity];
      codes = new int[capacity];
      nulls = new int[capacity];
    }
  }

  long[] numbers() {
    return numbers;
  }

  int[] codes() {
    return codes;
  }

  /** Takes the rows that have this bit set to be NULL. */
  void findNulls(int bit) {
    if (bit != nullBit) {
      nullBit = bit;
      int found = 0;
      for (int i = 0; bit != Frame.NEVER_NULL && i < count; i++) {
        nulls[found] = i;
        found += data[fields[i] + (bit >>> 3)] >>> (bit & 7) & 1;
      }
      nullCount = found;
    }
  }

  void read(Field field, long[] out, int at, long forNull) {
    field.get(data, fields, 0, count, out, at);
    for (int i = 0; i < nullCount; i++) {
      out[at + nulls[i]] = forNull;
    }
  }

  /** Appends strings of these lengths, each with so many bytes more, for the caller to fill in. */
  int layOut(long[] lengths, int more, BytesVector out) {
    long bytes = (long) more * count;
    for (int i = 0; i < count; i++) {
      bytes += lengths[i];
    }
    int first = out.extend(count, Math.toIntExact(bytes + Frame.SLACK));
    int[] offsets = out.offsets();
    int end = offsets[first];
    for (int i = 0; i < count; i++) {
      end += (int) lengths[i] + more;
      offsets[first + i + 1] = end;
    }
    return first;
  }

  /** Marks the NULLs among the rows that have just been appended. */
  void markNulls(Vector out) {
    int first = out.size() - count;
    for (int i = nullCount - 1; i >= 0; i--) {
      out.markNull(first + nulls[i]);
    }
  }
}
