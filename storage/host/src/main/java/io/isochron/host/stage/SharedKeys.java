package io.isochron.host.stage;

import io.isochron.catalog.state.Staged;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryFile;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.StageCalls;
import io.isochron.nodeapi.StageFilters;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Fills this node's {@link StageFilters}, for the tables that a gateway reads in place. That is
 * done while other nodes seal the write, so the commit does not wait for it. Thread-safe.
 */
public final class SharedKeys {
  /** A filter takes about a 24th of what its stage does. */
  private static final int CACHE_SHARE = 24;

  private static final Duration STRAGGLER_GAP = Duration.ofMillis(200);

  private final Scheduler scheduler;
  private final Stages stages;
  private final long bytes;
  private final Set<Integer> tables = ConcurrentHashMap.newKeySet();
  private volatile StageFilters.@Nullable Writer filters;

  public SharedKeys(Scheduler scheduler, Stages stages, StageLimits limits) {
    this.scheduler = scheduler;
    this.stages = stages;
    bytes = limits.cacheBytes() / CACHE_SHARE;
  }

  /** From now on shares the keys of a table's large stages, and says where. */
  public synchronized MemoryFile.Name share(int table) {
    StageFilters.Writer writer = filters;
    if (writer == null) {
      writer =
          StageFilters.Writer.create(bytes)
              .orElseThrow(() -> SqlState.UNAVAILABLE.error("it cannot share memory"));
      filters = writer;
    }
    tables.add(table);
    return writer.name();
  }

  /** Does not block. */
  public void onSeal(StageCalls.Seal request) {
    StageFilters.Writer writer = filters;
    Stage stage = stages.find(request.write());
    if (writer == null || stage == null) {
      return;
    }
    for (Staged staged : request.shards()) {
      if (tables.contains(staged.table()) && stage.takeFilterTurn(staged)) {
        Futures.bestEffort(
            scheduler.spawn(Futures.asSupplier(() -> add(writer, request.write(), stage, staged))),
            "sharing a stage's keys");
      }
    }
  }

  private void add(StageFilters.Writer writer, long write, Stage stage, Staged staged) {
    CopyId id = new CopyId(staged.table(), staged.shard());
    stage.awaitStragglers(stage.shard(id), staged.manifest(), STRAGGLER_GAP);
    scheduler.run(
        Scheduler.Pool.SYNC,
        () -> {
          List<PackedBatch> chunks = stage.shard(id).inMemory(staged.manifest());
          if (chunks != null) {
            writer.add(write, id, staged.manifest(), chunks);
          }
        });
  }
}
