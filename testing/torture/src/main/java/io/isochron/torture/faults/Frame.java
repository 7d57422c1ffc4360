package io.isochron.torture.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.rpc.Method;
import io.isochron.torture.clients.Broken;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** One frame of {@code docs/formats/rpc.md}, with its header. */
public final class Frame {
  private static final int HEADER = 8;
  private static final int REPLY = 6;
  private static final int FAILURE = 7;

  private final byte[] bytes;

  private Frame(byte[] bytes) {
    this.bytes = bytes;
  }

  static Frame read(DataInputStream in) throws IOException {
    int length = Integer.reverseBytes(in.readInt());
    // A removed node's port may now be another's HTTP port, and "HTTP" reads as 1.3 GB.
    if (length < 0 || length > 2 * Method.MAX_MESSAGE_BYTES) {
      throw new IOException("what answers here does not speak in frames");
    }
    byte[] bytes = new byte[HEADER + length];
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(length);
    in.readFully(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return new Frame(bytes);
  }

  byte[] bytes() {
    return bytes;
  }

  /** The caller's name in a hello, after its kind, the protocol's name and two bytes of formats. */
  String caller() {
    int at = HEADER + 1 + (1 + bytes[HEADER + 1]) + 2;
    String name = new String(bytes, at + 1, bytes[at], UTF_8);
    // With a misread name no rule would match, and a partition would cut only one way.
    Broken.unless(name.matches("\\p{Print}+"), "a hello is no longer laid out as Frame reads it");
    return name;
  }

  public boolean isAnswer() {
    return bytes[HEADER] == REPLY || bytes[HEADER] == FAILURE;
  }

  /** Whether it holds this name, after its length. Messages spell out their methods and cases. */
  public boolean names(String name) {
    String text = new String(bytes, ISO_8859_1);
    return text.contains((char) name.length() + name)
        || text.contains((char) (2 * name.length()) + name);
  }
}
