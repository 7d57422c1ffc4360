package io.isochron.pgvalues;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Checks the framing of packed COPY, and makes a segment of each block. */
final class BlockCutter implements RowCutter {
  private final byte[] header;
  private final int columns;
  private final CopyErrorContext context;

  private boolean sawHeader;
  private long nextLine = 1;

  BlockCutter(List<DataType> types, CopyErrorContext context) {
    header = PackedCopy.header(types);
    columns = types.size();
    this.context = context;
  }

  @Override
  public long nextLine() {
    return nextLine;
  }

  @Override
  public int cut(byte[] bytes, int size, boolean last, Consumer<Segment> sink) {
    int from = 0;
    if (!sawHeader) {
      if (size < header.length && !last) {
        return 0;
      }
      requireHeader(bytes, size);
      sawHeader = true;
      from = header.length;
    }

    while (size - from >= PackedCopy.BLOCK_HEADER_BYTES) {
      int length = Bytes.getInt(bytes, from);
      int rows = Bytes.getInt(bytes, from + Integer.BYTES);
      int stringBytes = Bytes.getInt(bytes, from + 2 * Integer.BYTES);
      long unpacked = Math.max((long) rows * columns, stringBytes);
      if (length < PackedCopy.BLOCK_HEADER_BYTES
          || length >= CopySplitter.MAX_ROW_BYTES
          || rows < 1
          || stringBytes < 0
          || unpacked > PackedCopy.MOST_UNPACKED) {
        throw badFormat("invalid size of a packed block");
      }
      if (length > size - from) {
        break;
      }

      byte[] block = Arrays.copyOfRange(bytes, from, from + length);
      sink.accept(Segment.ofBlock(block, nextLine, rows, (int) unpacked));
      nextLine += rows;
      from += length;
    }

    if (last && from < size) {
      throw badFormat("unexpected EOF in COPY data");
    }
    return from;
  }

  private void requireHeader(byte[] bytes, int size) {
    int mismatch =
        Arrays.mismatch(bytes, 0, Math.min(size, header.length), header, 0, header.length);
    if (mismatch >= 0) {
      throw badFormat(
          mismatch < PackedCopy.SIGNATURE.length
              ? "COPY file signature not recognized"
              : "the rows were packed for columns of other types");
    }
  }

  private IsochronException badFormat(String message) {
    return context.atLine(SqlState.BAD_COPY_FORMAT.error(message), nextLine);
  }
}
