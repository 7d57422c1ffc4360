package io.isochron.loader.input;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Reads a stream on a thread of its own, so that decompressing a file is all that one core does.
 */
final class ReadAhead implements ReadableByteChannel {
  private static final int BUFFERS = 4;

  private final InputStream in;
  private final ExecutorService reader =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  private final Deque<Future<ByteBuffer>> coming = new ArrayDeque<>();

  /** The first buffer starts out as one that has been used up. */
  private ByteBuffer current = ByteBuffer.allocate(Chunks.BYTES).position(Chunks.BYTES);

  /** Only the reading thread touches it. */
  private boolean hasEnded;

  ReadAhead(InputStream in) {
    this.in = in;
    for (int i = 1; i < BUFFERS; i++) {
      refill(ByteBuffer.allocate(Chunks.BYTES));
    }
  }

  private void refill(ByteBuffer buffer) {
    coming.add(
        reader.submit(
            () -> {
              int count =
                  hasEnded
                      ? 0
                      : in.readNBytes(buffer.array(), buffer.arrayOffset(), buffer.capacity());
              hasEnded = count < buffer.capacity();
              return buffer.clear().limit(count);
            }));
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    if (!current.hasRemaining() && current.limit() == current.capacity()) {
      refill(current);
      current = next();
    }
    if (!current.hasRemaining()) {
      return -1;
    }

    int count = Math.min(into.remaining(), current.remaining());
    into.put(current.slice(current.position(), count));
    current.position(current.position() + count);
    return count;
  }

  private ByteBuffer next() throws IOException {
    try {
      return coming.remove().get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the read was interrupted", e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
  }

  @Override
  public boolean isOpen() {
    return !reader.isShutdown();
  }

  @Override
  public void close() throws IOException {
    reader.close();
    in.close();
  }
}
