package io.isochron.host.stage;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Manifest;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import io.isochron.nodeapi.DerivedStreams;
import io.isochron.nodeapi.StagedChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The chunks that this node has of one write to one shard. Thread-safe. */
public final class ShardStage {
  private static final Logger LOG = LoggerFactory.getLogger(ShardStage.class);

  /** A chunk that is here: in a file, in memory, or both. */
  static final class Entry {
    final StagedChunk.Place place;
    final Manifest manifest;
    private volatile StageFiles.@Nullable Location location;
    private volatile @Nullable StagedChunk cached;

    private Entry(StagedChunk chunk, StageFiles.@Nullable Location location) {
      place = chunk.place();
      manifest = chunk.manifest();
      this.location = location;
    }
  }

  private record Whole(Manifest sum, List<PackedBatch> newestFirst) {}

  /** A chunk that so many requests are storing at once. */
  private record Arriving(StagedChunk chunk, int requests) {}

  /** Held while fetching, so that each missing chunk is asked for once. */
  final ReentrantLock fetching = new ReentrantLock();

  private final StageFiles files;
  private final Hold memory;
  private final long bulkBytes;
  private final ReentrantLock writing = new ReentrantLock();

  // Changed only under this object's lock.
  private final NavigableMap<StagedChunk.Place, Entry> entries = new ConcurrentSkipListMap<>();
  private Manifest sum = Manifest.EMPTY;
  private final Map<StagedChunk.Place, Arriving> arriving = new HashMap<>();

  /**
   * Has the streams that manifests have discarded, and none of their chunks is among the entries. A
   * node that restarts finds those chunks in its files, and learns this again from the manifest.
   */
  private Manifest discards = Manifest.EMPTY;

  /**
   * Filled by the first lookup. Any change replaces it, so a lookup that raced it keeps nothing.
   */
  private volatile AtomicReference<@Nullable Whole> whole = new AtomicReference<>();

  private boolean pinned;
  private boolean sealed;

  /** The derived stream that it was sealed with, until a later owner discards that. */
  private @Nullable Long sealedDerived;

  private boolean applied;

  ShardStage(StageFiles files, Hold memory, long bulkBytes) {
    this.bulkBytes = bulkBytes;
    this.files = files;
    this.memory = memory;
  }

  /**
   * Lets go of the chunks in memory, once the engine has their rows. Those of a large change that
   * were never written are forgotten, unless they are about to be.
   */
  public synchronized void uncache() {
    applied = true;
    boolean keepsUnwritten = pinned || sum.bytes() < bulkBytes;
    for (Entry entry : entries()) {
      if (entry.location != null) {
        uncache(entry);
      } else if (!keepsUnwritten) {
        entries.remove(entry.place);
        uncache(entry);
      }
    }
    recount();
  }

  /** Whether lookups have no need of any chunk that is missing. */
  synchronized boolean servesLookups(Manifest manifest) {
    return applied || matches(manifest);
  }

  /** From now on it forgets no chunk for being only in memory. */
  synchronized void pin() {
    pinned = true;
  }

  /** Seals it if it is whole, and no chunk beyond the manifest is about to join it. */
  synchronized boolean sealIfWhole(Manifest manifest) {
    boolean isWhole = matches(manifest) && arriving.keySet().stream().allMatch(this::ignores);
    sealed |= isWhole;
    if (isWhole && !entries.isEmpty() && DerivedStreams.isDerived(entries.lastKey().stream())) {
      sealedDerived = entries.lastKey().stream();
    }
    return isWhole;
  }

  /** It has been read back after its write's commit, which may rest on an earlier run's seal. */
  synchronized void assumeSealed() {
    sealed = true;
  }

  /** Whether a commit may rest on it as it is, so that only a former gateway would change it. */
  synchronized boolean isFinal(boolean hasCommitted) {
    return sealedDerived != null || sealed && hasCommitted;
  }

  /**
   * Whether a gateway may add a chunk. A seal ends its owner's rows, but until the commit a later
   * owner may derive its own.
   */
  synchronized boolean takes(StagedChunk.Place place, boolean hasCommitted) {
    return !sealed
        || !hasCommitted
            && DerivedStreams.isDerived(place.stream())
            && (sealedDerived == null
                || DerivedStreams.epochOf(place.stream()) > DerivedStreams.epochOf(sealedDerived));
  }

