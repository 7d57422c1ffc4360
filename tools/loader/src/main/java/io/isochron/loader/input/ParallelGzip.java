package io.isochron.loader.input;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.core.bytes.Bytes;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.DataFormatException;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * A gzip file's content, inflated in parts on many cores, for over twice the work of one.
 *
 * <p>Whatever it cannot take in parts, such as damage, a second member or content that hardly
 * repeats, it leaves to a {@link WholeGzip}. That begins again, and words any error.
 */
final class ParallelGzip implements ReadableByteChannel {
  static final int PART_BYTES = 1 << 20;

  private static final int TRAILER_BYTES = 8;
  private static final int FEWEST_THREADS = 4;
  private static final int MOST_THREADS = 12;

  /** Well over what a part can come to hold. */
  private static final long HEAP_A_THREAD = 256 << 20;

  private final FileChannel file;
  private final long size;
  private final long headerBytes;
  private final int partBytes;
  private final InputStream whole;
  private final ExecutorService workers =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private final Deque<Part> coming = new ArrayDeque<>();
  private final CRC32 checksum = new CRC32();

  // What the next part to be started follows.
  private long nextOffset;
  private CompletableFuture<Integer> nextBit = completedFuture(0);
  private CompletableFuture<byte[]> nextWindow =
      completedFuture(new byte[DeflateRange.WINDOW_BYTES]);

  private DeflateRange inUse = new DeflateRange();
  private ByteBuffer current = ByteBuffer.allocate(0);
  private long taken;
  private @Nullable ReadAhead rest;

  /** Reads a file from its start. */
  ParallelGzip(FileChannel file, int threads, int partBytes) throws IOException {
    this.file = file;
    this.partBytes = partBytes;
    size = file.size();
    whole = new WholeGzip(file);
    headerBytes = file.position(); // It has read no more than that.
    nextOffset = headerBytes;
    for (int i = 0; i < threads; i++) {
      startPart(new DeflateRange());
    }
    rest = coming.isEmpty() ? new ReadAhead(whole) : null;
  }

  static int threads() {
    Runtime runtime = Runtime.getRuntime();
    return (int)
        Math.min(
            Math.min(MOST_THREADS, runtime.availableProcessors()),
            runtime.maxMemory() / HEAP_A_THREAD);
  }

  /** Whether a file of this size is read sooner in parts, if it has the cores to itself. */
  static boolean pays(long bytes) {
    return threads() >= FEWEST_THREADS && bytes >= (long) MOST_THREADS * PART_BYTES;
  }

  boolean isInParts() {
    return rest == null;
  }

  private void startPart(DeflateRange room) {
    if (nextOffset < size) {
      Part part = new Part(nextOffset, nextBit, nextWindow, room);
      coming.add(part);
      nextOffset = part.end;
      nextBit = part.followingBit;
      nextWindow = part.windowAfter;
    }
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    while (rest == null && !current.hasRemaining() && !coming.isEmpty()) {
      take(coming.remove());
    }
    if (rest != null) {
      return rest.read(into);
    }
    if (!current.hasRemaining()) {
      return -1;
    }
    int count = Math.min(into.remaining(), current.remaining());
    into.put(current.slice(current.position(), count));
    current.position(current.position() + count);
    return count;
  }

  private void take(Part part) throws IOException {
    startPart(inUse);
    inUse = part.blocks;
    try {
      current = part.content.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the read was interrupted", e);
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof DataFormatException)) {
        throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
      }
      goOnWhole();
      return;
    }
    file.position(part.end); // It tells the progress.
    checksum.update(current.duplicate());
    taken += current.remaining();
    if (part.isLast
        && Bytes.getLong(read(size - TRAILER_BYTES, size), 0)
            != (taken << Integer.SIZE | checksum.getValue())) {
      throw new ZipException("its content does not match its checksum");
    }
  }

  private void goOnWhole() throws IOException {
    file.position(headerBytes);
    CRC32 again = new CRC32();
    new CheckedInputStream(whole, again).skipNBytes(taken);
    if (again.getValue() != checksum.getValue()) {
      throw new IOException("it changed while it was read");
    }
    rest = new ReadAhead(whole);
  }

  private byte[] read(long from, long to) throws IOException {
    byte[] bytes = new byte[(int) (to - from)];
    for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
      if (file.read(buffer, from + buffer.position()) < 0) {
        throw new EOFException("it shrank while it was read");
      }
    }
    return bytes;
  }

  @Override
  public boolean isOpen() {
    return !workers.isShutdown();
  }

  @Override
  public void close() throws IOException {
    workers.close();
    if (rest != null) {
      rest.close();
    }
    whole.close();
  }

  /** From the first block that is found after an offset, up to the first of the next part. */
  private final class Part {
    final boolean isLast;
    final long end;
    final DeflateRange blocks;
    final CompletableFuture<Integer> followingBit = new CompletableFuture<>();
    final CompletableFuture<byte[]> windowAfter = new CompletableFuture<>();
    final Future<ByteBuffer> content;

    Part(long offset, Future<Integer> firstBit, Future<byte[]> window, DeflateRange blocks) {
      this.blocks = blocks;
      isLast = size - offset < 2L * partBytes;
      end = isLast ? size : offset + partBytes;
      content = workers.submit(() -> inflate(offset, firstBit, window));
    }

    private ByteBuffer inflate(long offset, Future<Integer> firstBit, Future<byte[]> window)
        throws IOException, DataFormatException, InterruptedException, ExecutionException {
      try {
        if (isLast) {
          blocks.inflate(read(offset, size), firstBit.get(), DeflateRange.TO_THE_END);
          require(blocks.unread() == TRAILER_BYTES);
        } else {
          int found = DeflateRange.findBlock(read(offset + partBytes, offset + partBytes * 3L / 2));
          require(found >= 0);
          followingBit.complete(found);
          int endBit = partBytes * Byte.SIZE + found;
          blocks.inflate(read(offset, offset + endBit / Byte.SIZE + 1), firstBit.get(), endBit);
        }
        windowAfter.complete(blocks.windowAfter(window.get()));
        return blocks.content(window.get());
      } finally {
        // If this part has failed, so do all after it.
        followingBit.cancel(false);
        windowAfter.cancel(false);
      }
    }

    private static void require(boolean isUsual) throws DataFormatException {
      if (!isUsual) {
        throw new DataFormatException("the file cannot be read in parts");
      }
    }
  }
}
