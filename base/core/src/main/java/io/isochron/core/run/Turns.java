package io.isochron.core.run;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Lets only so many be at work. The others wait in line, with no thread. Thread-safe. */
public final class Turns {
  private record Waiter(CompletableFuture<Done> turn, long count) {}

  private final Deque<Waiter> line = new ArrayDeque<>();
  private final long all;
  private long free;
  private long ended;

  public Turns(long count) {
    all = count;
    free = count;
  }

  /** Completes once the caller has a turn, which it must give back. */
  public CompletableFuture<Done> take() {
    return take(1);
  }

  /** Takes so many turns together, or all that there are if that is fewer. */
  public synchronized CompletableFuture<Done> take(long count) {
    long wanted = Math.min(count, all);
    if (line.isEmpty() && free >= wanted) {
      free -= wanted;
      return CompletableFuture.completedFuture(Done.DONE);
    }
    line.add(new Waiter(new CompletableFuture<>(), wanted));
    return line.getLast().turn;
  }

  /** Takes up to so many turns that are free and that nobody waits for, and says how many. */
  public synchronized long takeSpare(long count) {
    long taken = line.isEmpty() ? Math.clamp(count, 0, free) : 0;
    free -= taken;
    return taken;
  }

  public long count() {
    return all;
  }

  /** Whether anyone waits in line. */
  public synchronized boolean areWanted() {
    return !line.isEmpty();
  }

  /** How many turns have been given back, which shows whether the line moves. */
  public synchronized long ended() {
    return ended;
  }

  /** Leaves the line, or gives the turn back if it has come. */
  public void abandon(CompletableFuture<Done> turn) {
    abandon(turn, 1);
  }

  @SuppressWarnings("ReferenceEquality") // It is that very future that is looked for.
  public void abandon(CompletableFuture<Done> turn, long count) {
    synchronized (this) {
      if (line.removeIf(waiter -> waiter.turn == turn)) {
        return;
      }
    }
    giveBack(count);
  }

  public void giveBack() {
    giveBack(1);
  }

  /** Gives back what {@link #take(long)} took for that count. */
  public void giveBack(long count) {
    List<Waiter> next = new ArrayList<>();
    synchronized (this) {
      ended++;
      free += Math.min(count, all);
      while (!line.isEmpty() && line.getFirst().count <= free) {
        next.add(line.remove());
        free -= next.getLast().count;
      }
    }
    next.forEach(waiter -> waiter.turn.complete(Done.DONE));
  }
}
