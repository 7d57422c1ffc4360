package io.isochron.host.copy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import io.isochron.engine.server.ServerEngine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the deltas that a recovery of the catalog lost out of this node's copies. */
public final class LostDeltas {
  private static final Logger LOG = LoggerFactory.getLogger(LostDeltas.class);

  private final HostServices context;

  private static final int MOVES_AN_ENTRY = 4096;
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  public LostDeltas(HostServices context) {
    this.context = context;
  }

  /** Runs before any copy is opened. */
  public void undo() {
    context
        .followed()
        .kept()
        .ifPresent(
            kept -> {
              List<CopyId> stored = context.engine().stored();
              placeHereAgain(stored);
              if (!stored.isEmpty() && context.engine() instanceof ServerEngine served) {
                disownEarlierStates(served);
              }
              stored.forEach(id -> undoAfter(kept, id));
              context.followed().extend();
            });
  }

  /**
   * Lost entries may have moved a shard here, from holders that then missed its changes. So this
   * node becomes one more holder, until the supervisor finds that the others can stand alone.
   */
  private void placeHereAgain(List<CopyId> stored) {
    Catalog catalog = context.catalog();
    for (List<Command.Move> moves = strays(stored); !moves.isEmpty(); moves = strays(stored)) {
      try {
        catalog.submit(new Command.Place(moves), context.scheduler().deadline(PATIENCE));
      } catch (IsochronException e) {
        LOG.warn("still keeping copies that the catalog does not place here: {}", e.getMessage());
        context.scheduler().sleep(PATIENCE.dividedBy(10));
      }
    }
  }

  private List<Command.Move> strays(List<CopyId> stored) {
    List<Command.Move> moves = new ArrayList<>();
    for (CopyId id : stored) {
      Table table = context.catalog().state().tables().get(id.table());
      Shard shard = table == null ? null : table.shards().get(id.shard());
      if (shard != null && !context.isPlacedHere(shard) && moves.size() < MOVES_AN_ENTRY) {
        List<String> holders = new ArrayList<>(shard.holders());
        holders.add(context.catalog().boot().node());
        moves.add(new Command.Move(id.table(), id.shard(), shard.holders(), holders));
      }
    }
    return moves;
  }

  private void undoAfter(long kept, CopyId id) {
    if (!rewindPatiently(id, kept)) {
      context.rebuilds().fence(id);
    }
  }

  private void disownEarlierStates(ServerEngine engine) {
    patiently(
        "its server",
        () -> {
          engine.disownEarlierStates();
          return Done.DONE;
        });
  }

  private boolean rewindPatiently(CopyId id, long kept) {
    try {
      return patiently("copy " + id, () -> rewind(id, kept));
    } catch (IsochronException e) {
      LOG.error("copy {} is fenced: {}", id, e.getMessage());
      return false;
    }
  }

  /** A server that is away, or a full disk, says nothing of a copy, which may be the only one. */
  private <T> T patiently(String what, Supplier<T> check) {
    Backoff pauses = new Backoff(PATIENCE.dividedBy(100), PATIENCE);
    while (true) {
      try {
        return context.scheduler().call(Scheduler.Pool.WRITE, check);
      } catch (IsochronException e) {
        if (!willPass(e)) {
          throw e;
        }
        LOG.warn("waiting to check {} against a recovery: {}", what, e.getMessage());
        context.scheduler().sleep(pauses.next());
      }
    }
  }

  private boolean rewind(CopyId id, long kept) {
    try (Copy copy = context.engine().open(id)) {
      if (copy.applied() > 0) {
        return rewind(id, copy, kept);
      }
    }
    // It has no rows, but may have the shape of a lost table.
    if (!context.rebuilds().wasFenced(id)) {
      context.engine().drop(id);
    }
    return true;
  }

  /**
   * Rebuilds a copy from its own history, since every peer may hold lost deltas too. Returns false
   * if that history is not enough.
   */
  private boolean rewind(CopyId id, Copy copy, long kept) {
    Table table = context.tableIfPlacedHere(id);
    long shared = Math.min(copy.applied(), kept);
    // An earlier rewind may have left it between two changes that are pending again.
    long delta = table == null ? shared : table.shards().get(id.shard()).neededFor(shared);
    if (table == null || delta < table.createdAt()) {
      return delta == copy.applied();
    }
    if (copy.historyFloor() > kept) {
      return false;
    }
    int[] values = table.withColumnsUpTo(delta).everyValueId();
    if (delta < copy.applied()
        || ColumnIds.union(values, copy.typedColumns()).length > values.length) {
      LOG.warn(
          "copy {} holds delta {} or part of a later one, and a recovery kept only {}",
          id,
          copy.applied(),
          shared);
      restore(id, copy, table, delta);
    }
    return true;
  }

  private static boolean willPass(IsochronException trouble) {
    return trouble.state() == SqlState.NODE_UNREACHABLE || trouble.state() == SqlState.DISK_FULL;
  }

  /** The shard did not change from {@code delta} to the copy's floor, if that is later. */
  private void restore(CopyId id, Copy copy, Table table, long delta) {
    long floor = Math.min(delta, copy.historyFloor());
    int[] values = table.withColumnsUpTo(delta).everyValueId();
    try (BatchCursor versions = copy.scan(Scan.history(floor, delta, values))) {
      context
          .engine()
          .restore(id, new Snapshot(delta, floor, table.schemaAt(delta)), versions)
          .close();
    }
  }
}
