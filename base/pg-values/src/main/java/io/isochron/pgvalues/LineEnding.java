package io.isochron.pgvalues;

/** What ends the rows of a stream. Its first row decides, and the rest must agree. */
enum LineEnding {
  LF('\n', 1),
  CR('\r', 1),
  CRLF('\n', 2);

  final byte lastByte;
  final int length;

  LineEnding(char lastByte, int length) {
    this.lastByte = (byte) lastByte;
    this.length = length;
  }

  static boolean isBreak(int character) {
    return character == '\n' || character == '\r';
  }

  /** Whether this ending begins with the line break at {@code at}. */
  boolean isAt(byte[] bytes, int at) {
    return this == CRLF ? bytes[at] == '\r' && bytes[at + 1] == '\n' : bytes[at] == lastByte;
  }
}
