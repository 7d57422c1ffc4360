package io.isochron.pgvalues;

/** Some whole rows of a COPY stream, which any thread may hand to {@link CopyReader#parse}. */
public final class Segment {
  /** The bytes past {@code to} that may be read, so that scans need no care at the end. */
  static final int PADDING = 64;

  final byte[] bytes;
  final int from;
  final int to;
  final LineEnding ending;

  /** At least the number of rows. */
  final int lines;

  private final long firstLine;
  private final int byteSize;

  Segment(byte[] bytes, int from, int to, long firstLine, int lines, LineEnding ending) {
    this(bytes, from, to, firstLine, lines, ending, to - from);
  }

  /** A packed block, whose rows would take at least so many bytes as text. */
  static Segment ofBlock(byte[] block, long firstLine, int rows, int unpackedBytes) {
    return new Segment(block, 0, block.length, firstLine, rows, LineEnding.LF, unpackedBytes);
  }

  private Segment(
      byte[] bytes, int from, int to, long firstLine, int lines, LineEnding ending, int byteSize) {
    this.byteSize = byteSize;
    this.bytes = bytes;
    this.from = from;
    this.to = to;
    this.firstLine = firstLine;
    this.lines = lines;
    this.ending = ending;
  }

  /** The stream's lines count from 1. In the binary format, each row is a line. */
  public long firstLine() {
    return firstLine;
  }

  /** About the most that it takes together with its rows, once parsed and put into shards. */
  public long footprint(int columns) {
    long fields = Math.min((long) lines * columns, byteSize());
    return bytes.length + 2L * byteSize() + 20 * fields + 32L * Math.min(lines, fields);
  }

  public int byteSize() {
    return byteSize;
  }
}
