package io.isochron.host.copy;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Locks;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.YieldPoint;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.host.follow.Deletions;
import io.isochron.nodeapi.HealthCalls;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One copy's background work, one call at a time: merges, checkpoints and reading files back. */
final class Upkeep {
  private final HostServices context;
  private final CopyId id;
  private final CopySlot slot;
  private final LateWitness witness;

  /** Held by the one call, also while it waits for a thread, which on a busy machine takes long. */
  private final ReentrantLock turn = new ReentrantLock();

  /** Held only while something works on the copy's files. */
  private final ReentrantLock files = new ReentrantLock();

  /** Held by work that adds to the copy's files beside its applies and its upkeep. */
  private final ReentrantLock adding = new ReentrantLock();

  private final RetryingTask checkpointing;
  private final RetryingTask merging;
  private final Runnable onSettled = this::soon;
  private final AtomicBoolean scheduled = new AtomicBoolean();

  /** Of the staged changes that no checkpoint has yet been begun for. */
  private final AtomicLong owedBytes = new AtomicLong();

  private volatile boolean floorRests;

  Upkeep(HostServices context, CopyId id, CopySlot slot) {
    this.context = context;
    this.id = id;
    this.slot = slot;
    witness = new LateWitness(context, id, slot, this::soon);
    Scheduler scheduler = context.scheduler();
    checkpointing =
        new RetryingTask(
            scheduler,
            "checkpointing copy " + id,
            () -> context.pacer().checkpoint(this::tidyUnlessBusy));
    merging = new RetryingTask(scheduler, "merging copy " + id, this::mergeAll);
  }

  /** Notes that a staged change of this size is about to be applied. */
  void owe(long bytes) {
    owedBytes.addAndGet(bytes);
    context.pacer().writes().applying(bytes);
    soon();
  }

  /** Checkpoints after a delay, so that one checkpoint serves many deltas. */
  void soon() {
    if (!scheduled.getAndSet(true)) {
      context
          .scheduler()
          .after(
              context.checkpointDelay(),
              () -> {
                scheduled.set(false);
                checkpointing.wake();
                if (context.pacer().writes().areFlowing()) {
                  merging.wake(); // The checkpoint may be long in coming.
                }
              });
    }
  }

  /** As {@link #soon}, without the delay. */
  void now() {
    checkpointing.wake();
  }

  /** Runs an action that replaces the copy's files, once the old instance has stopped writing. */
  void excluding(Runnable action) {
    Locks.holding(adding, () -> alone(action));
  }

  /** Runs long work that holds up only {@link #excluding}. */
  void beside(Runnable work) {
    Locks.holding(adding, work);
  }

  /** Runs an upkeep call on this thread. */
  void alone(Runnable call) {
    Locks.holding(files, call);
  }

  void verify() {
    if (slot.report().condition() == HealthCalls.Condition.SERVING) {
      withCopy(Copy::verify);
    }
  }

  void checkpoint() {
    withCopy(Copy::checkpoint);
  }

  /** Waiting out a long merge would keep the turn from the other copies. */
  private void tidyUnlessBusy() {
    if (turn.isLocked()) {
      soon();
      return;
    }
    try {
      if (context.pacer().mayMergeFirst(owedBytes.get())) {
        withCopy(Copy::maintain); // Its inputs then never reach the disk.
      }
    } finally {
      tidy();
    }
  }

  /** Checkpoints now, which frees stages, and then has the merges done that are due. */
  void tidy() {
    long bytes = owedBytes.get();
    long allowed = allowedFloor();
    withCopy(
        copy -> {
          Table table = context.tableIfPlacedHere(id);
          if (table != null) {
            dropHistory(table, copy, allowed);
            copy.keepIndexes(table.schema(), table.indexKeys());
          }
          copy.checkpoint();
        });
    long settled = Math.min(bytes, owedBytes.getAndUpdate(owed -> Math.max(0, owed - bytes)));
    context.pacer().writes().checkpointed(settled);
    merging.wake();
  }

  /** Each merge takes a turn of its own. The checkpoint after it frees its inputs' room. */
  private void mergeAll() {
    AtomicBoolean more = new AtomicBoolean(true);
    while (more.getAndSet(false)) {
      Runnable step = () -> withCopy(copy -> more.set(copy.maintain()));
      context.rounds().upkeepInTurn(context.sources()::hasQueue, () -> context.pacer().merge(step));
      if (more.get() && context.pacer().writes().areFlowing()) {
        soon();
      } else if (more.get()) {
        tidy();
      }
    }
  }

  /** Up to where every catalog member's log lets the copy drop history. Blocks. */
  private long allowedFloor() {
    CatalogState state = context.catalog().state();
    Table table = state.tables().get(id.table());
    long floor;
    try (CopyHandle handle = slot.tryAcquire()) {
      floor = handle == null ? Long.MAX_VALUE : handle.copy().historyFloor();
    }
    if (table == null || table.droppable(id.shard()) <= floor) {
      return 0;
    }
    Deletions deletions = context.deletions();
    CatalogState settled = deletions.settled();
    Table then = settled.tables().get(id.table());
    long allowed = then == null ? 0 : then.history().keptHot();
    if (allowed < table.droppable(id.shard())) {
      deletions.whenSettled(state.index(), onSettled);
    }
    if (allowed > floor) {
      deletions.noteDeletion(settled.index());
    }
    return allowed;
  }

  private void dropHistory(Table table, Copy copy, long allowed) {
    // Dropped versions stay until a merge, and would then lie beside the history that is added.
    if (context.rebuilds().isProvisional(id)) {
      return;
    }
    long floor = Math.min(allowed, witness.droppable(table, copy));
    // A copy that has not applied the floor is about to be rebuilt.
    if (floor > copy.historyFloor() && floor <= copy.applied() && !floorRests) {
      copy.dropHistory(floor);
      restFloor(context.engine().floorPause());
    }
  }

  private void restFloor(Duration pause) {
    if (pause.isPositive()) {
      floorRests = true;
      context
          .scheduler()
          .after(
              pause,
              () -> {
                floorRests = false;
                soon();
              });
    }
  }

  private void withCopy(Consumer<Copy> work) {
    Supplier<Done> task = YieldPoint.inheriting(Futures.asSupplier(() -> unlessReplaced(work)));
    Locks.holding(turn, () -> context.scheduler().call(Scheduler.Pool.BACKGROUND, task));
  }

  private void unlessReplaced(Consumer<Copy> work) {
    if (!files.tryLock()) {
      soon();
      return;
    }
    try (CopyHandle handle = slot.tryAcquire()) {
      if (handle != null) {
        attempt(handle, work);
      }
    } finally {
      files.unlock();
    }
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
