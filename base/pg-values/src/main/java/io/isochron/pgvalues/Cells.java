package io.isochron.pgvalues;

import io.isochron.core.batch.Vector;

/**
 * The fields of one column, in a few rows. Mostly they are gone through where they lie. But if the
 * column had many NULLs in the rows before, the others are listed first, which takes no branch.
 */
final class Cells {
  final byte[] text;
  int[] starts;
  int[] ends;

  /** From one cell's place in those to the next one's. */
  int step;

  int count;
  boolean isUtf8;

  private final Fields fields;
  private final boolean[] isSparse;

  private final int[] listedRows;
  private final int[] listedStarts;
  private final int[] listedEnds;
  private final long[] present;

  private final int[] nulls;
  private int nullCount;

  private int column;
  private int rows;
  private boolean isListed;
  private boolean emptyIsNull;

  Cells(Fields fields) {
    this.fields = fields;
    text = fields.segment.bytes;
    starts = fields.starts;
    ends = fields.ends;
    isSparse = new boolean[fields.columns];

    int mostRows = fields.lines.length;
    listedRows = new int[mostRows];
    listedStarts = new int[mostRows];
    listedEnds = new int[mostRows];
    present = new long[Marks.groups(mostRows)];
    nulls = new int[mostRows];
  }

  void begin(int ofColumn, int rowCount, boolean isEmptyNull) {
    column = ofColumn;
    rows = rowCount;
    emptyIsNull = isEmptyNull;
    isUtf8 = fields.isUtf8;
    nullCount = 0;

    isListed = isSparse[column];
    starts = isListed ? listedStarts : fields.starts;
    ends = isListed ? listedEnds : fields.ends;
    step = isListed ? 1 : fields.columns;
    count = isListed ? list() : rows;
  }

  private int list() {
    int listed = 0;
    for (int group = 0; group < present.length; group++) {
      int first = group * Long.SIZE;
      present[group] = notNull(first, Math.min(rows, first + Long.SIZE));
      for (long bits = present[group]; bits != 0; bits &= bits - 1) {
        int row = first + Long.numberOfTrailingZeros(bits);
        listedRows[listed] = row;
        listedStarts[listed] = fields.starts[row * fields.columns + column];
        listedEnds[listed++] = fields.ends[row * fields.columns + column];
      }
    }
    return listed;
  }

  private long notNull(int first, int end) {
    int[] from = fields.starts;
    int[] to = fields.ends;
    int stride = fields.columns;
    boolean byLength = emptyIsNull;
    long bits = 0;
    for (int row = end - 1, field = row * stride + column; row >= first; row--, field -= stride) {
      bits =
          bits << 1
              | (byLength
                  ? from[field] - to[field] >>> 31
                  : (long) Fields.NULL - from[field] >>> 63);
    }
    return bits;
  }

  /** A cell's place in {@link #starts} and {@link #ends}. */
  int place(int cell) {
    return isListed ? cell : cell * step + column;
  }

  int row(int cell) {
    return isListed ? listedRows[cell] : cell;
  }

  boolean isNull(int start, int end) {
    return emptyIsNull && start == end || start == Fields.NULL;
  }

  /** Notes a place in the vector that is to be NULL, which keeps calls out of a format's loop. */
  void addNull(int place) {
    nulls[nullCount++] = place;
  }

  /** Puts the NULLs among the cells' values, which the vector has from {@code first} on. */
  void finish(Vector out, int first) {
    if (isListed) {
      out.spread(first, present, rows);
    }
    for (int i = 0; i < nullCount; i++) {
      out.markNull(nulls[i]);
    }
    isSparse[column] = 3 * (rows - count + nullCount) > rows;
  }
}
