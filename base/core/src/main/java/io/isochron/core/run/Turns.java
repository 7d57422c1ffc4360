package io.isochron.core.run;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lets only so many be at work. The others wait in line, with no thread. Thread-safe. */
public final class Turns {
  private record Waiter(CompletableFuture<Done> turn, long count) {}

  private final Deque<Waiter> line = new ArrayDeque<>();
  private final long all;
  private long free;
  private long lent;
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
    if (free >= wanted && next() == null) {
      free -= wanted;
      return CompletableFuture.completedFuture(Done.DONE);
    }
    line.add(new Waiter(new CompletableFuture<>(), wanted));
    return line.getLast().turn;
  }

  /** Takes up to so many turns that are free and that nobody waits for, and says how many. */
  public synchronized long takeSpare(long count) {
    long taken = next() == null ? Math.clamp(count, 0, free) : 0;
    free -= taken;
    return taken;
  }

  /**
   * Takes a turn for work that may last long, unless anyone waits. Until it is repaid, those who
   * cannot do without it keep their places in line, but let the others pass.
   */
  public synchronized boolean tryToLend() {
    if (!line.isEmpty() || free == 0) {
      return false;
    }
    free--;
    lent++;
    return true;
  }

  public void repay(long count) {
    giveBack(count, count);
  }

  /** The first in line who does not wait for lent turns. */
  private @Nullable Waiter next() {
    for (Waiter waiter : line) {
      if (waiter.count <= all - lent) {
        return waiter;
      }
    }
    return null;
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
    giveBack(count, 0);
  }

  private void giveBack(long count, long repaid) {
    List<Waiter> served = new ArrayList<>();
    synchronized (this) {
      ended++;
      free += Math.min(count, all);
      lent -= repaid;
      for (Waiter first = next(); first != null && first.count <= free; first = next()) {
        line.remove(first);
        served.add(first);
        free -= first.count;
      }
    }
    served.forEach(waiter -> waiter.turn.complete(Done.DONE));
  }
}
