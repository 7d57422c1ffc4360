package io.isochron.loader.input;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * One pass over a source's content, a chunk at a time. The digest is a sum over chunks, so a file
 * has the same one however it is compressed or shared out among threads.
 */
final class Chunks implements AutoCloseable {
  static final int BYTES = 256 << 10;

  private final Source source;
  private final FileChannel file;
  private final ReadableByteChannel content;
  private final LongConsumer progress;

  /** Outside the heap, from where the kernel takes it without another copy. */
  private final ByteBuffer chunk = ByteBuffer.allocateDirect(BYTES).limit(0);

  // Two CRCs make 64 bits, and run at full speed in a JVM that has only just started.
  private final CRC32C castagnoli = new CRC32C();
  private final CRC32 ieee = new CRC32();
  private long start;
  private long stored;
  private long digest;

  /**
   * @param start a multiple of {@link #BYTES}; 0 in a compressed file
   * @param progress is told of each further amount of the stored file that has been read
   */
  Chunks(Source source, long start, LongConsumer progress) {
    this.source = source;
    this.progress = progress;
    this.start = start;
    stored = start;
    try {
      file = FileChannel.open(source.path()).position(start);
      try {
        content = source.content(file);
      } catch (IOException e) {
        file.close();
        throw e;
      }
    } catch (IOException e) {
      throw source.unreadable(e);
    }
  }

  /** The next chunk, which is full unless it is the last, and empty after that. */
  ByteBuffer next() {
    try {
      chunk.clear();
      while (chunk.hasRemaining() && content.read(chunk) >= 0) {}
      long position = file.position();
      progress.accept(position - stored);
      stored = position;
    } catch (IOException e) {
      throw source.unreadable(e);
    }
    start += chunk.flip().limit();
    if (chunk.hasRemaining()) {
      castagnoli.reset();
      castagnoli.update(chunk);
      ieee.reset();
      ieee.update(chunk.rewind());
      long checks = castagnoli.getValue() << Integer.SIZE | ieee.getValue();
      digest += new SplittableRandom(checks ^ new SplittableRandom(start).nextLong()).nextLong();
    }
    return chunk.rewind();
  }

  /** Where in the content the next chunk begins. */
  long position() {
    return start;
  }

  /** Of the chunks read so far. */
  long digest() {
    return digest;
  }

  InputStream asStream() {
    return new InputStream() {
      @Override
      public int read() {
        return chunk.hasRemaining() || next().hasRemaining() ? chunk.get() & 0xFF : -1;
      }

      @Override
      public int read(byte[] into, int offset, int length) {
        if (!chunk.hasRemaining() && !next().hasRemaining()) {
          return -1;
        }
        int count = Math.min(length, chunk.remaining());
        chunk.get(into, offset, count);
        return count;
      }
    };
  }

  @Override
  public void close() {
    try {
      content.close();
    } catch (IOException e) {
      throw source.unreadable(e);
    }
  }
}
