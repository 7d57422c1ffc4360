package io.isochron.core.run;

import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A number that only rises, and the callbacks that wait for it. Thread-safe. */
public final class Watermark {
  private final NavigableMap<Long, CompletableFuture<Done>> awaited = new TreeMap<>();
  private volatile long level;

  /** Completes once the mark is at least this high. Takes no lock if it already is. */
  public CompletableFuture<Done> reach(long wanted) {
    if (level < wanted) {
      synchronized (this) {
        if (level < wanted) {
          return awaited.computeIfAbsent(wanted, _ -> new CompletableFuture<>());
        }
      }
    }
    return CompletableFuture.completedFuture(Done.DONE);
  }

  /** Runs the callbacks that are now due, on this thread. */
  public void raise(long to) {
    List<CompletableFuture<Done>> reached;
    synchronized (this) {
      level = Math.max(level, to);
      SortedMap<Long, CompletableFuture<Done>> due = awaited.headMap(to, true);
      reached = List.copyOf(due.values());
      due.clear();
    }
    reached.forEach(waiter -> waiter.complete(Done.DONE));
  }
}
