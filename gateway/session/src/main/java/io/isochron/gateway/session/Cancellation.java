package io.isochron.gateway.session;

import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The means to stop one statement. Thread-safe. */
public final class Cancellation {
  private final Runnable giveWay;
  private volatile @Nullable IsochronException reason;

  /** Guarded by this. A statement waits for few things at once. */
  private final List<Consumer<IsochronException>> wakers = new ArrayList<>(1);

  public Cancellation() {
    this(() -> {});
  }

  /** Long work looks for a cancellation often, so that is where it can let others have a turn. */
  Cancellation(Runnable giveWay) {
    this.giveWay = giveWay;
  }

  public void cancel(IsochronException error) {
    List<Consumer<IsochronException>> woken;
    synchronized (this) {
      reason = error;
      woken = List.copyOf(wakers);
    }
    woken.forEach(waker -> waker.accept(error));
  }

  public void check() {
    giveWay.run();
    throwIfCancelled();
  }

  private void throwIfCancelled() {
    IsochronException error = reason;
    if (error != null) {
      throw error;
    }
  }

  /** Says how to end a wait that the statement is about to begin. */
  public synchronized void onCancel(Consumer<IsochronException> waker) {
    throwIfCancelled();
    wakers.add(waker);
  }

  private synchronized void forget(Consumer<IsochronException> waker) {
    wakers.remove(waker);
  }

  /** The outcome of some work, unless the statement is cancelled first. The work goes on. */
  public <T> CompletableFuture<T> race(CompletableFuture<T> work) {
    CompletableFuture<T> first = new CompletableFuture<>();
    Consumer<IsochronException> waker = first::completeExceptionally;
    onCancel(waker);
    Futures.when(
        work,
        value -> {
          forget(waker);
          first.complete(value);
        },
        failure -> {
          forget(waker);
          first.completeExceptionally(failure);
        });
    return first;
  }

  public <T> T await(CompletableFuture<T> work) {
    return Futures.join(race(work));
  }
}
