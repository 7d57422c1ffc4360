package io.isochron.pgvalues;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.packed.CheckedColumns;
import io.isochron.core.schema.DataType;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Writes COPY's packed format, in which a client sends values that it has parsed itself. The layout
 * is in {@code docs/formats/packed-copy.md}. One thread at a time.
 */
public final class PackedCopy {
  static final byte[] SIGNATURE = "ISOCHRON PACKED 1\n".getBytes(UTF_8);

  /** A block begins with its length, its rows, the bytes of its strings, and its checksum. */
  static final int BLOCK_HEADER_BYTES = 4 * Integer.BYTES;

  /** The most values that a block may have, and the most bytes in its strings. */
  static final int MOST_UNPACKED = 64 << 20;

  private final CheckedColumns columns = new CheckedColumns();
  private final ByteSink out = new ByteSink();

  /** Whether a column of this type can be sent so. */
  public static boolean carries(DataType type) {
    return ValueBounds.of(type) != null;
  }

  /** What goes before the first block. */
  public static byte[] header(List<DataType> types) {
    ByteSink header = new ByteSink();
    header.write(SIGNATURE);
    header.writeInt(types.size());
    for (DataType type : types) {
      header.writeInt(PgTypes.oid(type));
      header.writeInt(PgTypes.typmod(type));
    }
    return header.toArray();
  }

  /** A block of at least one row, from a vector for each column. */
  public byte[] block(Vector[] vectors) {
    out.truncate(0);
    var _ = out.extend(BLOCK_HEADER_BYTES);
    int stringBytes = 0;
    for (Vector vector : vectors) {
      columns.write(vector, out);
      stringBytes += stringBytes(vector);
    }

    byte[] block = out.toArray();
    Bytes.setInt(block, 0, block.length);
    Bytes.setInt(block, Integer.BYTES, vectors[0].size());
    Bytes.setInt(block, 2 * Integer.BYTES, stringBytes);
    Bytes.setInt(block, 3 * Integer.BYTES, checksum(block, 0, block.length));
    return block;
  }

  static int stringBytes(Vector vector) {
    return vector instanceof BytesVector strings
        ? strings.end(strings.size() - 1) - strings.start(0)
        : 0;
  }

  /** Of all of a block but the checksum itself. */
  static int checksum(byte[] bytes, int from, int to) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, BLOCK_HEADER_BYTES - Integer.BYTES);
    crc.update(bytes, from + BLOCK_HEADER_BYTES, to - from - BLOCK_HEADER_BYTES);
    return (int) crc.getValue();
  }
}
