package io.isochron.host.read;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One scan of one copy, run a step at a time as its client asks. Thread-safe. */
final class RunningScan {
  private static final int STEP_BYTES = 1 << 20;

  /** An ordered scan that has found something hands it over after this long: it may be enough. */
  private static final Duration STEP_TIME = Duration.ofMillis(20);

  /**
   * At least one page, unless the scan has ended.
   *
   * @param last whether to close the scan once these are sent. If it has not ended, there is no
   *     memory to keep it open, and its client resumes it after the last key.
   * @param keepsTurn whether the scan holds its turn until its client comes for these
   */
  record Step(List<Page> pages, boolean ended, boolean last, boolean keepsTurn) {}

  private final Scheduler scheduler;
  private final Scheduler.Pool pool;
  private final Runnable releaseCopy;
  private final ScanMemory.Share memory;
  private final boolean ordered;
  private final Supplier<BatchCursor> source;
  private final BiFunction<BatchCursor, Runnable, PageCursor> program;
  private volatile boolean closed;

  // Used by one step at a time.
  private @Nullable BatchCursor rows;
  private @Nullable PageCursor pages;
  private @Nullable Batch unread;
  private long batchBytes;

  // Guarded by this.
  private CompletableFuture<Step> step;
  private long pagesBeforeStep;
  private long lastAsked;

  /** Starts the first step, and takes over the copy and the memory. */
  RunningScan(
      Scheduler scheduler,
      Scheduler.Pool pool,
      Runnable releaseCopy,
      ScanMemory.Share memory,
      boolean ordered,
      Supplier<BatchCursor> source,
      BiFunction<BatchCursor, Runnable, PageCursor> program) {
    this.scheduler = scheduler;
    this.releaseCopy = releaseCopy;
    this.pool = pool;
    this.memory = memory;
    this.ordered = ordered;
    this.source = source;
    this.program = program;
    lastAsked = scheduler.nanoTime();
    step = startStep();
  }

  private CompletableFuture<Step> startStep() {
    return memory
        .awaitTurn()
        .thenCompose(_ -> scheduler.compute(pool, this::runStep))
        .thenCompose(
            done -> done.map(CompletableFuture::completedFuture).orElseGet(this::startStep));
  }

  /** The step that follows so many pages, or null for a request that has been overtaken. */
  synchronized @Nullable CompletableFuture<Step> stepAfter(long received) {
    lastAsked = scheduler.nanoTime();
    if (!closed
        && received > pagesBeforeStep
        && step.state() == Future.State.SUCCESS
        && received == pagesBeforeStep + step.resultNow().pages.size()) {
      pagesBeforeStep = received;
      step = startStep();
    }
    return received == pagesBeforeStep ? step : null;
  }

  synchronized boolean hasBeenIdleFor(Duration span) {
    return scheduler.nanoTime() - lastAsked > span.toNanos();
  }

  /** Whether it has a turn or waits for one, and others wait too. */
  synchronized boolean isInTheWay() {
    boolean rests = step.state() == Future.State.SUCCESS && !step.resultNow().keepsTurn;
    return !rests && memory.othersWait();
  }

  /** Stops a running step at its next batch or sooner, and then lets go of the copy. */
  synchronized void close() {
    closed = true;
    Futures.always(step, () -> scheduler.start(this::release));
  }

  private void release() {
    if (pages != null) {
      pages.close();
    }
    if (rows != null) {
      rows.close();
    }
    releaseCopy.run();
    memory.close();
  }

  /** Empty if the scan must wait for more turns before it can begin. */
  private Optional<Step> runStep() {
    return Optional.ofNullable(pages != null ? pages : open()).map(this::readStep);
  }

  private Step readStep(PageCursor running) {
    Deadline soon = scheduler.deadline(STEP_TIME);
    List<Page> found = new ArrayList<>();
    long bytes = 0;
    for (Page page = running.next(); page != null; page = running.next()) {
      found.add(page);
      bytes += page.bytes().length;
      if (bytes >= STEP_BYTES || ordered && soon.hasPassed()) {
        return finish(found, bytes, false);
      }
    }
    return finish(found, bytes, true);
  }

  /** A scan that cannot rest keeps its turn if it cannot be resumed, or only at great cost. */
  private Step finish(List<Page> found, long bytes, boolean ended) {
    // A program reads one batch ahead, and the engine remembers the one before.
    boolean rests = memory.tryToRest(bytes + 2 * batchBytes, !ended);
    boolean resumable = ordered && found.stream().anyMatch(page -> page.lastKey() != null);
    boolean makesWay = !rests && resumable && (!memory.isLarge() || memory.othersWait());
    return new Step(found, ended, ended || makesWay, !rests);
  }

  /** A merge fills its inputs for its first batch, which is therefore read before the program. */
  private @Nullable PageCursor open() {
    BatchCursor opened = unlessClosed(source);
    rows = opened;
    try {
      unread = opened.next();
    } catch (IsochronException e) {
      rows = null;
      opened.close();
      if (memory.startsAgain()) {
        return null;
      }
      throw e;
    }
    pages =
        memory.start(
            () ->
                program.apply(
                    () -> {
                      Batch batch = unlessClosed(() -> unread != null ? unread : opened.next());
                      unread = null;
                      batchBytes = batch == null ? batchBytes : batch.byteSize();
                      return batch;
                    },
                    this::requireOpen));
    return pages;
  }

  private <T extends @Nullable Object> T unlessClosed(Supplier<T> read) {
    requireOpen();
    return read.get();
  }

  private void requireOpen() {
    if (closed) {
      throw SqlState.UNAVAILABLE.error("the scan was closed");
    }
  }
}