  /**
   * Holds off any seal that leaves a chunk out, until {@link #stopExpecting}. False if the chunk is
   * new and not allowed, or if another is arriving in its place: a restart might read back either.
   */
  synchronized boolean expect(
      StagedChunk chunk, BiPredicate<ShardStage, StagedChunk.Place> allowed) {
    Arriving other = arriving.get(chunk.place());
    boolean hasRival = other != null && !Arrays.equals(other.chunk.packed(), chunk.packed());
    if (!ignores(chunk.place()) && (hasRival || !allowed.test(this, chunk.place()))) {
      return false;
    }
    arriving.put(chunk.place(), new Arriving(chunk, other == null ? 1 : other.requests + 1));
    return true;
  }

  synchronized void stopExpecting(StagedChunk.Place place) {
    arriving.computeIfPresent(
        place, (_, it) -> it.requests == 1 ? null : new Arriving(it.chunk, it.requests - 1));
  }

  /** Whether a chunk in this place would change nothing. */
  private boolean ignores(StagedChunk.Place place) {
    return entries.containsKey(place) || discards.discards(place.stream());
  }

  /** Appends to the stage's files the chunks that are only in memory, and returns their bytes. */
  long writeOut() {
    writing.lock();
    try {
      List<Entry> unwritten = new ArrayList<>();
      List<StagedChunk> chunks = new ArrayList<>();
      synchronized (this) {
        entries.values().stream().filter(it -> it.location == null).forEach(unwritten::add);
        unwritten.forEach(entry -> chunks.add(requireNonNull(entry.cached)));
      }
      List<StageFiles.Location> locations = chunks.isEmpty() ? List.of() : files.append(chunks);
      synchronized (this) {
        for (int i = 0; i < locations.size(); i++) {
          unwritten.get(i).location = locations.get(i);
        }
        if (applied) {
          unwritten.forEach(this::uncache);
          whole = new AtomicReference<>();
        }
      }
      return chunks.stream().mapToLong(chunk -> chunk.packed().length).sum();
    } finally {
      writing.unlock();
    }
  }

  synchronized boolean isWritten() {
    return entries.values().stream().allMatch(entry -> entry.location != null);
  }

  synchronized boolean has(StagedChunk.Place place) {
    return entries.containsKey(place);
  }

  /** Whether the chunks here are exactly those that a manifest sums up, or discards. */
  synchronized boolean matches(Manifest manifest) {
    dropDiscarded(manifest);
    return sum.hasSumOf(manifest);
  }

  /**
   * As {@link #matches}, for the manifest of a commit. If that has no derived rows, those here are
   * a former owner's, which a gateway of format 4 or less may not have discarded. They are
   * forgotten.
   */
  synchronized boolean matchesCommitted(Manifest manifest) {
    if (matches(manifest)) {
      return true;
    }
    Map<StagedChunk.Place, Entry> derived =
        entries.tailMap(new StagedChunk.Place(DerivedStreams.FIRST, 0));
    Manifest surplus =
        derived.values().stream().map(it -> it.manifest).reduce(Manifest.EMPTY, Manifest::plus);
    if (!manifest.plus(surplus).hasSumOf(sum)) {
      return false;
    }
    derived.values().forEach(this::uncache);
    derived.clear();
    recount();
    return true;
  }

  /** Makes way for a commit's chunks if none is missing, since one of these is then wrong. */
  synchronized void clearIfWrong(Manifest committed) {
    if (!matchesCommitted(committed) && entries.size() >= committed.chunks()) {
      clear();
    }
  }

  /** Forgets the chunks that a manifest discards, and ignores those that are still on their way. */
  synchronized void dropDiscarded(Manifest manifest) {
    if (manifest.discarded().isEmpty() || manifest.discarded().equals(discards.discarded())) {
      return;
    }
    discards = discards.plus(Manifest.discarding(manifest.discarded()));
    for (Entry entry : entries()) {
      if (discards.discards(entry.place.stream())) {
        entries.remove(entry.place);
        uncache(entry);
      }
    }
    if (sealedDerived != null && discards.discards(sealedDerived)) {
      sealedDerived = null;
    }
    recount();
  }

  /** No chunks, and the streams whose chunks it ignores. */
  synchronized Manifest discards() {
    return discards;
  }

  /** In the order in which they take effect. */
  synchronized List<Entry> entries() {
    return List.copyOf(entries.values());
  }

  /** Those of its {@link #entries()} that take effect, but only if all are whole. */
  synchronized List<Entry> entries(Manifest manifest) {
    if (!matches(manifest)) {
      throw SqlState.UNAVAILABLE.error("the stage has lost some of its chunks");
    }
    return DerivedStreams.inEffect(entries(), it -> it.place);
  }

