package io.isochron.pgvalues;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * The fields of text and CSV. {@link RegularLines} finds most of them; this class decodes those
 * with quotes or escapes, and goes through irregular rows a field at a time.
 */
final class LineFields extends Fields {
  /** The escapes of the text format, and the characters that they stand for. */
  static final String ESCAPE_LETTERS = "bfnrtv";

  static final String ESCAPED_CONTROLS = "\b\f\n\r\t\u000B";

  private static final int FAILED = -1;

  private final CopyReader reader;
  private final CopyOptions options;
  private final byte[] bytes;
  private final byte delimiter;

  /** The byte after which a field needs decoding: the quote in CSV, the backslash in text. */
  final byte special;

  private final @Nullable RegularLines regular;

  private int line;

  LineFields(Segment segment, CopyReader reader) {
    super(segment, reader.names.size());
    this.reader = reader;
    this.options = reader.options;
    this.bytes = segment.bytes;
    this.delimiter = options.delimiter();
    this.special = options.isCsv() ? options.quote() : (byte) '\\';
    regular = reader.takesShortcuts ? new RegularLines(this, options) : null;
  }

  @Override
  int next() {
    decoded.truncate(0);
    anyDecoded = false;
    int rows = regular == null ? 0 : regular.next();
    for (int row = 0; row < rows; row++) {
      lines[row] = line++;
    }
    return rows > 0 ? rows : nextOfAnyKind();
  }

  /**
   * Decodes a field that is known to end on its line. False if it is wrong, which is not recorded.
   *
   * @param isEnclosed whether it begins and ends with the special byte, and has no other
   */
  boolean decode(int field, boolean isEnclosed) {
    int start = starts[field];
    int end = ends[field];
    if (!options.isCsv() && reader.isNull(bytes, start, end)) {
      setNull(field);
    } else if (options.isCsv() && isEnclosed && end - start > 2 && !reader.hasMarkers) {
      starts[field] = start + 1;
      ends[field] = end - 1;
    } else {
      int lineBefore = line;
      boolean isWhole = (options.isCsv() ? unquote(field, start) : unescape(field, start)) == end;
      line = lineBefore;
      failure = null;
      return isWhole;
    }
    return true;
  }

  /** A segment ends with a line break, so the search for the next mark cannot run past it. */
  private int nextOfAnyKind() {
    decoded.truncate(0);
    isUtf8 = false;
    int rows = 0;
    int field = 0;
    int lastField = columns - 1;
    int start = position;
    int block = start;
    long marks = marks(block);
    while (true) {
      while (marks == 0) {
        block += Long.SIZE;
        marks = marks(block);
      }
      int at = block + Long.numberOfTrailingZeros(marks);
      marks &= marks - 1;
      if (at < start) {
        continue;
      }
      byte mark = bytes[at];
      starts[field] = start;
      ends[field] = at;
      if (mark == special) {
        at = options.isCsv() ? unquote(field, start) : unescape(field, start);
        if (at == FAILED) {
          return rows;
        }
        mark = bytes[at];
      }
      if (mark == delimiter && field < lastField) {
        field++;
        start = at + 1;
      } else if (mark == delimiter || LineEnding.isBreak(mark)) {
        if (mark == delimiter || field < lastField || !segment.ending.isAt(bytes, at)) {
          failRow(at, field % columns);
          return rows;
        }
        field++;
        lastField += columns;
        start = at + segment.ending.length;
        position = start;
        lines[rows++] = line++;
        if (rows == lines.length || start == segment.to) {
          return rows;
        }
      }
    }
  }

  /** One bit for each of 64 bytes: the delimiter, the special byte, and controls up to CR. */
  private long marks(int block) {
    long delimiters = Words.repeat(delimiter);
    long specials = Words.repeat(special);
    long marks = 0;
    for (int offset = 0; offset < Long.SIZE; offset += Long.BYTES) {
      long word = Bytes.getLong(bytes, block + offset);
      long found =
          Words.equal(word, delimiters) | Words.equal(word, specials) | Words.below(word, '\r' + 1);
      marks |= Words.pack(found) << offset;
    }
    return marks;
  }

