package io.isochron.catalog.raft;

import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/**
 * Hands Ratis its messages one at a time, each once the one before has been answered. Thread-safe.
 *
 * <p>Ratis expects a leader's messages as on a stream: it would confirm a repeated append at once,
 * while the first is still on its way to the disk. Nor may a vote be judged against a log that has
 * accepted entries and not yet appended them.
 *
 * <p>No answer leaves once the run has stopped. After a failed write Ratis goes on answering from
 * its memory, and takes later cuts and writes at indexes that it had reached as done.
 */
final class Inbox implements AutoCloseable {
  private static final int MOST_WAITING = 32;

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("raft-inbox").factory());

  private final BooleanSupplier isStopped;

  // Guarded by this.
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private boolean busy;

  /**
   * Makes an inbox.
   *
   * @param isStopped must be true before Ratis reports a failed write to anyone else
   */
  Inbox(BooleanSupplier isStopped) {
    this.isStopped = isStopped;
  }

  /**
   * Handles a message in its turn. One that is {@code quick} needs no other thread if that is now.
   */
  <R> CompletableFuture<R> handle(boolean quick, Callable<CompletableFuture<R>> handler) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    Runnable message = () -> run(handler, reply);
    synchronized (this) {
      if (thread.isShutdown() || waiting.size() == MOST_WAITING) {
        throw SqlState.NODE_UNREACHABLE.error("this member's Raft is busy or has stopped");
      }
      if (busy) {
        waiting.add(message);
        return reply;
      }
      busy = true;
      if (!quick) {
        thread.execute(message);
        return reply;
      }
    }
    message.run();
    return reply;
  }

  private <R> void run(Callable<CompletableFuture<R>> handler, CompletableFuture<R> reply) {
    CompletableFuture<R> answer;
    try {
      answer = handler.call().thenApply(this::unlessStopped);
    } catch (Exception e) {
      // Ratis refuses a message with exceptions of any kind, and reports its own failures apart.
      answer = CompletableFuture.failedFuture(e);
    }
    Futures.when(
        answer.whenComplete((_, _) -> passTurn()),
        reply::complete,
        cause ->
            reply.completeExceptionally(
                SqlState.NODE_UNREACHABLE.error("Raft refused a message: " + cause, cause)));
  }

  private <R> R unlessStopped(R answer) {
    if (isStopped.getAsBoolean()) {
      throw SqlState.NODE_UNREACHABLE.error("it has stopped");
    }
    return answer;
  }

  private synchronized void passTurn() {
    Runnable next = waiting.poll();
    busy = next != null;
    if (next != null && !thread.isShutdown()) {
      thread.execute(next);
    }
  }

  /**
   * Waits for a message that is being handled, which may write to the folder though Ratis is
   * closed. The callers of messages that still wait run out of time.
   */
  @Override
  public void close() {
    synchronized (this) {
      thread.shutdown();
    }
    thread.close();
  }
}
