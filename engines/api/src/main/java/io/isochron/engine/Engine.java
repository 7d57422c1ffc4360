package io.isochron.engine;

import io.isochron.core.batch.BatchCursor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The copies on one node. Thread-safe across copies; calls about one copy never overlap. */
public interface Engine extends AutoCloseable {
  Duration USUAL_GATHERING = Duration.ofMillis(300);

  /** The copies that have anything stored. */
  List<CopyId> stored();

  /**
   * About how many bytes each stored copy takes, by which nodes are balanced. It may overlap any
   * other call. Copies that are left out are balanced by their number.
   */
  default Map<CopyId, Long> sizes() {
    return Map.of();
  }

  /**
   * The memory of an engine that keeps its rows there.
   *
   * @param isFull some rows do not fit
   */
  record Memory(long budgetBytes, long usedBytes, boolean isFull) {}

  /** By this, a node is given no copy that it has no memory for. It may overlap any other call. */
  default Optional<Memory> memory() {
    return Optional.empty();
  }

  /** What it is short of, and the way out, while that makes it slower than it should be. */
  default Optional<String> shortage() {
    return Optional.empty();
  }

  /** Whether its copies have {@link Copy#addHistory}. */
  default boolean addsHistory() {
    return false;
  }

  /** How many copies may apply small changes at once, if each such apply is slow; else 0. */
  default int smallAppliesAtOnce() {
    return 0;
  }

  /** How long a busy node may let small changes gather, while no read waits for them. */
  default Duration gathering() {
    return USUAL_GATHERING;
  }

  /** The least time between two rises of a copy's floor, where each costs a pass over the copy. */
  default Duration floorPause() {
    return Duration.ZERO;
  }

  /**
   * Opens a copy as of its last checkpoint, or empty at delta 0 if nothing is stored. An earlier
   * instance may still be finishing reads, but will never write again.
   *
   * @throws IsochronException {@code DAMAGED} if it needs a {@link #restore}
   */
  Copy open(CopyId id);

  /**
   * Replaces a copy, atomically and durably, with a snapshot of another. If this throws or the node
   * dies, what was stored before is still there. An earlier instance may go on serving reads.
   *
   * @param versions every version with {@code sys_from <= delta} and {@code sys_to > historyFloor},
   *     ordered by key and then by SYS_FROM, with SYS_TO clipped at the delta
   */
  Copy restore(CopyId id, Snapshot snapshot, BatchCursor versions);

  /**
   * Durably marks what is stored for a copy as disputed, so that a {@link #restore} leaves it in
   * place for an operator to look at.
   *
   * @return for everything of this copy that is so marked, what to delete to let it go
   */
  List<String> keepAsDisputed(CopyId id);

  /** Removes all that is stored for a copy, disputed or not. Reads that are running may finish. */
  void drop(CopyId id);

  @Override
  default void close() {}
}
