package io.isochron.client.wire;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketImpl;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/**
 * The socket under TLS. The JDK would write each record of 16 kB by itself, and wake the gateway
 * for it. Here the records of one message leave together. One thread at a time.
 */
final class RecordBatches extends Socket {
  private static final int MOST_BYTES = 256 << 10;

  /** Room for the headers and tags of a batch's records. */
  private static final int SLACK_BYTES = 2 << 10;

  private final SocketChannel channel;
  private final Socket plain;
  private byte[] text = new byte[0];
  private ByteBuffer records = ByteBuffer.allocate(0);
  private boolean isGathering;

  RecordBatches(SocketChannel channel) throws SocketException {
    super((SocketImpl) null);
    this.channel = channel;
    plain = channel.socket();
  }

  /** Sends both buffers through {@code tls}, which writes to this socket. */
  void send(OutputStream tls, ByteBuffer header, ByteBuffer body) throws IOException {
    int wanted = header.remaining() + Math.min(body.remaining(), MOST_BYTES);
    if (text.length < wanted) {
      text = new byte[Math.max(wanted, Math.min(2 * text.length, MOST_BYTES))];
      records = ByteBuffer.allocateDirect(text.length + SLACK_BYTES);
    }
    do {
      ByteBuffer batch = ByteBuffer.wrap(text).put(header);
      int count = Math.min(batch.remaining(), body.remaining());
      body.get(text, batch.position(), count);
      isGathering = true;
      try {
        tls.write(text, 0, batch.position() + count);
      } finally {
        isGathering = false;
      }
      writeGathered();
    } while (body.hasRemaining());
  }

  private void writeGathered() throws IOException {
    write(records.flip());
    records.clear();
  }

  private void write(ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes);
    }
  }

  @Override
  public OutputStream getOutputStream() {
    return new OutputStream() {
      @Override
      public void write(int one) throws IOException {
        write(new byte[] {(byte) one}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        if (isGathering && length <= records.remaining()) {
          records.put(bytes, offset, length);
        } else {
          writeGathered();
          RecordBatches.this.write(ByteBuffer.wrap(bytes, offset, length));
        }
      }
    };
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return plain.getInputStream();
  }

  @Override
  public boolean isConnected() {
    return plain.isConnected();
  }

  @Override
  public InetAddress getInetAddress() {
    return plain.getInetAddress();
  }

  @Override
  public int getPort() {
    return plain.getPort();
  }

  @Override
  public int getSoTimeout() throws SocketException {
    return plain.getSoTimeout();
  }

  @Override
  public void setSoTimeout(int millis) throws SocketException {
    plain.setSoTimeout(millis);
  }

  @Override
  public int getSoLinger() throws SocketException {
    return plain.getSoLinger();
  }

  @Override
  public boolean isInputShutdown() {
    return plain.isInputShutdown();
  }

  @Override
  public boolean isOutputShutdown() {
    return plain.isOutputShutdown();
  }

  @Override
  public void shutdownInput() throws IOException {
    plain.shutdownInput();
  }

  @Override
  public void shutdownOutput() throws IOException {
    plain.shutdownOutput();
  }

  @Override
  public void close() throws IOException {
    plain.close();
  }
}
