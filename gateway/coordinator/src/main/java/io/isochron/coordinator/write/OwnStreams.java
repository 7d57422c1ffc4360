package io.isochron.coordinator.write;

import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Manifest.StreamRange;
import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.WriteBasis.Filled;
import io.isochron.core.error.SqlState;
import io.isochron.engine.CopyId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a write's own connection stages while nobody has joined it. A new stream begins at each
 * savepoint, and around each statement that names only some columns. The catalog knows nothing of
 * these streams, so their ids are negative, and they come before any that it opens. One thread at a
 * time.
 */
final class OwnStreams {
  private static final long FIRST = Integer.MIN_VALUE;

  /** Every node keeps a shard's ranges with its change, and the commit carries them all. */
  private static final int MOST_DISCARDED_RANGES = 1000;

  private final Writes writes;
  private final long write;
  private final Duration maxWait;
  private final Stager stager;
  private final FormerDefaults formerDefaults;
  private final NavigableMap<Long, Patch> patches = new TreeMap<>();
  private final NavigableMap<Long, PatchStream> patchStreams = new TreeMap<>();

  /** For each shard, the streams that were rolled back after they had sent chunks to it. */
  private final Map<CopyId, List<StreamRange>> discarded = new TreeMap<>();

  private final NavigableMap<Long, Filled> filled = new TreeMap<>();
  private long stream = FIRST;

  OwnStreams(Writes writes, long write, Duration maxWait) {
    this.writes = writes;
    this.write = write;
    this.maxWait = maxWait;
    stager = writes.stager(write, stream, 0, true, maxWait);
    formerDefaults = new FormerDefaults(write);
  }

  FormerDefaults formerDefaults() {
    return formerDefaults;
  }

  /** The stream that changes now belong to. */
  long current() {
    return filled.containsKey(stream) ? next() : stream;
  }

  /** The same for changes that have been made whole; null if there is no room to note that. */
  @Nullable Long currentFor(Filled how) {
    if (!how.equals(filled.get(stream))) {
      if (filled.size() == Patch.MOST_IN_A_WRITE) {
        return null;
      }
      filled.put(next(), how);
      stager.keepApart(stream);
    }
    return stream;
  }

  /** Notes it of the latest {@link #patch}, and returns whether there was room. */
  boolean notePatch(Filled how) {
    return filled.size() < Patch.MOST_IN_A_WRITE && filled.put(patches.lastKey(), how) == null;
  }

  Map<Long, Filled> filled() {
    return new TreeMap<>(filled);
  }

  /** No part can come any more, so the changes that are still here may share their chunks. */
  void stayUnshared() {
    stager.dropCuts();
    filled.clear();
  }

  void add(StreamBatch batch) {
    stager.add(batch);
  }

  /** A stream after all that has been added, and before all that will be. */
  PatchStream patch(Patch patch) {
    if (patches.size() == Patch.MOST_IN_A_WRITE) {
      throw Patch.tooMany();
    }
    stager.flush();
    if (!patchStreams.isEmpty()) {
      PatchStream previous = patchStreams.lastEntry().getValue();
      var _ = previous.drain();
      previous.close();
    }
    long id = next();
    PatchStream patching = new PatchStream(writes, write, id, patch.table(), false, maxWait);
    patches.put(id, patch);
    patchStreams.put(id, patching);
    var _ = next();
    return patching;
  }

  Map<Long, Patch> patches() {
    return Collections.unmodifiableMap(patches);
  }

  /** Begins a stream from which on changes can be discarded, and returns it. */
  long addSavepoint() {
    stager.addSavepoint(next());
    return stream;
  }

  void removeSavepointsFrom(long first) {
    stager.removeSavepointsFrom(first);
  }

  /** Forgets the changes since a savepoint, which stays. Throws if earlier ones have been lost. */
  void discardFrom(long first) {
    Set<CopyId> touched = stager.discardFrom(first);
    Map<Long, PatchStream> later = patchStreams.tailMap(first);
    later.values().forEach(it -> touched.addAll(it.discard()));
    later.clear();
    patches.tailMap(first).clear();
    filled.tailMap(first).clear();
    for (CopyId shard : touched) {
      List<StreamRange> ranges = discarded.computeIfAbsent(shard, _ -> new ArrayList<>());
      ranges.removeIf(range -> range.first() >= first);
      if (ranges.size() == MOST_DISCARDED_RANGES) {
        throw SqlState.LIMIT_EXCEEDED.error(
            "a write may roll back to at most %d savepoints after which rows had reached the nodes"
                .formatted(MOST_DISCARDED_RANGES));
      }
      ranges.add(new StreamRange(first, stream));
    }
    var _ = next();
  }

  private long next() {
    if (stream == -1) {
      throw SqlState.LIMIT_EXCEEDED.error("a write has set too many savepoints; commit it");
    }
    return ++stream;
  }

  /** As {@link Stager#drain}, for all the streams. A shard may have only discarded ones. */
  List<Staged> drain() {
    List<Staged> parts = new ArrayList<>();
    patchStreams.values().forEach(it -> parts.addAll(it.drain()));
    discarded.forEach(
        (id, ranges) -> parts.add(new Staged(id.table(), id.shard(), Manifest.discarding(ranges))));
    return Write.sum(stager.drain(), parts);
  }

  /** Drains the streams, and begins one for what follows. */
  StagedChanges.Streams soFar() {
    return new StagedChanges.Streams(
        drain(), Map.copyOf(patches), next(), Set.of(), formerDefaults);
  }

  void close() {
    stager.close();
    patchStreams.values().forEach(PatchStream::close);
  }
}
