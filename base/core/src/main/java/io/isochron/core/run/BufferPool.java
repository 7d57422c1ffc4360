package io.isochron.core.run;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Large buffers that wait to be used again. Thread-safe. Fresh memory has to be cleared and is not
 * in the cache, and each collection that it causes holds up the reads.
 */
public final class BufferPool<T> {
  private record Spare<T>(T buffer, long bytes) {}

  private final Deque<Spare<T>> waiting = new ArrayDeque<>();
  private long room;

  /** Keeps buffers of about this many bytes in all. */
  public BufferPool(long mostBytes) {
    room = mostBytes;
  }

  /** The one that came back last, or null. */
  public synchronized @Nullable T take() {
    Spare<T> spare = waiting.poll();
    room += spare == null ? 0 : spare.bytes;
    return spare == null ? null : spare.buffer;
  }

  /** Takes over a buffer that nobody will touch again. */
  public synchronized void give(T buffer, long bytes) {
    if (bytes <= room) {
      room -= bytes;
      waiting.push(new Spare<>(buffer, bytes));
    }
  }
}
