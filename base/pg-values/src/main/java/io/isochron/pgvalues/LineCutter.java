package io.isochron.pgvalues;

import io.isochron.core.bytes.Bytes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the line breaks of text and CSV that are neither quoted nor escaped. */
final class LineCutter implements RowCutter {
  private static final int BLOCK_BYTES = 4096;
  private static final long BACKSLASHES = Words.repeat('\\');

  private final CopyOptions options;
  private final Consumer<Segment> headerSink;

  /** The byte that takes the meaning from the next; 0 for CSV that doubles its quotes instead. */
  private final byte escape;

  private @Nullable LineEnding ending;
  private long nextLine = 1;
  private boolean sawEndMarker;

  // The state of the scan under way, which always begins at the start of a row.
  private boolean quoted;
  private boolean escaped;
  private int rowStart;
  private int lines;

  LineCutter(CopyOptions options, Consumer<Segment> headerSink) {
    this.options = options;
    this.headerSink = headerSink;
    this.escape =
        !options.isCsv() ? (byte) '\\' : options.escape() == options.quote() ? 0 : options.escape();
  }

  @Override
  public long nextLine() {
    return nextLine;
  }

  @Override
  public int cut(byte[] bytes, int size, boolean last, Consumer<Segment> sink) {
    if (sawEndMarker || size == 0) {
      return size;
    }
    int from = 0;
    if (ending == null) {
      int at = firstBreak(bytes, size);
      if (at >= size - 1 && !last) {
        return 0;
      }
      if (at == size || bytes[at] == '\n') {
        ending = LineEnding.LF;
      } else {
        ending = at + 1 < size && bytes[at + 1] == '\n' ? LineEnding.CRLF : LineEnding.CR;
      }
      if (options.header() != CopyOptions.Header.ABSENT) {
        from = at == size ? endLastLine(bytes, size, ending) : at + ending.length;
        sawEndMarker = isEndMarker(bytes, 0, from);
        headerSink.accept(segment(bytes, 0, from, count(bytes, 0, from, ending), ending));
        if (sawEndMarker || from >= size) {
          return size;
        }
      }
    }
    return cutRows(bytes, from, last ? endLastLine(bytes, size, ending) : size, last, ending, sink);
  }

  private int cutRows(
      byte[] bytes, int from, int to, boolean last, LineEnding ending, Consumer<Segment> sink) {
    quoted = false;
    escaped = false;
    rowStart = from;
    lines = 0;
    int at = from;
    while (at < to && !sawEndMarker) {
      int stop = Math.min(at + BLOCK_BYTES, to);
      if (stop - at == BLOCK_BYTES && scanPlainBlock(bytes, at, ending.lastByte)) {
        at = stop;
      }
      while (at < stop && !sawEndMarker) {
        at = scanWords(bytes, at, stop, ending.lastByte);
        at = scanBytes(bytes, at, Math.min(at + Long.BYTES, stop), to, ending.lastByte);
      }
    }
    // An unfinished last row goes to the parser too, which says what is wrong with it.
    int end = last && !sawEndMarker ? to : rowStart;
    if (end > from) {
      sink.accept(segment(bytes, from, end, lines - count(bytes, end, at, ending), ending));
    }
    return sawEndMarker ? to : end;
  }

  /**
   * Passes over a block by counting its line breaks and quotes. Returns false if that will not do:
   * where an escape may matter, or the end marker may be.
   */
  private boolean scanPlainBlock(byte[] bytes, int from, byte lineEnd) {
    int to = from + BLOCK_BYTES;
    boolean hasEscapes = escape != 0 && countInBlock(bytes, from, escape) > 0;
    if (escaped
        || hasEscapes && (options.isCsv() || bytes[to - 1] == escape)
        || options.endMarker() && mayHaveEndMarker(bytes, from)) {
      return false;
    }
    int found = countInBlock(bytes, from, lineEnd);
    boolean quotedAtEnd =
        quoted ^ (options.isCsv() && countInBlock(bytes, from, options.quote()) % 2 == 1);
    boolean inside = quotedAtEnd;
    for (int at = to - 1; found > 0 && at >= from; at--) {
      if (bytes[at] == lineEnd && !inside) {
        if (hasEscapes && at > from && bytes[at - 1] == escape) {
          return false;
        }
        rowStart = at + 1;
        break;
      }
      inside ^= options.isCsv() && bytes[at] == options.quote();
    }
    lines += found;
    quoted = quotedAtEnd;
    return true;
  }

