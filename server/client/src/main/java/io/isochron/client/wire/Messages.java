package io.isochron.client.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.Map;
import javax.net.ssl.SSLSocket;

/** The messages on one socket. One thread at a time. */
final class Messages {
  /** Far above any row, so that only something other than a gateway sends more. */
  private static final int MOST_BYTES = 256 << 20;

  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private interface Output {
    void write(ByteBuffer header, ByteBuffer body) throws IOException;
  }

  private final SocketChannel channel;
  private final DataInputStream in;
  private final Output out;
  private byte[] body = new byte[1024];
  private ByteBuffer content = ByteBuffer.allocate(0);

  /** Without TLS. */
  Messages(SocketChannel channel) throws IOException {
    this(
        channel,
        channel.socket(),
        (header, body) -> {
          // A header by itself would be a packet, and wake the gateway for nothing.
          while (header.hasRemaining() || body.hasRemaining()) {
            channel.write(new ByteBuffer[] {header, body});
          }
        });
  }

  Messages(SocketChannel channel, SSLSocket tls, RecordBatches under) throws IOException {
    this(channel, tls, (header, body) -> under.send(tls.getOutputStream(), header, body));
  }

  private Messages(SocketChannel channel, Socket socket, Output out) throws IOException {
    this.channel = channel;
    this.out = out;
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 64 << 10));
  }

  void send(char type, byte[] bytes) throws IOException {
    write(header(type, bytes.length, bytes.length).put(bytes).flip());
  }

  /** Sends a large body from where it lies. */
  void send(char type, ByteBuffer bytes) throws IOException {
    out.write(header(type, bytes.remaining(), 0).flip(), bytes);
  }

  private static ByteBuffer header(char type, int length, int room) {
    return ByteBuffer.allocate(HEADER_BYTES + room).put((byte) type).putInt(Integer.BYTES + length);
  }

  void write(ByteBuffer bytes) throws IOException {
    out.write(bytes, ByteBuffer.allocate(0));
  }

  boolean hasArrived() throws IOException {
    return in.available() > 0 || channel.socket().getInputStream().available() > 0;
  }

  /** Waits for a message and returns its type. An error from the server is thrown. */
  char receive() throws IOException, ServerError {
    int type = in.read();
    if (type < 0) {
      throw new EOFException("the gateway closed it");
    }
    int length = in.readInt() - Integer.BYTES;
    if (length < 0 || length > MOST_BYTES) {
      throw malformed();
    }
    if (length <= body.length) {
      in.readFully(body, 0, length);
    } else {
      // Grows as the bytes come, so that a wrong length costs nothing.
      byte[] longer = in.readNBytes(length);
      if (longer.length < length) {
        throw new EOFException("the gateway closed it");
      }
      body = longer;
    }
    content = ByteBuffer.wrap(body, 0, length);
    if (type == 'E') {
      throw error();
    }
    return (char) type;
  }

  /** What is unread of the last message. It is valid until the next. */
  ByteBuffer content() {
    return content;
  }

  private static IsochronException malformed() {
    return SqlState.PROTOCOL_VIOLATION.error("the server does not speak PostgreSQL's protocol");
  }

  /** The content, which must have so many bytes left. */
  ByteBuffer next(int bytes) {
    if (bytes > content.remaining()) {
      throw malformed();
    }
    return content;
  }

  /** Reads a string that ends in a zero byte. */
  String string() {
    int start = content.position();
    while (next(1).get() != 0) {}
    return new String(body, start, content.position() - 1 - start, UTF_8);
  }

  String string(int length) {
    int start = next(length).position();
    content.position(start + length);
    return new String(body, start, length, UTF_8);
  }

  /** What the last message says, if it is an error or a notice. */
  ServerError error() {
    Map<Character, String> fields = new HashMap<>();
    for (byte code = next(1).get(); code != 0; code = next(1).get()) {
      fields.put((char) code, string());
    }
    // Only the detail says which key a constraint has refused.
    String detail =
        fields.containsKey('n') && fields.containsKey('D') ? "\n  Detail: " + fields.get('D') : "";
    String hint = fields.containsKey('H') ? "\n  Hint: " + fields.get('H') : "";
    return new ServerError(
        fields.getOrDefault('C', SqlState.INTERNAL.code()),
        fields.getOrDefault('M', "") + detail + hint,
        fields.getOrDefault('W', ""),
        fields.getOrDefault('t', ""),
        fields.getOrDefault('c', ""),
        fields.getOrDefault('n', ""));
  }
}
