package io.isochron.pgvalues;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.Arrays;
import java.util.function.Consumer;

/** Checks the framing of binary COPY: a header, tuples of sized fields, and a trailer. */
final class TupleCutter implements RowCutter {
  static final byte[] SIGNATURE = {'P', 'G', 'C', 'O', 'P', 'Y', '\n', (byte) 0xFF, '\r', '\n', 0};

  /** The length of a NULL, and the field count that ends the data. */
  static final int NONE = -1;

  private static final int HEADER_BYTES = SIGNATURE.length + 2 * Integer.BYTES;

  // In place of where something ends: why it has no end.
  private static final int INCOMPLETE = -1;
  private static final int BAD_COUNT = -2;
  private static final int BAD_SIZE = -3;

  private final int columns;
  private final CopyErrorContext context;
  private boolean sawHeader;
  private boolean sawTrailer;
  private long nextLine = 1;

  TupleCutter(int columns, CopyErrorContext context) {
    this.columns = columns;
    this.context = context;
  }

  @Override
  public long nextLine() {
    return nextLine;
  }

  @Override
  public int cut(byte[] bytes, int size, boolean last, Consumer<Segment> sink) {
    int from = sawHeader ? 0 : headerEnd(bytes, size, last);
    if (from == INCOMPLETE) {
      return 0;
    }
    sawHeader = true;
    long firstLine = nextLine;
    int to = from;
    int count = 0;
    int end = 0;
    while (!sawTrailer && size - to >= Short.BYTES && end >= 0) {
      count = (int) BigEndian.read(bytes, to, Short.BYTES);
      sawTrailer = count == NONE;
      end = count == columns ? fieldsEnd(bytes, to + Short.BYTES, size) : BAD_COUNT;
      if (end >= 0) {
        to = end;
        nextLine++;
      }
    }
    // The good rows go first, since they may hold an earlier error.
    if (to > from) {
      int rows = (int) (nextLine - firstLine);
      sink.accept(new Segment(bytes, from, to, firstLine, rows, LineEnding.LF));
    }
    int used = count == NONE ? to + Short.BYTES : to;
    if (sawTrailer && used < size) {
      throw badFormat("received copy data after EOF marker");
    } else if (end == BAD_COUNT && !sawTrailer) {
      throw badFormat("row field count is " + count + ", expected " + columns);
    } else if (end == BAD_SIZE) {
      throw badFormat("invalid field size");
    } else if (last && used < size) {
      throw badFormat("unexpected EOF in COPY data");
    }
    return used;
  }

  private int fieldsEnd(byte[] bytes, int from, int size) {
    int at = from;
    for (int column = 0; column < columns; column++) {
      if (size - at < Integer.BYTES) {
        return INCOMPLETE;
      }
      int length = (int) BigEndian.read(bytes, at, Integer.BYTES);
      at += Integer.BYTES;
      if (length < NONE) {
        return BAD_SIZE;
      } else if (length > size - at) {
        return INCOMPLETE;
      }
      at += Math.max(length, 0);
    }
    return at;
  }

  private int headerEnd(byte[] bytes, int size, boolean last) {
    if (size < HEADER_BYTES && !last) {
      return INCOMPLETE;
    }
    int length = SIGNATURE.length;
    if (size < length || !Arrays.equals(bytes, 0, length, SIGNATURE, 0, length)) {
      throw badFormat("COPY file signature not recognized");
    }
    if (BigEndian.read(bytes, length, Integer.BYTES) >> 16 != 0) {
      throw badFormat("unrecognized critical flags in COPY file header");
    }
    long extension = BigEndian.read(bytes, length + Integer.BYTES, Integer.BYTES);
    boolean complete = extension <= size - HEADER_BYTES;
    if (extension < 0 || last && !complete) {
      throw badFormat("invalid COPY file header (wrong length)");
    }
    return complete ? HEADER_BYTES + (int) extension : INCOMPLETE;
  }

  private IsochronException badFormat(String message) {
    return context.atLine(SqlState.BAD_COPY_FORMAT.error(message), nextLine);
  }
}
