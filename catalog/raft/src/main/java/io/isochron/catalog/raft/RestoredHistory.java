package io.isochron.catalog.raft;

import io.isochron.catalog.history.History;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.UUID;

/**
 * Gathers a backup's history and state in an empty member, for the cluster that is about to be
 * restored.
 */
final class RestoredHistory {
  private final UUID clusterId;
  private final History history;
  private long lastDelta;
  private long deltaCount;
  private long lastEvent;
  private byte[] encodedState = Bytes.EMPTY;
  private int stateBytes;

  /** Empties the disk, which may hold the files of an unfinished restore. */
  RestoredHistory(Disk disk, int segmentDeltas) {
    disk.list().forEach(disk::delete);
    clusterId = disk.clusterId();
    history = new History(disk, segmentDeltas);
  }

  boolean isFor(UUID cluster) {
    return clusterId.equals(cluster);
  }

  /** Takes the next deltas and events. Those that it has already are passed over. */
  void add(List<DeltaRecord> deltas, List<EventRecord> events) {
    for (DeltaRecord delta : deltas) {
      if (delta.delta() > lastDelta) {
        history.add(delta);
        lastDelta = delta.delta();
        deltaCount++;
      }
    }
    for (EventRecord event : events) {
      if (event.number() > lastEvent) {
        requireWhole(lastEvent == event.number() - 1);
        history.add(event);
        lastEvent++;
      }
    }
    history.spill();
  }

  /** Takes the next part of the state, unless it has that already. */
  void add(MemberMethods.StatePart part) {
    requireWhole(part.offset() <= stateBytes);
    if (part.offset() == stateBytes) {
      if (stateBytes == 0) {
        encodedState = new byte[part.totalBytes()];
      }
      System.arraycopy(part.bytes(), 0, encodedState, stateBytes, part.bytes().length);
      stateBytes += part.bytes().length;
    }
  }

  /** Gives the state once, and frees its bytes. */
  CatalogState state() {
    byte[] encoded = encodedState;
    requireWhole(stateBytes > 0 && stateBytes == encoded.length);
    encodedState = Bytes.EMPTY;
    stateBytes = 0;
    return Codec.versioned(CatalogState.class).decode(encoded);
  }

  History.Image historyOf(CatalogState state) {
    requireWhole(
        deltaCount == state.gaps().countUpTo(state.lastDelta())
            && lastEvent == state.audit().lastEvent());
    return history.image();
  }

  private static void requireWhole(boolean nothingMissing) {
    if (!nothingMissing) {
      throw SqlState.ROLLED_BACK.error(
          "the first catalog member was restarted during the restore; run it again");
    }
  }
}
