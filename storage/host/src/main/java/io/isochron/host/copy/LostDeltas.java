package io.isochron.host.copy;

import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.SmallFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the deltas that a recovery of the catalog lost out of this node's copies. Their numbers are
 * used again, so nothing else would tell a copy that holds one from a copy that is right.
 */
public final class LostDeltas {
  private static final Logger LOG = LoggerFactory.getLogger(LostDeltas.class);
  private static final FileKind KIND = new FileKind("RECO");

  private final HostServices context;

  /** How many recoveries the copies on this disk have been checked against. */
  private final SmallFile<Integer> checked;

  public LostDeltas(HostServices context, Disk disk) {
    this.context = context;
    checked = new SmallFile<>(disk, "recoveries", KIND, Codec.of(Integer.class));
  }

  /** Runs before any copy is opened. A recovery ends every run, so once a start is enough. */
  public void undo() {
    List<Long> recoveries = context.catalog().state().recoveries();
    recoveries.stream()
        .skip(checkedSoFar())
        .min(Long::compare)
        .ifPresent(
            kept -> {
              context.engine().stored().forEach(id -> undoAfter(kept, id));
              context.scheduler().run(Scheduler.Pool.SYNC, () -> checked.write(recoveries.size()));
            });
  }

  private int checkedSoFar() {
    try {
      return checked.read().orElse(0);
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      LOG.warn("copies will be checked against every recovery: {}", e.getMessage());
      return 0;
    }
  }

  private void undoAfter(long kept, CopyId id) {
    try {
      if (!context.scheduler().call(Scheduler.Pool.WRITE, () -> rewind(id, kept))) {
        context.rebuilds().fence(id);
      }
    } catch (IsochronException e) {
      LOG.error("copy {} is fenced: {}", id, e.getMessage());
      context.rebuilds().fence(id);
    }
  }

  /**
   * Rebuilds a copy from its own history, since every peer may hold lost deltas too. Returns false
   * if that history is not enough.
   */
  private boolean rewind(CopyId id, long kept) {
    try (Copy copy = context.engine().open(id)) {
      if (copy.applied() <= kept) {
        return true;
      }
      LOG.warn("copy {} holds delta {}, and a recovery kept only {}", id, copy.applied(), kept);
      Table table = context.tableIfPlacedHere(id);
      if (table == null || table.shards().get(id.shard()).released() > kept) {
        return false;
      }
      long delta = table.shards().get(id.shard()).neededFor(kept);
      long floor = table.droppable(id.shard());
      if (delta == 0 || copy.historyFloor() > floor) {
        return false;
      }
      try (BatchCursor versions = copy.scan(Scan.history(floor, delta, table.everyValueId()))) {
        context
            .engine()
            .restore(id, new Snapshot(delta, floor, table.schemaAt(delta)), versions)
            .close();
      }
      return true;
    }
  }
}
