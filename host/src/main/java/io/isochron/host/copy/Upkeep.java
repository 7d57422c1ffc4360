package io.isochron.host.copy;

import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Chore;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Locks;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.protocol.HealthCalls;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/** One copy's background work, one call at a time: merges, checkpoints and reading files back. */
final class Upkeep {
  /** A merge that takes this long has inputs large enough to be worth a checkpoint of their own. */
  private static final Duration LONG_MERGE = Duration.ofMillis(200);

  private final CopyContext context;
  private final CopyId id;
  private final CopySlot slot;
  private final ReentrantLock lock = new ReentrantLock();
  private final Chore tidying;

  /** How often upkeep has been asked for since it last began. */
  private final AtomicInteger requests = new AtomicInteger();

  Upkeep(CopyContext context, CopyId id, CopySlot slot) {
    this.context = context;
    this.id = id;
    this.slot = slot;
    tidying = new Chore(context.scheduler(), "checkpointing copy " + id, this::tidy);
  }

  /** Checkpoints after a delay, so that one checkpoint serves many deltas. */
  void soon() {
    if (requests.getAndIncrement() == 0) {
      tidyLater(context.scheduler().nanoTime());
    }
  }

  private void tidyLater(long owedSince) {
    Scheduler scheduler = context.scheduler();
    scheduler.after(
        context.checkpointDelay(),
        () -> {
          if (context
              .rush()
              .holdsBack(id.shard(), requests.get(), scheduler.nanoTime() - owedSince)) {
            tidyLater(owedSince);
          } else {
            requests.set(0);
            tidying.wake();
          }
        });
  }

  /** Runs an action that replaces the copy's files, once the old instance has stopped writing. */
  void excluding(Runnable action) {
    Locks.holding(lock, action);
  }

  void verify() {
    if (slot.report().condition() == HealthCalls.Condition.SERVING) {
      withCopy(Copy::verify);
    }
  }

  /** Checkpoints now, and does the merges that are due. */
  void tidy() {
    AtomicBoolean more = new AtomicBoolean(true);
    while (more.getAndSet(false)) {
      withCopy(
          copy -> {
            dropHistory(copy);
            // The checkpoint frees stages, so it comes first and does not depend on room to merge.
            copy.checkpoint();
            Deadline soon = context.scheduler().deadline(LONG_MERGE);
            more.set(copy.maintain());
            if (more.get() && soon.hasPassed()) {
              copy.checkpoint(); // Frees a merge's inputs before the next copy's merge needs room.
            }
          });
    }
  }

  private void dropHistory(Copy copy) {
    Table table = context.tableIfPlacedHere(id);
    long floor = table == null ? 0 : table.droppable(id.shard());
    // A copy that has not applied the floor is about to be rebuilt.
    if (floor > copy.historyFloor() && floor <= copy.applied()) {
      copy.dropHistory(floor);
    }
  }

  private void withCopy(Consumer<Copy> work) {
    excluding(
        () ->
            context
                .scheduler()
                .run(
                    Scheduler.Pool.BACKGROUND,
                    () -> {
                      try (CopyHandle handle = slot.tryAcquire()) {
                        if (handle != null) {
                          attempt(handle, work);
                        }
                      }
                    }));
  }

  private static void attempt(CopyHandle handle, Consumer<Copy> work) {
    try {
      work.accept(handle.copy());
    } catch (IsochronException e) {
      switch (e.state()) {
        case DAMAGED -> handle.fence(e.getMessage());
        case NODE_UNREACHABLE -> handle.reopen();
        default -> throw e;
      }
    }
  }
}
