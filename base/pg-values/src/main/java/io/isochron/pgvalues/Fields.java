package io.isochron.pgvalues;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import org.jspecify.annotations.Nullable;

/**
 * Where the fields of a few rows of a segment lie, row after row. Finding them apart from
 * converting them lets each column be converted in a tight loop of its own.
 */
abstract sealed class Fields permits LineFields, TupleFields {
  /** In {@link #starts}: the field is NULL. */
  static final int NULL = Integer.MIN_VALUE;

  /** In {@link #starts}: the field has escapes, and stands for its column's default. */
  static final int DEFAULT = NULL + 1;

  /** Few enough that their places and their bytes stay in the processor's nearest caches. */
  private static final int FIELDS_AT_ONCE = 2048;

  /**
   * Wide rows may have this many, so that a column's loop has more than a few values to go through.
   */
  private static final int MOST_FIELDS_AT_ONCE = 32_768;

  private static final int FEWEST_ROWS = 128;

  final Segment segment;
  final int columns;

  /** A place in the segment, or the complement of one in {@link #decoded}, or {@link #NULL}. */
  final int[] starts;

  final int[] ends;

  /** Each row's last line, counted from the segment's first. */
  final int[] lines;

  /** The values of the fields that had quotes or escapes. */
  final ByteSink decoded = new ByteSink();

  int position;

  /** False only if no field lies in {@link #decoded}. */
  boolean anyDecoded;

  /** Whether the rows found, before any decoding, are known to be valid as text. */
  boolean isUtf8;

  /** What is wrong with the row after those found; the rows before it may hold an earlier error. */
  @Nullable IsochronException failure;

  Fields(Segment segment, int columns) {
    this.segment = segment;
    this.columns = columns;
    this.position = segment.from;
    int fields = Math.clamp((long) FEWEST_ROWS * columns, FIELDS_AT_ONCE, MOST_FIELDS_AT_ONCE);
    int rows = Math.clamp(segment.lines, 1, Math.ceilDiv(fields, columns));
    starts = new int[rows * columns];
    ends = new int[rows * columns + RegularLines.OVERRUN];
    lines = new int[rows];
  }

  /** Finds the next rows and returns how many. Call only while the segment has more. */
  abstract int next();

  /** Makes a string of a range of bytes. */
  interface Decoder {
    String decode(byte[] source, int from, int to);
  }

  /** A field as a string, empty if it is NULL. */
  String read(int field, Decoder decoder) {
    int from = starts[field];
    if (from == NULL || from == DEFAULT) {
      return "";
    }
    return from >= 0
        ? decoder.decode(segment.bytes, from, ends[field])
        : decoder.decode(decoded.array(), ~from, ends[field]);
  }

  /** A NULL is also of no length, which is all that is asked where empty fields are NULL. */
  final void setNull(int field) {
    starts[field] = NULL;
    ends[field] = NULL;
  }
}
