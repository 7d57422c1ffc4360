package io.isochron.engine.rows.packing;

import io.isochron.core.batch.RowCodec;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;
import java.util.List;

/**
 * What a group of rows share, and all that is needed to read one of them.
 *
 * <p>A row is its head and its key's text; then, unless it is a deletion, its body, the text of its
 * columns in order, and its sparse columns as {@link RowCodec} writes them. Head and body are
 * {@link Field}s. An array of rows has {@link #SLACK} bytes to spare at its end.
 *
 * @param widest the most bytes of strings that one of the rows has when unpacked
 * @param size how many bytes follow the head
 */
public record Frame(
    int rows,
    int widest,
    int headBytes,
    Field size,
    Field deletion,
    Field from,
    Field to,
    Form key,
    int bodyBytes,
    List<Column> columns,
    int[] sparseIds) {
  public static final int SLACK = 4 * Long.BYTES;
  static final int NEVER_NULL = -1;

  /** A column that many of the rows have, and the bit of the body that is set where it is NULL. */
  record Column(int id, int nullBit, Form form) {
    boolean isNull(byte[] data, int body) {
      return isNull(nullBit, data, body);
    }

    static boolean isNull(int nullBit, byte[] data, int body) {
      return nullBit != NEVER_NULL && (data[body + (nullBit >>> 3)] >>> (nullBit & 7) & 1) != 0;
    }

    int tailBytes(byte[] data, int body) {
      return form instanceof Form.Text text && !isNull(data, body) ? text.tailBytes(data, body) : 0;
    }
  }

  /** The value columns that any of the rows has, in no order. */
  public int[] ids() {
    int[] ids = Arrays.copyOf(sparseIds, sparseIds.length + columns.size());
    for (int i = 0; i < columns.size(); i++) {
      ids[sparseIds.length + i] = columns.get(i).id;
    }
    return ids;
  }

  public int mostRowsIn(int bytes) {
    return Math.min(rows, bytes / (headBytes + (int) size.base()));
  }

  /** Whether all rows have the same SYS_FROM and SYS_TO. */
  public boolean hasOneLife() {
    return from.width() == 0 && to.width() == 0;
  }

  /** Where the row that begins here ends. */
  public int end(byte[] data, int start) {
    return start + headBytes + (int) size.get(data, start);
  }

  /** Notes where each row between two places begins, after so many. Returns the new count. */
  public int findRows(byte[] data, int start, int end, int[] starts, int before) {
    int offset = size.bit() >>> 3;
    int shift = size.bit() & 7;
    long mask = size.mask();
    int least = headBytes + (int) size.base();
    int count = before;
    boolean plain = size.step() == 1;
    for (int at = start; at < end; ) {
      starts[count++] = at;
      at =
          plain
              ? at + least + (int) (Bytes.getLong(data, at + offset) >>> shift & mask)
              : end(data, at);
    }
    return count;
  }

  public boolean isDeletion(byte[] data, int start) {
    return deletion.get(data, start) != 0;
  }

  public long sysFrom(byte[] data, int start) {
    return from.get(data, start);
  }

  public long sysTo(byte[] data, int start) {
    return to.get(data, start);
  }

  /** Puts a row's key at the end of a buffer, and returns where it begins. */
  public int writeKey(byte[] data, int start, ByteSink buffer) {
    buffer.truncate(0);
    key.write(data, start, start + headBytes, buffer);
    return Varints.skip(buffer.array(), 0);
  }

  public int compareKey(byte[] data, int start, byte[] other, ByteSink buffer) {
    if (key instanceof Form.Words words) {
      return words.compare(data, start, other);
    }
    int begin = writeKey(data, start, buffer);
    return Arrays.compareUnsigned(buffer.array(), begin, buffer.size(), other, 0, other.length);
  }

  int body(byte[] data, int start) {
    return start + headBytes + (key instanceof Form.Text text ? text.tailBytes(data, start) : 0);
  }

  /** A version's values as {@link RowCodec} writes them. */
  public byte[] values(byte[] data, int start) {
    int body = body(data, start);
    int tail = body + bodyBytes;
    ByteSink dense = new ByteSink(Long.BYTES * columns.size() + 2 * SLACK);
    for (Column column : columns) {
      if (!column.isNull(data, body)) {
        Varints.write(column.id, dense);
        column.form.write(data, body, tail, dense);
        tail += column.tailBytes(data, body);
      }
    }
    return SparseDecoder.interleave(dense, data, tail, end(data, start));
  }

  /** Roughly what it takes on the heap. */
  public long memoryBytes() {
    long bytes = 400 + (long) Integer.BYTES * sparseIds.length;
    for (Column column : columns) {
      bytes += 112 + (column.form instanceof Form.Coded coded ? 2L * coded.entries().length : 0);
    }
    return bytes;
  }
}
