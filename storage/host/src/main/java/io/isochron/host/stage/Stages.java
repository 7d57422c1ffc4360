package io.isochron.host.stage;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Change;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.host.follow.Deletions;
import io.isochron.nodeapi.StagedChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Every stage on this node. One goes only when the catalog says so, never on a timeout. */
public final class Stages {
  /**
   * The free disk to keep for each byte of stage whose checkpoint waits. Every node on the machine
   * has yet to write its own.
   */
  private static final int ROOM_A_STAGED_BYTE = 8;

  private static final Logger LOG = LoggerFactory.getLogger(Stages.class);
  private static final Pattern FILE_NAME = Pattern.compile("([0-9]{1,18})\\.[0-9]+\\.[0-9]+");

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Disk disk;
  private final Deletions deletions;
  private final StageLimits limits;
  private final BulkWrites bulkWrites;
  private final Hold cache;
  private final SharedLog shared;
  private final AtomicLong lastFile = new AtomicLong();
  private final ConcurrentNavigableMap<Long, Stage> stages = new ConcurrentSkipListMap<>();

  /** Those that only wait for {@link Deletions}. For the sweep alone. */
  private final List<Map.Entry<Long, Stage>> spent = new ArrayList<>();

  private volatile long committedBytes;
  private volatile long freeBytes;

  /** Reads back the stages on a disk. */
  public Stages(
      Catalog catalog,
      Scheduler scheduler,
      Disk disk,
      Deletions deletions,
      StageLimits limits,
      MemoryBudget memory) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.disk = disk;
    this.deletions = deletions;
    this.limits = limits;
    bulkWrites = new BulkWrites(scheduler, limits.budgetBytes() * 3 / 4);
    // What can be spared is half of a budget.
    cache = memory.part(2 * limits.cacheBytes()).open().hold("staged rows");
    shared = new SharedLog(catalog, scheduler, disk, limits.sharedBytes());
    List<CompletableFuture<Done>> recovering = new ArrayList<>();
    CatalogState state = catalog.state();
    for (String file : disk.list()) {
      if (SharedLog.owns(file)) {
        shared.recover(file, (write, chunk, location) -> recover(state, write, chunk, location));
        continue;
      }
      Matcher name = FILE_NAME.matcher(file);
      if (!name.matches()) {
        LOG.warn("{} is not a stage's file, and is left alone", disk.describe(file));
        continue;
      }
      long write = Long.parseLong(name.group(1));
      recovering.add(
          scheduler.compute(
              Scheduler.Pool.WRITE, Futures.asSupplier(() -> recover(state, write, file))));
    }
    recovering.forEach(Futures::join);
    // A commit that is yet to come cannot count on an earlier run's seal.
    stages.entrySet().stream()
        .filter(it -> hasCommitted(it.getKey()))
        .forEach(it -> it.getValue().assumeSealed());
    RetryingTask.repeat(scheduler, "deleting spent stages", Duration.ofMillis(200), this::sweep);
  }

  public boolean isCrowded() {
    return committedBytes > limits.budgetBytes();
  }

  /** Whether stages may be left to pile up for a while. */
  public boolean hasRoomToSpare() {
    return committedBytes < limits.budgetBytes() * 3 / 4
        && freeBytes > ROOM_A_STAGED_BYTE * committedBytes + limits.reserveBytes();
  }

  public BulkWrites bulkWrites() {
    return bulkWrites;
  }

  /** A change's chunks, newest first, if they are all here and all in memory. Does not block. */
  public @Nullable List<PackedBatch> inMemory(CopyId shard, Change change) {
    Stage stage = stages.get(change.write());
    return stage == null ? null : stage.shard(shard).inMemory(change.manifest());
  }

  /** The same if they are all here, where those on disk are read as they are come to. */
  public @Nullable Iterable<PackedBatch> readBack(CopyId shard, Change change) {
    Stage stage = stages.get(change.write());
    return stage == null ? null : stage.shard(shard).readBack(change.manifest());
  }

  long bulkBytes() {
    return limits.bulkBytes();
  }

  boolean hasCommitted(long write) {
    return catalog.state().stages().containsKey(write);
  }

  @Nullable Stage find(long write) {
    return stages.get(write);
  }

  /**
   * The stage of a write that is open, not yet released, or so new that this node has not heard.
   */
  Stage obtain(long write) {
    if (catalog.state().isSpent(write)) {
      throw SqlState.UNAVAILABLE.error("write " + write + " is over, and its stage is gone");
    }
    return stages.computeIfAbsent(write, this::newStage);
  }

  /** Refuses a new write's rows if this node is short of room. */
  void admit() {
    String why = refusal();
    if (why != null) {
      throw SqlState.DISK_FULL.error(why);
    }
  }

  /** Why this node takes no new stage, if it does not. */
  public @Nullable String refusal() {
    if (committedBytes > 2 * limits.budgetBytes()) {
      return "too many committed writes are waiting to be applied; see sys.shards";
    }
    return disk.freeBytes() <= limits.reserveBytes()
        ? "its disk is nearly full; free some space"
        : null;
  }

  private Stage newStage(long write) {
    Supplier<String> names =
        () -> write + "." + catalog.boot().index() + "." + lastFile.incrementAndGet();
    return new Stage(
        scheduler,
        new StageFiles(scheduler, disk, names, shared, write),
        cache,
        limits.bulkBytes());
  }

  private void recover(CatalogState state, long write, String file) {
    // Until the file is read, it may be of any table.
    List<Integer> tables = state.tableIds().values().stream().flatMap(List::stream).toList();
    if (deletions.isSpent(write, tables)) {
      disk.delete(file);
    } else {
      stages.computeIfAbsent(write, this::newStage).recover(file);
    }
  }

  private void recover(
      CatalogState state, long write, StagedChunk chunk, StageFiles.Location location) {
    if (!state.isSpent(write)) {
      stages
          .computeIfAbsent(write, this::newStage)
          .shard(chunk.shard())
          .add(chunk, location, false);
    }
  }

  private boolean deleteIfAllowed(long write, Stage stage) {
    boolean isAllowed = deletions.isSpent(write, stage.tables());
    if (isAllowed) {
      stage.delete();
    } else {
      stage.forgetShards();
    }
    return isAllowed;
  }

  private void sweep() {
    CatalogState state = catalog.state();
    long committed = 0;
    for (Map.Entry<Long, Stage> entry : stages.entrySet()) {
      if (state.isSpent(entry.getKey())) {
        stages.remove(entry.getKey());
        spent.add(Map.entry(entry.getKey(), entry.getValue()));
      } else if (state.stages().containsKey(entry.getKey())) {
        committed += entry.getValue().bytes();
      }
    }
    spent.removeIf(it -> deleteIfAllowed(it.getKey(), it.getValue()));
    committed += shared.sweep(state, deletions);
    committedBytes = committed;
    freeBytes = committed == 0 ? Long.MAX_VALUE : disk.freeBytes();
  }
}
