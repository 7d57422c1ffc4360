package io.isochron.host.read;

import io.isochron.core.run.Done;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** Lets only so many scans be at work. The others wait in line, with no thread. Thread-safe. */
final class Turns {
  private final Deque<CompletableFuture<Done>> line = new ArrayDeque<>();
  private long free;

  Turns(long count) {
    free = count;
  }

  /** Completes once the caller has a turn, which it must give back. */
  synchronized CompletableFuture<Done> take() {
    if (free > 0) {
      free--;
      return CompletableFuture.completedFuture(Done.DONE);
    }
    line.add(new CompletableFuture<>());
    return line.getLast();
  }

  void giveBack() {
    CompletableFuture<Done> next;
    synchronized (this) {
      next = line.poll();
      free += next == null ? 1 : 0;
    }
    if (next != null) {
      next.complete(Done.DONE);
    }
  }
}
