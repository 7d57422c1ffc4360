package io.isochron.pgwire;

import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a COPY FROM STDIN, for one reader. The socket is read only while few are waiting
 * here, so a slow reader slows the client.
 */
public final class CopyInput {
  private static final int FULL_BYTES = 2 << 20;

  /** What each waiting buffer counts for beyond its bytes, which bounds the number of tiny ones. */
  private static final int OVERHEAD_BYTES = 64;

  /** A COPY of up to this size is not paced. */
  private static final int FREE_BYTES = 256 << 10;

  private static final int PACED_STEP_BYTES = 64 << 10;

  // Waking the reader costs as much as copying 100 KB, so a quick client's bytes gather first.
  private static final int WAKING_BYTES = 512 << 10;
  private static final long WAKING_NANOS = 5_000_000;

  private final Runnable onRoom;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final ArrayDeque<ByteBuf> arrived = new ArrayDeque<>();
  private final ArrayDeque<ByteBuf> taken = new ArrayDeque<>();
  private volatile int arrivedBytes;
  private volatile @Nullable IsochronException failure;
  private boolean ended;
  private long wokeAt = System.nanoTime() - WAKING_NANOS;
  private volatile @Nullable LongFunction<CompletableFuture<Done>> pace;
  private volatile CompletableFuture<Done> rest = CompletableFuture.completedFuture(Done.DONE);

  /** Only the connection's event loop touches it. */
  private long unpacedBytes = -FREE_BYTES;

  private volatile @Nullable IsochronException warning;

  CopyInput(Runnable onRoom) {
    this.onRoom = onRoom;
  }

  /**
   * From now on tells of the bytes that arrive, and then leaves the socket unread until the future
   * has completed. Pacing the reader instead would draw the client's bytes in bursts of megabytes.
   */
  public void paceBy(LongFunction<CompletableFuture<Done>> received) {
    pace = received;
  }

  /** Hands over the data piece by piece, to its end. A piece is valid only during the call. */
  public void forEach(Consumer<ByteBuffer> action) {
    for (take(); !taken.isEmpty(); take()) {
      for (; !taken.isEmpty(); taken.removeFirst().release()) {
        action.accept(taken.getFirst().nioBuffer());
      }
    }
  }

  /** Takes all that has arrived at once, so that copying it holds up no event loop. */
  private void take() {
    boolean wasFull;
    lock.lock();
    try {
      while (arrived.isEmpty() && !ended) {
        changed.awaitUninterruptibly();
      }
      wasFull = isFull();
      taken.addAll(arrived);
      arrived.clear();
      arrivedBytes = 0;
    } finally {
      lock.unlock();
    }
    IsochronException error = failure;
    if (error != null) {
      throw error;
    }
    if (wasFull) {
      onRoom.run();
    }
  }

  /** Makes reads fail from now on, waking one that waits. Any thread may call it. */
  public void abort(IsochronException reason) {
    failure = reason;
    end();
  }

  /** Something to tell the client once the COPY has succeeded. */
  public void warn(IsochronException told) {
    warning = told;
  }

  @Nullable IsochronException warning() {
    return warning;
  }

  boolean isFull() {
    return arrivedBytes >= FULL_BYTES || !rest.isDone();
  }

  void add(ByteBuf bytes) {
    unpacedBytes += bytes.readableBytes();
    LongFunction<CompletableFuture<Done>> received = pace;
    if (received != null && unpacedBytes >= PACED_STEP_BYTES) {
      rest = received.apply(unpacedBytes);
      unpacedBytes = 0;
      if (!rest.isDone()) {
        Futures.always(rest, onRoom);
      }
    }
    long now = System.nanoTime();
    lock.lock();
    try {
      arrived.add(bytes);
      arrivedBytes = arrivedBytes + bytes.readableBytes() + OVERHEAD_BYTES;
      if (arrivedBytes >= WAKING_BYTES || now - wokeAt >= WAKING_NANOS) {
        wokeAt = now;
        changed.signal();
      }
    } finally {
      lock.unlock();
    }
  }

  void end() {
    change(() -> ended = true);
  }

  /** Frees what was never read. The reader must have finished. */
  void release() {
    arrived.forEach(ByteBuf::release);
    taken.forEach(ByteBuf::release);
  }

  private void change(Runnable change) {
    lock.lock();
    try {
      change.run();
      changed.signal();
    } finally {
      lock.unlock();
    }
  }
}