  /** Decodes a CSV field that has quotes, and returns where it ends. */
  private int unquote(int field, int start) {
    int first = decoded.size();
    byte escape = options.escape();
    boolean quoted = false;
    int at = start;
    for (; at < segment.to && (quoted || !endsField(bytes[at])); at++) {
      byte character = bytes[at];
      if (quoted && character == escape && (bytes[at + 1] == escape || bytes[at + 1] == special)) {
        decoded.writeByte(bytes[++at]);
      } else if (character == special) {
        if (options.strict() && !isAtEdge(at, start, quoted)) {
          return fail(badFormat("a quote is in the middle of a CSV field"), at);
        }
        quoted = !quoted;
      } else {
        line += character == segment.ending.lastByte ? 1 : 0;
        decoded.writeByte(character);
      }
    }
    if (at >= segment.to) {
      line--;
      return fail(badFormat("unterminated CSV quoted field"), segment.to);
    }
    if (!options.quotedEmpty() && decoded.size() == first) {
      return fail(badFormat("a quoted CSV field is empty"), at);
    }
    if (reader.forceNull[field % columns]
        && reader.isNull(decoded.array(), first, decoded.size())) {
      setNull(field);
    } else {
      setDecoded(field, ~first);
    }
    return at;
  }

  private void setDecoded(int field, int start) {
    starts[field] = start;
    ends[field] = start == DEFAULT ? 0 : decoded.size();
    anyDecoded = true;
  }

  private boolean isAtEdge(int quote, int start, boolean closes) {
    return closes ? endsField(bytes[quote + 1]) : quote == start;
  }

  /** Decodes a text field that has backslashes, and returns where it ends. */
  private int unescape(int field, int start) {
    int first = decoded.size();
    int at = start;
    while (at < segment.to && !endsField(bytes[at])) {
      if (bytes[at] != '\\') {
        decoded.writeByte(bytes[at++]);
      } else if (bytes[at + 1] == '.') {
        return fail(badFormat("end-of-copy marker is not alone on its line"), at);
      } else {
        at = decodeEscape(at + 1);
      }
    }
    if (at >= segment.to) {
      line--;
      return fail(badFormat("COPY data ends in a backslash"), segment.to);
    }
    if (reader.isNull(bytes, start, at)) {
      setNull(field);
    } else {
      setDecoded(field, reader.isDefault(bytes, start, at) ? DEFAULT : ~first);
    }
    return at;
  }

  /** Decodes what follows a backslash, and returns where it ends. */
  private int decodeEscape(int from) {
    byte character = bytes[from];
    boolean hex = character == 'x';
    int radix = hex ? 16 : 8;
    int digits = hex ? from + 1 : from;
    int value = 0;
    int at = digits;
    for (; at < from + 3 && Character.digit(bytes[at], radix) >= 0; at++) {
      value = value * radix + Character.digit(bytes[at], radix);
    }
    if (at > digits) {
      decoded.writeByte(value);
      return at;
    }
    int letter = ESCAPE_LETTERS.indexOf(character);
    decoded.writeByte(letter < 0 ? character : ESCAPED_CONTROLS.charAt(letter));
    line += character == segment.ending.lastByte ? 1 : 0;
    return from + 1;
  }

  private boolean endsField(byte character) {
    return character == delimiter || LineEnding.isBreak(character);
  }

  private void failRow(int at, int column) {
    if (bytes[at] == delimiter) {
      fail(badFormat("extra data after last expected column"), at);
    } else if (segment.ending.isAt(bytes, at)) {
      fail(badFormat("missing data for column \"" + reader.names.get(column + 1) + '"'), at);
    } else {
      boolean newline = bytes[at] == '\n';
      String name = newline ? "newline" : "carriage return";
      String spelling = options.isCsv() ? "quoted CSV field" : newline ? "\"\\n\"" : "\"\\r\"";
      IsochronException error =
          badFormat((options.isCsv() ? "unquoted " : "literal ") + name + " found in data")
              .with(
                  IsochronException.Field.HINT, "Use " + spelling + " to represent " + name + ".");
      failure = reader.context.atLine(error, segment.firstLine() + line);
    }
  }

  /** Records an error, with the text of the row up to the end of the line that holds {@code at}. */
  private int fail(IsochronException error, int at) {
    int end = Math.min(at, segment.to - segment.ending.length);
    while (!LineEnding.isBreak(bytes[end]) && end < segment.to) {
      end++;
    }
    String text = Utf8.excerpt(bytes, position, Math.max(position, end));
    failure = reader.context.atLine(error, segment.firstLine() + line, text);
    return FAILED;
  }

  private static IsochronException badFormat(String message) {
    return SqlState.BAD_COPY_FORMAT.error(message);
  }
}
