package io.isochron.catalog.raft;

import io.isochron.catalog.history.History;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.UUID;

/** Gathers a backup's deltas in an empty member, for the cluster that is about to be restored. */
final class Heir {
  private final UUID clusterId;
  private final History history;
  private long lastDelta;

  /** Empties the disk, which may hold the files of an unfinished restore. */
  Heir(Disk disk, int segmentDeltas) {
    disk.list().forEach(disk::delete);
    clusterId = disk.clusterId();
    history = new History(disk, segmentDeltas);
  }

  boolean isFor(UUID cluster) {
    return clusterId.equals(cluster);
  }

  /** Takes the next deltas. Those that it has already are passed over. */
  void add(List<DeltaRecord> deltas) {
    for (DeltaRecord delta : deltas) {
      if (delta.delta() > lastDelta) {
        requireThrough(delta.delta() - 1);
        history.add(delta);
        lastDelta++;
      }
    }
    history.spill();
  }

  History.Image historyOf(CatalogState state) {
    requireThrough(state.lastDelta());
    return history.image();
  }

  private void requireThrough(long delta) {
    if (lastDelta != delta) {
      throw SqlState.ROLLED_BACK.error(
          "the first catalog member was restarted during the restore; run it again");
    }
  }
}
