package io.isochron.coordinator.write;

import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Staged;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a write's own connection stages while nobody has joined it. The catalog knows nothing of
 * these streams, so their ids are negative, and they come before any that it opens. One thread at a
 * time.
 */
final class OwnStreams {

  private static final long FIRST = Integer.MIN_VALUE;

  private final Writes writes;
  private final long write;
  private final Duration maxWait;
  private final Map<Long, Patch> patches = new TreeMap<>();
  private long stream = FIRST;
  private Stager stager;
  private @Nullable PatchStream patching;

  /** What the streams before the present ones staged. */
  private List<Staged> earlier = List.of();

  OwnStreams(Writes writes, long write, Duration maxWait) {
    this.writes = writes;
    this.write = write;
    this.maxWait = maxWait;
    stager = writes.stager(write, stream, 0, true, maxWait);
  }

  void add(int table, ShardedBatch changes) {
    stager.add(table, changes);
  }

  /** A stream after all that has been added, and before all that will be. */
  PatchStream patch(Patch patch) {
    if (patches.size() == Patch.MOST_IN_A_WRITE) {
      throw Patch.tooMany();
    }
    earlier = drain();
    close();
    patches.put(++stream, patch);
    patching = new PatchStream(writes, write, stream, patch.table(), maxWait);
    stager = writes.stager(write, ++stream, 0, true, maxWait);
    return patching;
  }

  Map<Long, Patch> patches() {
    return Collections.unmodifiableMap(patches);
  }

  /** As {@link Stager#drain}, for all the streams. */
  List<Staged> drain() {
    return Write.sum(
        Write.sum(earlier, stager.drain()), patching == null ? List.of() : patching.drain());
  }

  void close() {
    stager.close();
    if (patching != null) {
      patching.close();
    }
  }
}
