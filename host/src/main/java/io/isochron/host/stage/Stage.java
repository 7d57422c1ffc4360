package io.isochron.host.stage;

import io.isochron.catalog.state.Manifest;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Signal;
import io.isochron.engine.CopyId;
import io.isochron.protocol.Chunk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What this node has of one write. Thread-safe. */
final class Stage {
  private final Scheduler scheduler;
  private final StageFiles files;
  private final AtomicLong cacheRoom;
  private final Map<CopyId, ShardStage> shards = new ConcurrentSkipListMap<>();
  private final Signal arrived = new Signal();
  private volatile @Nullable Long lastArrival;
  private volatile boolean urgent;

  Stage(Scheduler scheduler, StageFiles files, AtomicLong cacheRoom) {
    this.scheduler = scheduler;
    this.files = files;
    this.cacheRoom = cacheRoom;
  }

  ShardStage shard(CopyId id) {
    return shards.computeIfAbsent(id, _ -> new ShardStage(files, cacheRoom));
  }

  long bytes() {
    return files.bytes();
  }

  /**
   * Stores the chunks that are new. Those of {@code ownShards} also stay in memory until applied.
   */
  void store(List<Chunk> chunks, Predicate<CopyId> ownShards) {
    List<Chunk> fresh =
        chunks.stream().filter(chunk -> !shard(chunk.shard()).has(chunk.place())).toList();
    List<StageFiles.Location> locations = files.append(fresh);
    for (int i = 0; i < fresh.size(); i++) {
      Chunk chunk = fresh.get(i);
      shard(chunk.shard()).add(chunk, locations.get(i), ownShards.test(chunk.shard()));
    }
    if (files.isDeleted()) {
      forgetShards();
    }
  }

  /** Keeps the disk nearly up to date from now on, since the commit is likely to wait for it. */
  void syncAhead() {
    urgent = true;
    files.syncAhead();
  }

  /** Whether sealing it now would hold up the nodes that have synced ahead. */
  boolean wouldCrowdTheDisk() {
    return !urgent && files.isFarBehind();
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

  /** Makes durable every chunk that was stored before the call. */
  void seal() {
    files.seal();
  }

  void recover(String file) {
    files.recover(file, (chunk, location) -> shard(chunk.shard()).add(chunk, location, false));
  }

  void delete() {
    files.delete();
    forgetShards();
  }

  private void forgetShards() {
    shards.values().forEach(ShardStage::clear);
  }
}
