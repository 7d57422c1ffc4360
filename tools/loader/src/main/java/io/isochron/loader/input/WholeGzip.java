package io.isochron.loader.input;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.zip.GZIPInputStream;

/**
 * A gzip file that has only zeros, such as a tape's padding, after its last member. The JDK ignores
 * whatever follows one.
 */
final class WholeGzip extends GZIPInputStream {
  private static final int TRAILER_BYTES = 8;

  private final FileChannel file;
  private long filledTo;

  WholeGzip(FileChannel file) throws IOException {
    super(Channels.newInputStream(file), 64 << 10);
    this.file = file;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    filledTo = file.position();
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count;
    try {
      count = super.read(into, offset, length);
    } catch (EOFException e) {
      throw new IOException("it ends in the middle of its gzip data; it was cut short", e);
    }
    long stray = count < 0 ? file.size() - (filledTo - inf.getRemaining() + TRAILER_BYTES) : 0;
    if (stray != 0 && (stray < 0 || !isZeroFrom(file.size() - stray))) {
      throw new IOException(
          "its last " + stray + " bytes are not gzip data; it was cut short, or appended to");
    }
    return count;
  }

  private boolean isZeroFrom(long position) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(64 << 10);
    for (long at = position; file.read(bytes.clear(), at) > 0; at += bytes.limit()) {
      for (bytes.flip(); bytes.hasRemaining(); ) {
        if (bytes.get() != 0) {
          return false;
        }
      }
    }
    return true;
  }
}
