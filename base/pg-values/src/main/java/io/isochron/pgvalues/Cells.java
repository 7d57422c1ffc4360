package io.isochron.pgvalues;

/**
 * The fields of one column that are not NULL, in a few rows. Listing them first takes no branch,
 * and spares each format's loop the one that NULLs would make it mispredict.
 */
final class Cells {
  final byte[] text;

  /** A bit for each row, set unless it is NULL. */
  final long[] present;

  int count;
  boolean isUtf8;

  private final Fields fields;
  private final int[] starts;
  private final int[] ends;

  /** The first field of each cell's row. Columns that are NULL in the same rows share this list. */
  private final int[] rowFields;

  private int column;

  Cells(Fields fields) {
    this.fields = fields;
    text = fields.segment.bytes;
    starts = fields.starts;
    ends = fields.ends;
    rowFields = new int[fields.lines.length];
    present = new long[Marks.groups(rowFields.length)];
  }

  void list(int rows, int ofColumn, boolean emptyIsNull) {
    column = ofColumn;
    isUtf8 = fields.isUtf8;
    long changed = 0;
    for (int group = 0; group < present.length; group++) {
      int first = group * Long.SIZE;
      int end = Math.min(rows, first + Long.SIZE);
      long bits = emptyIsNull ? notEmpty(first, end) : notMarkedNull(first, end);
      changed |= bits ^ present[group];
      present[group] = bits;
    }
    if (changed != 0) {
      int listed = 0;
      for (int group = 0; group < present.length; group++) {
        for (long bits = present[group]; bits != 0; bits &= bits - 1) {
          rowFields[listed++] =
              (group * Long.SIZE + Long.numberOfTrailingZeros(bits)) * fields.columns;
        }
      }
      count = listed;
    }
  }

  private long notEmpty(int first, int end) {
    long bits = 0;
    for (int row = end - 1, step = fields.columns, field = row * step + column;
        row >= first;
        row--, field -= step) {
      bits = bits << 1 | starts[field] - ends[field] >>> 31;
    }
    return bits;
  }

  private long notMarkedNull(int first, int end) {
    long bits = 0;
    for (int row = end - 1, step = fields.columns, field = row * step + column;
        row >= first;
        row--, field -= step) {
      bits = bits << 1 | (long) Fields.NULL - starts[field] >>> 63;
    }
    return bits;
  }

  int field(int cell) {
    return rowFields[cell] + column;
  }

  int start(int cell) {
    return starts[field(cell)];
  }

  int end(int cell) {
    return ends[field(cell)];
  }

  /** The first cell from this one on that does not lie in {@link #text}, or else the count. */
  int nextDecoded(int from) {
    int cell = fields.anyDecoded ? from : count;
    while (cell < count && start(cell) >= 0) {
      cell++;
    }
    return cell;
  }
}
