package io.isochron.host.stage;

import io.isochron.catalog.state.Manifest;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.protocol.Chunk;
import io.isochron.protocol.StageCalls;
import io.isochron.protocol.StageCalls.Fate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The chunks that this node has of one write to one shard. Thread-safe. */
public final class ShardStage {
  private static final Logger LOG = LoggerFactory.getLogger(ShardStage.class);

  /** A chunk that is here, and perhaps in memory too. */
  static final class Entry {
    final Chunk.Place place;
    private final Manifest manifest;
    private final StageFiles.Location location;
    private volatile @Nullable Chunk cached;

    private Entry(Chunk chunk, StageFiles.Location location) {
      place = chunk.place();
      manifest = chunk.manifest();
      this.location = location;
    }
  }

  /** Held while fetching, so that each missing chunk is asked for once. */
  final ReentrantLock fetching = new ReentrantLock();

  private final StageFiles files;
  private final AtomicLong cacheRoom;

  // Guarded by this.
  private final NavigableMap<Chunk.Place, Entry> entries = new TreeMap<>();
  private Manifest sum = Manifest.EMPTY;
  private @Nullable List<PackedBatch> newestFirst;

  ShardStage(StageFiles files, AtomicLong cacheRoom) {
    this.files = files;
    this.cacheRoom = cacheRoom;
  }

  /** Lets go of the chunks in memory, once the engine has their rows. */
  public synchronized void uncache() {
    entries.values().forEach(this::uncache);
    newestFirst = null;
  }

  synchronized boolean has(Chunk.Place place) {
    return entries.containsKey(place);
  }

  /** Whether the chunks here are exactly those that a manifest sums up. */
  synchronized boolean matches(Manifest manifest) {
    return sum.equals(manifest);
  }

  /** In the order in which they take effect. */
  synchronized List<Entry> entries() {
    return List.copyOf(entries.values());
  }

  /** As {@link #entries()}, but only if they are whole. */
  synchronized List<Entry> entries(Manifest manifest) {
    if (!matches(manifest)) {
      throw SqlState.UNAVAILABLE.error("the stage has lost some of its chunks");
    }
    return entries();
  }

  void add(Chunk chunk, StageFiles.Location location, boolean cache) {
    Entry entry = new Entry(chunk, location);
    long bytes = entry.manifest.bytes();
    synchronized (this) {
      if (entries.putIfAbsent(entry.place, entry) == null) {
        sum = sum.plus(entry.manifest);
        newestFirst = null;
        if (cache && cacheRoom.getAndUpdate(room -> room < bytes ? room : room - bytes) >= bytes) {
          entry.cached = chunk;
        }
      }
    }
  }

  synchronized @Nullable List<PackedBatch> inMemory(Manifest manifest) {
    if (!matches(manifest)) {
      return null;
    }
    if (newestFirst == null) {
      List<PackedBatch> batches = new ArrayList<>();
      for (Entry entry : entries.descendingMap().values()) {
        Chunk chunk = entry.cached;
        if (chunk == null) {
          return null;
        }
        batches.add(PackedBatch.wrap(new ByteSource(chunk.packed())));
      }
      newestFirst = batches;
    }
    return newestFirst;
  }

  /** A chunk's bytes. One that is damaged is forgotten, so that it will be fetched again. */
  Chunk read(Entry entry) {
    Chunk chunk = entry.cached;
    try {
      return chunk != null ? chunk : files.read(entry.location);
    } catch (IsochronException e) {
      LOG.warn("dropping a staged chunk: {}", e.getMessage());
      forget(entry);
      throw SqlState.UNAVAILABLE.error("a staged chunk is unreadable: " + e.getMessage(), e);
    }
  }

  /** What each chunk here does to some keys. */
  List<StageCalls.Finding> peek(List<byte[]> keys) {
    List<StageCalls.Finding> findings = new ArrayList<>();
    for (Entry entry : entries()) {
      PackedBatch chunk = PackedBatch.wrap(new ByteSource(read(entry).packed()));
      Map<Integer, Fate> fates = new TreeMap<>();
      for (int key = 0; key < keys.size(); key++) {
        int row = chunk.find(keys.get(key));
        if (row >= 0) {
          boolean deleted = chunk.row(row).longs(ColumnIds.OP).get(0) == ColumnIds.DELETE;
          fates.put(key, deleted ? Fate.DELETED : Fate.UPSERTED);
        }
      }
      findings.add(new StageCalls.Finding(entry.place, entry.manifest, fates));
    }
    return findings;
  }

  synchronized void clear() {
    uncache();
    entries.clear();
    sum = Manifest.EMPTY;
  }

  private synchronized void forget(Entry entry) {
    if (entries.remove(entry.place, entry)) {
      uncache(entry);
      sum = entries.values().stream().map(it -> it.manifest).reduce(Manifest.EMPTY, Manifest::plus);
      newestFirst = null;
    }
  }

  private void uncache(Entry entry) {
    if (entry.cached != null) {
      entry.cached = null;
      cacheRoom.addAndGet(entry.manifest.bytes());
    }
  }
}
