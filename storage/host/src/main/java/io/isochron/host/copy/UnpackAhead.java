package io.isochron.host.copy;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.nodeapi.VersionScan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Has the next pages unpacked by other write threads, since an engine builds a copy on just one.
 * The reader itself unpacks any that no thread has begun, so it never waits for a full pool.
 */
final class UnpackAhead implements BatchCursor {
  private static final int MOST_PAGES = 3;
  private static final int MOST_BYTES = 2 << 20;

  private record Job(
      AtomicReference<@Nullable Page> unclaimed,
      int bytes,
      CompletableFuture<Optional<Batch>> done) {}

  private final Scheduler scheduler;
  private final PageCursor pages;
  private final Deque<Job> jobs = new ArrayDeque<>();

  UnpackAhead(Scheduler scheduler, PageCursor pages) {
    this.scheduler = scheduler;
    this.pages = pages;
  }

  @Override
  public @Nullable Batch next() {
    for (Page page; hasRoom() && (page = pages.next()) != null; ) {
      AtomicReference<@Nullable Page> unclaimed = new AtomicReference<>(page);
      jobs.add(
          new Job(
              unclaimed,
              page.bytes().length,
              scheduler.compute(Scheduler.Pool.WRITE, () -> unpack(unclaimed))));
    }
    Job job = jobs.poll();
    return job == null
        ? null
        : unpack(job.unclaimed).orElseGet(() -> Futures.join(job.done).orElseThrow());
  }

  private boolean hasRoom() {
    return jobs.size() < MOST_PAGES && jobs.stream().mapToLong(Job::bytes).sum() < MOST_BYTES;
  }

  private static Optional<Batch> unpack(AtomicReference<@Nullable Page> unclaimed) {
    return Optional.ofNullable(unclaimed.getAndSet(null)).map(VersionScan::unpack);
  }
}
