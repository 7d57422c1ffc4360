package io.isochron.pgvalues;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.CheckedColumns;
import io.isochron.core.schema.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Unpacks the blocks of a packed COPY, and trusts nothing in them. Thread-safe. */
final class BlockReader {
  private final List<String> names;
  private final List<DataType> types;
  private final List<ValueBounds> bounds = new ArrayList<>();
  private final CopyErrorContext context;

  BlockReader(List<String> names, List<DataType> types, CopyErrorContext context) {
    this.names = names;
    this.types = types;
    this.context = context;
    for (DataType type : types) {
      ValueBounds known = ValueBounds.of(type);
      if (known == null) {
        throw SqlState.NOT_SUPPORTED.error(
            "COPY's packed format has no values of type " + type + "; use text, csv or binary");
      }
      bounds.add(known);
    }
  }

  /** Reads a block into empty vectors. */
  CopyRows read(Segment block, Vector[] columns) {
    byte[] bytes = block.bytes;
    try {
      if (Bytes.getInt(bytes, 3 * Integer.BYTES) != PackedCopy.checksum(bytes, 0, bytes.length)) {
        throw SqlState.DAMAGED.error("it does not match its checksum");
      }
      unpack(block, columns);
    } catch (IsochronException e) {
      throw context.atLine(
          SqlState.BAD_COPY_FORMAT.error("invalid packed block: " + e.getMessage(), e),
          block.firstLine());
    }

    for (int column = 0; column < columns.length; column++) {
      int row = bounds.get(column).firstOutside(columns[column]);
      if (row >= 0) {
        throw context.atColumn(
            SqlState.BAD_COPY_FORMAT.error("a packed value is not of type " + types.get(column)),
            block.firstLine() + row,
            names.get(column),
            null);
      }
    }

    int[] lines = new int[block.lines];
    Arrays.setAll(lines, row -> row);
    return new CopyRows(columns, block.firstLine(), lines, context, 0);
  }

  private static void unpack(Segment block, Vector[] columns) {
    ByteSource in = new ByteSource(block.bytes, PackedCopy.BLOCK_HEADER_BYTES, block.bytes.length);
    int stringBytes = Bytes.getInt(block.bytes, 2 * Integer.BYTES);
    CheckedColumns decoder = new CheckedColumns();
    for (Vector column : columns) {
      decoder.read(in, block.lines, stringBytes, column);
      stringBytes -= PackedCopy.stringBytes(column);
    }
    if (in.remaining() != 0 || stringBytes != 0) {
      throw SqlState.DAMAGED.error("it is not of the size that it declares");
    }
  }
}
