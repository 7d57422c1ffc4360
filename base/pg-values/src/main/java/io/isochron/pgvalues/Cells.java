package io.isochron.pgvalues;

import io.isochron.core.batch.Vector;

/** The fields of one column, in a few rows. */
final class Cells {
  final byte[] text;
  final int[] starts;
  final int[] ends;

  /** From one row's field to the next row's. */
  final int step;

  int column;
  boolean isUtf8;
  private boolean emptyIsNull;

  private final Fields fields;
  private final int[] nulls;
  private int nullCount;

  Cells(Fields fields) {
    this.fields = fields;
    text = fields.segment.bytes;
    starts = fields.starts;
    ends = fields.ends;
    step = fields.columns;
    nulls = new int[fields.lines.length];
  }

  void moveTo(int ofColumn, boolean isEmptyNull) {
    column = ofColumn;
    isUtf8 = fields.isUtf8;
    emptyIsNull = isEmptyNull;
  }

  int field(int row) {
    return row * step + column;
  }

  /** Notes a place in the vector that is to be NULL, which keeps calls out of a format's loop. */
  void addNull(int place) {
    nulls[nullCount++] = place;
  }

  void markNulls(Vector out) {
    for (int i = 0; i < nullCount; i++) {
      out.markNull(nulls[i]);
    }
    nullCount = 0;
  }

  boolean isNull(int start, int end) {
    return emptyIsNull && start == end || start == Fields.NULL;
  }
}
