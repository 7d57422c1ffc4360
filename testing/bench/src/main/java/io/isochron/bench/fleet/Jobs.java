package io.isochron.bench.fleet;

import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Runs work on threads of its own. */
final class Jobs {
  interface Job {
    void run() throws SQLException;
  }

  private Jobs() {}

  /** Runs so many jobs at once, and waits for them. */
  static void runAll(int count, IntFunction<Job> job) {
    IntStream.range(0, count).mapToObj(job).map(Jobs::start).toList().forEach(Futures::join);
  }

  /** The future fails with an error that carries the SQLSTATE in its message. */
  static CompletableFuture<Void> start(Job job) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            job.run();
          } catch (SQLException e) {
            throw (Link.isPassing(e) ? SqlState.UNAVAILABLE : SqlState.INTERNAL)
                .error(Sql.describe(e), e);
          }
        },
        task -> Thread.ofPlatform().daemon().start(task));
  }
}
