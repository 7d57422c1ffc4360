package io.isochron.pgvalues;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The rows of one segment, as a vector for each of the COPY's columns. */
public final class CopyRows {
  private final Vector[] columns;
  private final long firstLine;
  private final int[] lines;
  private final CopyErrorContext context;
  private final int skipped;

  CopyRows(Vector[] columns, long firstLine, int[] lines, CopyErrorContext context, int skipped) {
    this.skipped = skipped;
    this.columns = columns;
    this.firstLine = firstLine;
    this.lines = lines;
    this.context = context;
  }

  public int rows() {
    return columns[0].size();
  }

  /** How many of the segment's rows were left out for a bad value. */
  public int skipped() {
    return skipped;
  }

  /** The memory that it takes, with the room that its vectors have to spare. */
  public long capacityBytes() {
    long bytes = (long) Integer.BYTES * lines.length;
    for (Vector column : columns) {
      bytes +=
          column instanceof BytesVector strings
              ? strings.data().length + (Integer.BYTES + 1L) * strings.offsets().length
              : (Long.BYTES + 1L) * ((LongVector) column).values().length;
    }
    return bytes;
  }

  /** Only the rows at these places. */
  public CopyRows select(int[] rows) {
    Vector[] kept = new Vector[columns.length];
    Arrays.setAll(kept, column -> columns[column].select(rows, rows.length));
    return new CopyRows(
        kept, firstLine, IntStream.of(rows).map(row -> lines[row]).toArray(), context, skipped);
  }

  /** In the order of the reader's columns. They are the caller's to keep. */
  public Vector[] columns() {
    return columns;
  }

  /** The line of the stream on which a row ends. */
  public long line(int row) {
    return firstLine + lines[row];
  }

  /** Adds the table, line and column to an error of the caller's, and returns it. */
  public IsochronException locate(IsochronException error, int row, String column) {
    return column.isEmpty()
        ? context.atLine(error, line(row))
        : context.atColumn(error, line(row), column, null);
  }
}
