package io.isochron.host.copy;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.nodeapi.FamilyVotes;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes a provisional copy: one that was built in a hurry, from any engine and without its
 * history. Its rows are compared with those of its own family, which then sends the history. The
 * copy serves and applies meanwhile. Thread-safe.
 */
final class Completion {
  private static final Logger LOG = LoggerFactory.getLogger(Completion.class);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(5);

  /** Other copies' rebuilds go first for this long. They may never end. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** Kin that are down, opening or behind may stay so for ever. */
  private static final Duration FOR_ABSENT_KIN = Duration.ofMinutes(1);

  private final HostServices context;
  private final Scheduler scheduler;
  private final CopyId id;
  private final CopySlot slot;
  private final Upkeep upkeep;
  private final Runnable wakeLoop;
  private final AtomicBoolean isRunning = new AtomicBoolean();
  private volatile @Nullable Deadline forAbsentKin;

  Completion(HostServices context, CopyId id, CopySlot slot, Upkeep upkeep, Runnable wakeLoop) {
    this.context = context;
    this.id = id;
    this.slot = slot;
    this.upkeep = upkeep;
    this.wakeLoop = wakeLoop;
    scheduler = context.scheduler();
  }

  /** Does not block. The apply loop is woken after each try. */
  void beginIfDue() {
    if (context.rebuilds().isProvisional(id) && !isRunning.getAndSet(true)) {
      scheduler.start(this::tryOnce);
    }
  }

  private void tryOnce() {
    try {
      Deadline overdue = scheduler.deadline(PATIENCE);
      while (!context.sources().inSpareTurn(overdue.hasPassed(), () -> upkeep.beside(this::run))) {
        scheduler.sleep(BETWEEN_LOOKS);
      }
    } catch (IsochronException e) {
      LOG.warn("copy {} goes on without its history for now: {}", id, e.getMessage());
      scheduler.sleep(AFTER_FAILURE);
    }
    isRunning.set(false);
    wakeLoop.run();
  }

  private void run() {
    Table table = context.tableIfPlacedHere(id);
    try (CopyHandle handle = slot.tryAcquire()) {
      if (table == null || handle == null || !context.rebuilds().isProvisional(id)) {
        return;
      }
      complete(table, handle);
    }
  }

  private void complete(Table table, CopyHandle handle) {
    Copy copy = handle.copy();
    long floor = copy.historyFloor();
    PeerVersions.Reach reach = context.sources().reachOfNewCopy(id, table);
    try (var _ = context.sources().hold(id, Math.min(floor, reach.floor()))) {
      if (isContradicted(table, handle, Math.max(floor, table.droppable(id.shard())))) {
        context.rebuilds().fence(id);
        handle.fence("its rows came from other engines, and its own family contradicts them");
        return;
      }
      if (reach.floor() < floor) {
        fetchHistory(table, handle, reach, floor);
      }
    }
    upkeep.alone(() -> onOwnFiles(handle, Futures.asSupplier(copy::checkpoint)));
    scheduler.run(Scheduler.Pool.SYNC, () -> context.rebuilds().markComplete(id));
    forAbsentKin = null;
    upkeep.soon();
    LOG.info("copy {} has its history", id);
  }

  private boolean isContradicted(Table table, CopyHandle handle, long delta) {
    if (handle.copy().applied() < delta) {
      throw SqlState.UNAVAILABLE.error("it has yet to catch up");
    }
    int[] columns = Scan.history(delta, delta, valuesAt(table, delta)).columns();
    Scan scan = new Scan(delta, delta, false, columns, KeyRange.ALL, List.of(), false);
    long salt = scheduler.random().nextLong();
    try (PageCursor kin = context.sources().digestOfKin(id, scan, salt).orElse(null)) {
      if (kin == null) {
        requireNoKin(table);
        return false;
      }
      byte[] own = onOwnFiles(handle, () -> context.digests().of(handle.copy(), scan, salt));
      try {
        return !Arrays.equals(own, requireNonNull(kin.next()).bytes());
      } catch (IsochronException e) {
        LOG.info("copy {} cannot be compared with its own family: {}", id, e.getMessage());
        if (e.state() != SqlState.INTERNAL) {
          requireNoKin(table);
        }
        return false;
      }
    }
  }

  /** Only a copy whose family has nothing left to say is completed without its word. */
  private void requireNoKin(Table table) {
    FamilyVotes.Kin kin = context.sources().kinOf(id, table);
    Deadline patience = forAbsentKin;
    if (patience == null || kin == FamilyVotes.Kin.WHOLE) {
      patience = scheduler.deadline(FOR_ABSENT_KIN);
      forAbsentKin = patience;
    }
    if (kin != FamilyVotes.Kin.NONE && !patience.hasPassed()) {
      throw SqlState.UNAVAILABLE.error("its own family has yet to answer");
    }
  }

  private void fetchHistory(Table table, CopyHandle handle, PeerVersions.Reach reach, long floor) {
    Scan scan = Scan.ended(reach.floor(), floor, valuesAt(table, floor)).inOrder();
    Sources sources = new Sources(Sources.Kinship.OWN_FAMILY, reach.suppliers());
    context
        .sources()
        .scan(
            id,
            scan,
            sources,
            PeerVersions.SOURCE_WAIT,
            (versions, lane) -> {
              BatchCursor ended = versions.map(batch -> onlyEnded(handle, batch));
              Runnable add = () -> handle.copy().addHistory(reach.floor(), ended, upkeep::alone);
              return scheduler.call(lane.pool(), Futures.asSupplier(add));
            });
  }

  /** Damage that is found here is this copy's, and no peer's. */
  private <T> T onOwnFiles(CopyHandle handle, Supplier<T> work) {
    try {
      handle.requireServing();
      return scheduler.call(Scheduler.Pool.WRITE, work);
    } catch (IsochronException e) {
      throw handle.screen(e);
    }
  }

  /** An engine would take a column that is newer than the versions for a dropped one. */
  private static int[] valuesAt(Table table, long delta) {
    return table.withColumnsUpTo(delta).everyValueId();
  }

  private static Batch onlyEnded(CopyHandle handle, Batch versions) {
    handle.requireServing();
    LongVector ends = versions.longs(ColumnIds.SYS_TO);
    return versions.filter(row -> ends.get(row) != ColumnIds.CURRENT);
  }
}
