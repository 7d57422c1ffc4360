package io.isochron.core.run;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Lets threads wait for a condition that others change. A raise wakes them all to look again. */
public final class Signal {
  private static final class Waiter {
    final CompletableFuture<Done> raised = new CompletableFuture<>();
  }

  private final Set<Waiter> waiters = new LinkedHashSet<>();

  /** Call this after changing what a waiter's condition reads. */
  public void raise() {
    List<Waiter> woken;
    synchronized (waiters) {
      if (waiters.isEmpty()) {
        return;
      }
      woken = List.copyOf(waiters);
      waiters.clear();
    }
    woken.forEach(waiter -> waiter.raised.complete(Done.DONE));
  }

  /**
   * As {@link #await}, but with no thread: the future is completed by whoever raises the signal, or
   * by a timer. So the condition, and whatever follows the future, must not block.
   */
  public CompletableFuture<Boolean> when(BooleanSupplier condition, Deadline deadline) {
    CompletableFuture<Boolean> holds = new CompletableFuture<>();
    Scheduler.Timer timer =
        deadline
            .clock()
            .after(deadline.remaining(), () -> holds.complete(condition.getAsBoolean()));
    Futures.always(holds, timer::cancel);
    watch(condition, holds);
    return holds;
  }

  private void watch(BooleanSupplier condition, CompletableFuture<Boolean> holds) {
    Waiter waiter = enter();
    Futures.always(holds, () -> leave(waiter));
    if (condition.getAsBoolean()) {
      holds.complete(true);
    } else if (!holds.isDone()) {
      Futures.always(waiter.raised, () -> watch(condition, holds));
    }
  }

  /** Waits until the condition holds or the deadline passes. Returns whether it holds. */
  public boolean await(BooleanSupplier condition, Deadline deadline) {
    while (true) {
      Waiter waiter = enter();
      try {
        if (condition.getAsBoolean()) {
          return true;
        }
        if (deadline.hasPassed()) {
          return false;
        }
        deadline.clock().awaitDone(waiter.raised, deadline.remaining());
      } finally {
        leave(waiter);
      }
    }
  }

  private Waiter enter() {
    Waiter waiter = new Waiter();
    synchronized (waiters) {
      waiters.add(waiter);
    }
    return waiter;
  }

  private void leave(Waiter waiter) {
    synchronized (waiters) {
      waiters.remove(waiter);
    }
  }
}
