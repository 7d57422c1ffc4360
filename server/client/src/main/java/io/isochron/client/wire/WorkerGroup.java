package io.isochron.client.wire;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** Threads that work on one job, and the failure that spoilt it. */
public final class WorkerGroup {
  /** One thread's part. */
  public interface Task {
    void run() throws SQLException;
  }

  private final Runnable stopAll;
  private final List<Thread> threads = new ArrayList<>();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

  /** {@code stopAll} is run after a failure, to end the waits of the other threads. */
  public WorkerGroup(Runnable stopAll) {
    this.stopAll = stopAll;
  }

  public void start(Task task) {
    threads.add(Thread.ofPlatform().daemon().start(() -> run(task)));
  }

  /** One of several numbered tasks. */
  public interface Numbered {
    void run(int number) throws SQLException;
  }

  /** Has some threads work through numbered tasks, until one fails. */
  public void share(int threadCount, int tasks, Numbered task) {
    AtomicInteger next = new AtomicInteger();
    for (int i = 0; i < threadCount; i++) {
      start(
          () -> {
            for (int number = next.getAndIncrement();
                number < tasks && !hasFailed();
                number = next.getAndIncrement()) {
              task.run(number);
            }
          });
    }
  }

  private void run(Task task) {
    try {
      task.run();
    } catch (SQLException | RuntimeException | Error e) {
      failures.add(e);
      // A write that was rolled back says no more than that; another stream may be hearing why.
      if (!(e instanceof SQLException refusal && ServerError.is(refusal, SqlState.ROLLED_BACK))) {
        stopAll.run();
      }
    }
  }

  public boolean hasFailed() {
    return !failures.isEmpty();
  }

  /** Waits for all, and throws the failure from which any others only followed. */
  public void finish() throws SQLException {
    for (Thread thread : threads) {
      try {
        thread.join();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw SqlState.CANCELLED.error("the job was interrupted", e);
      }
    }
    Throwable cause = failures.peek();
    for (Throwable failure : failures) {
      if (!(failure instanceof SQLException e && ServerError.isPassing(e))) {
        cause = failure;
        break;
      }
    }
    // A switch on types would cost a load some milliseconds to link.
    if (cause instanceof SQLException e) {
      throw e;
    } else if (cause instanceof Error e) {
      throw e;
    } else if (cause != null) {
      throw (RuntimeException) cause;
    }
  }
}
