package io.isochron.host.summary;

import static java.util.Objects.requireNonNullElse;

import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.SummaryCalls;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Work that may outlast a request. It runs for as long as that is repeated. Thread-safe. */
final class PolledWork<R> {
  private static final int MOST_AT_ONCE = 1024;
  private static final Duration ABANDONED = Duration.ofSeconds(3);

  private final class Job {
    final CompletableFuture<R> result = new CompletableFuture<>();
    volatile Deadline wanted = scheduler.deadline(ABANDONED);

    void requireWanted() {
      if (wanted.hasPassed()) {
        throw SqlState.UNAVAILABLE.error("its sender no longer waits");
      }
    }
  }

  private final Scheduler scheduler;
  private final R unfinished;
  private final Map<Long, Job> jobs = new ConcurrentHashMap<>();

  PolledWork(Scheduler scheduler, R unfinished) {
    this.scheduler = scheduler;
    this.unfinished = unfinished;
  }

  /**
   * Starts a request's work unless it is running, and waits a little for its result.
   *
   * @param work is given a check that throws once the result is no longer wanted
   */
  R poll(long request, Function<Runnable, R> work) {
    Job fresh = new Job();
    Job job = requireNonNullElse(jobs.putIfAbsent(request, fresh), fresh);
    job.wanted = fresh.wanted;
    if (job.equals(fresh) && jobs.size() > MOST_AT_ONCE) {
      job.result.completeExceptionally(SqlState.UNAVAILABLE.error("it has too many requests"));
    } else if (job.equals(fresh)) {
      Futures.forward(scheduler.spawn(() -> work.apply(job::requireWanted)), job.result);
    }
    if (scheduler.awaitDone(job.result, SummaryCalls.PATIENCE)) {
      jobs.remove(request);
      return Futures.join(job.result);
    }
    scheduler.after(
        ABANDONED,
        () -> jobs.computeIfPresent(request, (_, it) -> it.wanted.hasPassed() ? null : it));
    return unfinished;
  }
}
