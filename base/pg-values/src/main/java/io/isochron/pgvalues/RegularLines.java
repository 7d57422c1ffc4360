package io.isochron.pgvalues;

/**
 * Finds the fields of a block of lines with no branch on their bytes. It stops short of anything
 * irregular, such as a line break in a field or a row of the wrong width, and leaves that, with
 * every error, to {@link LineFields}. One thread at a time.
 */
final class RegularLines {
  /** How many ends of fields may be written past the last that is wanted. */
  static final int OVERRUN = Long.SIZE + 10;

  private static final int MOST_BLOCK_BYTES = 64 << 10;

  private final LineFields fields;
  private final CopyOptions options;
  private final byte[] bytes;
  private final LineEnding ending;
  private final int blockBytes;

  /** The delimiters, and then all that ends a field. */
  private final Marks separators;

  private final Marks breaks;

  /** The quotes of CSV, or the backslashes of text. */
  private final Marks specials;

  private final Marks others;

  /** For each group of marks, how many fields end before it. */
  private final int[] fieldsBefore;

  /** Whether the segment so far is ASCII with no special byte, and its lines end in line feeds. */
  private boolean isBare;

  RegularLines(LineFields fields, CopyOptions options) {
    this.fields = fields;
    this.options = options;
    bytes = fields.segment.bytes;
    ending = fields.segment.ending;
    isBare = ending == LineEnding.LF;
    long rowBytes = Math.ceilDiv(fields.segment.byteSize(), Math.max(1, fields.segment.lines));
    blockBytes = (int) Math.min(MOST_BLOCK_BYTES, rowBytes * fields.lines.length);
    long[] room = Marks.room(blockBytes);
    separators = new Marks(blockBytes, room);
    breaks = new Marks(blockBytes, room);
    specials = new Marks(blockBytes, room);
    others = new Marks(blockBytes, room);
    fieldsBefore = new int[Marks.groups(blockBytes)];
  }

  /** Fills in the fields of the next rows and returns how many, which is 0 if it cannot. */
  int next() {
    int from = fields.position;
    int length = Math.min(blockBytes, fields.segment.to - from);
    separators.find(bytes, from, length, options.delimiter());
    breaks.find(bytes, from, length, ending.lastByte);
    isBare = isBare && !Marks.mayHave(bytes, from, length, fields.special, '\r');
    if (!isBare) {
      specials.find(bytes, from, length, fields.special);
      others.find(bytes, from, length, ending == LineEnding.CR ? '\n' : '\r');
    }
    int found =
        findEnds(
            from, isBare ? addBreaks(Marks.groups(length)) : keepRegular(Marks.groups(length)));
    int rows = Math.min(found / fields.columns, fields.lines.length);
    if (rows == 0) {
      return 0;
    }
    int end = fields.ends[rows * fields.columns - 1] + 1;
    if (breaks.countBefore(end - from) != rows
        || !layOut(from, rows)
        || (!isBare && !decode(from, end - from))) {
      return 0;
    }
    if (!isBare) {
      others.findNotAscii(bytes, from, end - from);
    }
    fields.isUtf8 = isBare || Utf8.isValid(bytes, from, end, others);
    fields.position = end;
    return rows;
  }

  private int addBreaks(int groups) {
    for (int index = 0; index < groups; index++) {
      separators.set(index, separators.group(index) | breaks.group(index));
    }
    return groups;
  }

  /** Leaves in {@link #separators} what ends a field. Returns how many groups are regular. */
  private int keepRegular(int groups) {
    long inCsv = options.isCsv() ? -1 : 0;
    long hasOwnEscape = options.isCsv() && options.escape() != options.quote() ? -1 : 0;
    long inPairs = ending == LineEnding.CRLF ? -1 : 0;
    long quoted = 0;
    long lastSpecial = 0;
    long lastOther = 0;
    for (int index = 0; index < groups; index++) {
      long special = specials.group(index);
      long lineEnds = breaks.group(index);
      long other = others.group(index);
      quoted = (oddSoFar(special) ^ quoted >> 63) & inCsv;
      long ends = separators.group(index) & ~quoted | lineEnds;
      long escaped = (special << 1 | lastSpecial >>> 63) & ~inCsv;
      long strayBreaks = other & ~inPairs | ((other << 1 | lastOther >>> 63) ^ lineEnds) & inPairs;
      if ((ends & (quoted | escaped) | special & hasOwnEscape | strayBreaks) != 0) {
        return index;
      }
      separators.set(index, ends);
      lastSpecial = special;
      lastOther = other;
    }
    return groups;
  }

  /** For each bit, whether an odd number are set up to and including it. */
  private static long oddSoFar(long bits) {
    long odd = bits ^ bits << 1;
    odd ^= odd << 2;
    odd ^= odd << 4;
    odd ^= odd << 8;
    odd ^= odd << 16;
    return odd ^ odd << 32;
  }

  /** Writes more ends than a group has, and so has no branch that depends on just how many. */
  private int findEnds(int from, int groups) {
    int[] ends = fields.ends;
    int wanted = fields.columns * fields.lines.length;
    int count = 0;
    for (int index = 0; index < groups && count < wanted; index++) {
      long marks = separators.group(index);
      int first = from + index * Long.SIZE;
      int total = count + Long.bitCount(marks);
      fieldsBefore[index] = count;
      for (; count < total; count += 10) {
        for (int i = 0; i < 10; i++, marks &= marks - 1) {
          ends[count + i] = first + Long.numberOfTrailingZeros(marks);
        }
      }
      count = total;
    }
    return count;
  }

  /** Begins each field after the one before. False unless each row ends with a line break. */
  private boolean layOut(int from, int rows) {
    int[] starts = fields.starts;
    int[] ends = fields.ends;
    int columns = fields.columns;
    int count = rows * columns;
    starts[0] = from - 1;
    System.arraycopy(ends, 0, starts, 1, count - 1);
    for (int field = 0; field < count; field++) {
      starts[field]++;
    }
    int wrong = 0;
    for (int last = columns - 1; last < count; last += columns) {
      wrong |= bytes[ends[last]] ^ ending.lastByte;
      ends[last] -= ending.length - 1;
    }
    return wrong == 0;
  }

  /** Has each field with a quote or a backslash decoded. */
  private boolean decode(int from, int length) {
    for (int at = specials.next(0, length); at < length; ) {
      int index = at / Long.SIZE;
      int field = fieldsBefore[index] + Long.bitCount(separators.group(index) & (1L << at) - 1);
      int end = fields.ends[field];
      boolean isEnclosed =
          fields.starts[field] == from + at && specials.next(at + 1, length) == end - 1 - from;
      if (!fields.decode(field, isEnclosed)) {
        return false;
      }
      at = specials.next(end - from, length);
    }
    return true;
  }
}