  void add(StagedChunk chunk, StageFiles.Location location, boolean cache) {
    Entry entry = new Entry(chunk, location);
    long bytes = entry.manifest.bytes();
    synchronized (this) {
      if (!discards.discards(entry.place.stream())
          && entries.putIfAbsent(entry.place, entry) == null) {
        sum = sum.plus(entry.manifest);
        whole = new AtomicReference<>();
        if (cache && memory.tryAdd(bytes, Need.SPARE)) {
          entry.cached = chunk;
        }
      }
    }
  }

  /** Keeps a chunk in memory alone. False if there is no room for it there. */
  boolean hold(StagedChunk chunk) {
    Entry entry = new Entry(chunk, null);
    synchronized (this) {
      if (ignores(entry.place)) {
        return true;
      }
      if (pinned || applied || !memory.tryAdd(entry.manifest.bytes(), Need.SPARE)) {
        return false;
      }
      entry.cached = chunk;
      entries.put(entry.place, entry);
      sum = sum.plus(entry.manifest);
      whole = new AtomicReference<>();
      return true;
    }
  }

  /** Takes no lock, since a bulk thread may lose its core while it holds it. */
  @Nullable List<PackedBatch> inMemory(Manifest manifest) {
    AtomicReference<@Nullable Whole> kept = whole;
    Whole seen = kept.get();
    if (seen != null && seen.sum.hasSumOf(manifest)) {
      return seen.newestFirst;
    }
    List<StagedChunk> chunks = new ArrayList<>();
    Manifest found = Manifest.EMPTY;
    for (Entry entry : entries.values()) {
      if (manifest.discards(entry.place.stream())) {
        continue;
      }
      StagedChunk chunk = entry.cached;
      if (chunk == null) {
        return null;
      }
      chunks.add(chunk);
      found = found.plus(entry.manifest);
    }
    if (!found.hasSumOf(manifest)) {
      return null;
    }
    List<PackedBatch> batches = new ArrayList<>();
    for (StagedChunk chunk : DerivedStreams.inEffect(chunks, StagedChunk::place).reversed()) {
      batches.add(PackedBatch.wrap(new ByteSource(chunk.packed())));
    }
    kept.set(new Whole(found, batches));
    return batches;
  }

  /**
   * The chunks, newest first, or null unless they are whole. Each is read as it is come to, and is
   * kept for the next lookup if there is memory to spare.
   */
  synchronized @Nullable Iterable<PackedBatch> readBack(Manifest manifest) {
    if (!matches(manifest)) {
      return null;
    }
    List<Entry> newestFirst = entries(manifest).reversed();
    return () -> newestFirst.stream().map(this::readAndKeep).iterator();
  }

  private PackedBatch readAndKeep(Entry entry) {
    StagedChunk chunk = read(entry);
    synchronized (this) {
      if (!applied
          && entry.cached == null
          && entry.equals(entries.get(entry.place))
          && memory.tryAdd(entry.manifest.bytes(), Need.SPARE)) {
        entry.cached = chunk;
      }
    }
    return PackedBatch.wrap(new ByteSource(chunk.packed()));
  }

  /** A chunk's bytes. One that is damaged is forgotten, so that it will be fetched again. */
  StagedChunk read(Entry entry) {
    StagedChunk chunk = entry.cached;
    if (chunk != null) {
      return chunk;
    }
    StageFiles.Location location = entry.location;
    if (location == null) {
      throw SqlState.UNAVAILABLE.error("a staged chunk has just been applied, and is gone");
    }
    try {
      return files.read(location);
    } catch (IsochronException e) {
      LOG.warn("dropping a staged chunk: {}", e.getMessage());
      forget(entry);
      throw SqlState.UNAVAILABLE.error("a staged chunk is unreadable: " + e.getMessage(), e);
    }
  }

  synchronized void clear() {
    entries.values().forEach(this::uncache);
    entries.clear();
    recount();
  }

  private synchronized void forget(Entry entry) {
    if (entries.remove(entry.place, entry)) {
      uncache(entry);
      recount();
    }
  }

  private void recount() {
    sum = entries.values().stream().map(it -> it.manifest).reduce(Manifest.EMPTY, Manifest::plus);
    whole = new AtomicReference<>();
  }

  private void uncache(Entry entry) {
    if (entry.cached != null) {
      entry.cached = null;
      memory.add(-entry.manifest.bytes());
    }
  }
}
