package io.isochron.host.stage;

import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Staged;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Signal;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.StagedChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What this node has of one write. Thread-safe. */
final class Stage {
  private final Scheduler scheduler;
  private final StageFiles files;
  private final Hold memory;
  private final long bulkBytes;

  /** Of the chunks that it has had in memory alone, whether or not they are still there. */
  private final AtomicLong unwrittenBytes = new AtomicLong();

  private final Map<CopyId, ShardStage> shards = new ConcurrentSkipListMap<>();
  private final AtomicBoolean gaveHeadStart = new AtomicBoolean();
  private final Set<Staged> filtered = ConcurrentHashMap.newKeySet();
  private final Signal arrived = new Signal();
  private volatile @Nullable Long lastArrival;

  Stage(Scheduler scheduler, StageFiles files, Hold memory, long bulkBytes) {
    this.bulkBytes = bulkBytes;
    this.scheduler = scheduler;
    this.files = files;
    this.memory = memory;
  }

  ShardStage shard(CopyId id) {
    ShardStage known = shards.get(id);
    return known != null
        ? known
        : shards.computeIfAbsent(id, _ -> new ShardStage(files, memory, bulkBytes));
  }

  /** What it takes on the disks of its sealers, which keep it for as long as this node needs it. */
  long bytes() {
    return files.bytes() + unwrittenBytes.get();
  }

  /**
   * Runs what stores some chunks, if all the new ones are allowed. No shard is sealed without them
   * meanwhile, since a restart would find them in its files.
   */
  void admit(
      List<StagedChunk> chunks,
      BiPredicate<ShardStage, StagedChunk.Place> allowed,
      Runnable storing) {
    List<StagedChunk> expected = new ArrayList<>();
    try {
      for (StagedChunk chunk : chunks) {
        if (!shard(chunk.shard()).expect(chunk, allowed)) {
          throw SqlState.UNAVAILABLE.error(
              "the write's stage is sealed, or is taking another gateway's rows");
        }
        expected.add(chunk);
      }
      storing.run();
    } finally {
      expected.forEach(chunk -> shard(chunk.shard()).stopExpecting(chunk.place()));
    }
  }

  /**
   * Stores the chunks that are new. Those of {@code ownShards} also stay in memory until applied.
   */
  void store(List<StagedChunk> chunks, Predicate<CopyId> ownShards) {
    List<StagedChunk> fresh =
        chunks.stream().filter(chunk -> !shard(chunk.shard()).has(chunk.place())).toList();
    List<StageFiles.Location> locations = files.append(fresh);
    for (int i = 0; i < fresh.size(); i++) {
      StagedChunk chunk = fresh.get(i);
      shard(chunk.shard()).add(chunk, locations.get(i), ownShards.test(chunk.shard()));
    }
    if (files.isDeleted()) {
      forgetShards();
    }
  }

  /** Keeps a chunk in memory alone, until it is applied or sealed. False if there is no room. */
  boolean hold(StagedChunk chunk) {
    ShardStage shard = shard(chunk.shard());
    boolean isNew = !shard.has(chunk.place());
    if (!shard.hold(chunk)) {
      return false;
    }
    unwrittenBytes.addAndGet(isNew ? chunk.packed().length : 0);
    return true;
  }

  /** Keeps the disk nearly up to date, since the commit is likely to wait for it. */
  void syncAhead() {
    files.syncAhead();
  }

  /** True the first time: other nodes get one head start in sealing it. */
  boolean takeHeadStart() {
    return !gaveHeadStart.getAndSet(true);
  }

  /** True the first time that a shard is to be sealed with this manifest. */
  boolean takeFilterTurn(Staged staged) {
    return filtered.add(staged);
  }

  /** Notes that a gateway is still sending. */
  void noteArrival() {
    lastArrival = scheduler.nanoTime();
    arrived.raise();
  }

  /** Waits for a shard to become whole, until no gateway has sent anything for a while. */
  void awaitStragglers(ShardStage shard, Manifest manifest, Duration quiet) {
    for (Long last = lastArrival; last != null && !shard.matches(manifest); last = lastArrival) {
      Deadline silence = new Deadline(scheduler, last + quiet.toNanos());
      if (silence.hasPassed()) {
        return;
      }
      arrived.await(() -> shard.matches(manifest), silence);
    }
  }

  /** Makes durable every chunk that these shards had before the call, which must be pinned. */
  void seal(List<ShardStage> pinned) {
    for (ShardStage shard : pinned) {
      if (!shard.isWritten()) {
        unwrittenBytes.addAndGet(-scheduler.call(Scheduler.Pool.SYNC, shard::writeOut));
      }
    }
    seal();
  }

  /** Makes durable every chunk that {@link #store} has written before the call. */
  void seal() {
    files.seal();
  }

  void recover(String file) {
    files.recover(file, (chunk, location) -> shard(chunk.shard()).add(chunk, location, false));
  }

  void assumeSealed() {
    shards.values().forEach(ShardStage::assumeSealed);
  }

  void delete() {
    files.delete();
    forgetShards();
  }

  Set<Integer> tables() {
    return shards.keySet().stream().map(CopyId::table).collect(Collectors.toSet());
  }

  /** Frees the memory of its chunks, and leaves its files. */
  void forgetShards() {
    shards.values().forEach(ShardStage::clear);
  }
}