  // The compiler turns these two loops into vector instructions only as long as they stay apart.
  private static int countInBlock(byte[] bytes, int from, byte value) {
    long pattern = Words.repeat(value);
    long found = 0;
    for (int word = 0; word < BLOCK_BYTES / Long.BYTES; word++) {
      found += Long.bitCount(Words.equal(Bytes.getLong(bytes, from + Long.BYTES * word), pattern));
    }
    return (int) found;
  }

  private static boolean mayHaveEndMarker(byte[] bytes, int from) {
    long found = 0;
    for (int word = 0; word < BLOCK_BYTES / Long.BYTES; word++) {
      long first = Bytes.getLong(bytes, from + Long.BYTES * word) ^ BACKSLASHES;
      long second = Bytes.getLong(bytes, from + Long.BYTES * word + 1) ^ Words.repeat('.');
      found |= Words.equal(first | second, 0);
    }
    return found != 0;
  }

  /** Goes on until a word has an escape. A byte is quoted after an odd number of quotes. */
  private int scanWords(byte[] bytes, int from, int to, byte lineEnd) {
    long breaks = Words.repeat(lineEnd);
    long quotes = Words.repeat(options.quote());
    long escapes = escape == 0 ? BACKSLASHES : Words.repeat(escape);
    long quoting = options.isCsv() ? Words.HIGH_BITS : 0;
    long carried = quoted ? Words.HIGH_BITS : 0;
    int at = from;
    for (; !escaped && at <= to - Long.BYTES; at += Long.BYTES) {
      long word = Bytes.getLong(bytes, at);
      if ((Words.equal(word, BACKSLASHES) | Words.equal(word, escapes)) != 0) {
        break;
      }
      long inside = Words.equal(word, quotes) & quoting;
      inside ^= inside << 8;
      inside ^= inside << 16;
      inside ^= inside << 32 ^ carried;
      carried = inside >> 63 & Words.HIGH_BITS;
      long found = Words.equal(word, breaks);
      lines += Long.bitCount(found);
      if ((found & ~inside) != 0) {
        rowStart = at + Long.BYTES - Long.numberOfLeadingZeros(found & ~inside) / Byte.SIZE;
      }
    }
    quoted = carried != 0;
    return at;
  }

  /** Goes on to {@code stop} or to the end marker, which may reach as far as {@code to}. */
  private int scanBytes(byte[] bytes, int from, int stop, int to, byte lineEnd) {
    for (int at = from; at < stop; at++) {
      if (at == rowStart && isEndMarker(bytes, at, to)) {
        sawEndMarker = true;
        return at;
      }
      boolean bare = step(bytes[at]);
      if (bytes[at] == lineEnd) {
        lines++;
        rowStart = bare ? at + 1 : rowStart;
      }
    }
    return stop;
  }

  /** Follows one byte, and says whether it is neither quoted nor escaped. */
  private boolean step(byte character) {
    boolean bare = !quoted && !escaped;
    boolean escapes = !escaped && escape != 0 && character == escape;
    if (options.isCsv()) {
      escapes &= quoted;
      quoted ^= !escaped && character == options.quote();
    }
    escaped = escapes;
    return bare;
  }

  private int firstBreak(byte[] bytes, int size) {
    quoted = false;
    escaped = false;
    int at = 0;
    while (at < size && !(step(bytes[at]) && LineEnding.isBreak(bytes[at]))) {
      at++;
    }
    return at;
  }

  private Segment segment(byte[] bytes, int from, int to, int lines, LineEnding ending) {
    Segment segment = new Segment(bytes, from, to, nextLine, lines, ending);
    nextLine += lines;
    return segment;
  }

  /** Adds the line ending that a stream may leave out at its end, and returns the new size. */
  private static int endLastLine(byte[] bytes, int size, LineEnding ending) {
    if (bytes[size - 1] == ending.lastByte) {
      return size;
    }
    bytes[size] = '\r';
    bytes[size + ending.length - 1] = ending.lastByte;
    return size + ending.length;
  }

  private boolean isEndMarker(byte[] bytes, int at, int to) {
    return options.endMarker()
        && to - at > 2
        && bytes[at] == '\\'
        && bytes[at + 1] == '.'
        && LineEnding.isBreak(bytes[at + 2]);
  }

  private static int count(byte[] bytes, int from, int to, LineEnding ending) {
    int lines = 0;
    for (int at = from; at < to; at++) {
      lines += bytes[at] == ending.lastByte ? 1 : 0;
    }
    return lines;
  }
}
