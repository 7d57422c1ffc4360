package io.isochron.engine.columns;

import org.jspecify.annotations.Nullable;

/** Opens a run's chunks for a search of ascending keys, each in the last one's room. One thread. */
public final class KeyChunks {
  /** Keys that fall in chunks this close together are quicker sought by reading all between. */
  private static final int NEAR_CHUNKS = 8;

  /** Asking ahead costs more than a smaller run's few reads, which the system foresees anyway. */
  private static final int FEWEST_PREFETCHED = 256;

  final Run run;

  // Neighbouring batches of keys often fall in the same chunk.
  private int lastIndex = -1;
  private @Nullable ColumnChunk lastChunk;
  private int prefetchedTo;

  public KeyChunks(Run run) {
    this.run = run;
    prefetchedTo = run.chunks().size() < FEWEST_PREFETCHED ? Integer.MAX_VALUE : 0;
  }

  ColumnChunk open(int index) {
    if (lastChunk == null || index != lastIndex) {
      if (lastIndex >= 0 && index - lastIndex <= NEAR_CHUNKS && index >= prefetchedTo) {
        prefetchedTo = run.prefetchKeys(index);
      }
      lastIndex = index;
      lastChunk = run.chunkForKeys(index, lastChunk);
    }
    return lastChunk;
  }

  public long heldBytes() {
    return lastChunk == null ? 0 : lastChunk.heldBytes();
  }
}
