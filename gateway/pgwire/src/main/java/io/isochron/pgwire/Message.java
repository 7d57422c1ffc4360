package io.isochron.pgwire;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.pgvalues.Utf8;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A message from the client, read from front to back. A malformed one is a protocol violation. */
final class Message {
  /** The type given to the packets that open a connection, which have none on the wire. */
  static final char UNTYPED = 0;

  private final char type;
  private final byte[] body;
  private @Nullable IsochronException refusal;
  private int position;

  Message(char type, byte[] body) {
    this.type = type;
    this.body = body;
  }

  /** A message that was dropped for its size. Reading it gives that error. */
  Message(char type, IsochronException refusal) {
    this(type, new byte[0]);
    this.refusal = refusal;
  }

  char type() {
    return type;
  }

  byte[] body() {
    return body;
  }

  /** Passes over {@code count} bytes; returns where they begin in {@link #body}. */
  int skip(int count) {
    if (refusal != null) {
      throw refusal;
    }
    if (count < 0 || count > body.length - position) {
      throw SqlState.PROTOCOL_VIOLATION.error("insufficient data left in message");
    }
    position += count;
    return position - count;
  }

  int readByte() {
    return body[skip(1)] & 0xFF;
  }

  /** From 0 to 65,535. */
  int readShort() {
    return readByte() << 8 | readByte();
  }

  int readInt() {
    return Integer.reverseBytes(Bytes.getInt(body, skip(Integer.BYTES)));
  }

  byte[] readBytes(int count) {
    int from = skip(count);
    return Arrays.copyOfRange(body, from, from + count);
  }

  String readString() {
    int end = position;
    while (end < body.length && body[end] != 0) {
      end++;
    }
    int length = end - position;
    int from = skip(length + 1);
    return length == 0 ? "" : Utf8.decode(body, from, end);
  }

  /** Checks that nothing is left over. */
  void end() {
    if (position != body.length) {
      throw SqlState.PROTOCOL_VIOLATION.error("invalid message format");
    }
  }
}
