package io.isochron.host.stage;

import io.isochron.catalog.state.Staged;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.SharedStages;
import io.isochron.nodeapi.StageCalls;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Fills this node's {@link SharedStages}, for the tables that a gateway reads in place. That is
 * done while other nodes seal the write, so the commit does not wait for it. Thread-safe.
 */
public final class StageSharing {
  /** A filter takes about a 24th of what its stage does. */
  private static final int FILTERS_SHARE = 24;

  private static final int CHUNKS_SHARE = 3;

  private static final Duration STRAGGLER_GAP = Duration.ofMillis(200);

  private final Scheduler scheduler;
  private final Stages stages;
  private final long cacheBytes;
  private final Set<Integer> tables = ConcurrentHashMap.newKeySet();
  private volatile SharedStages.@Nullable Writer shared;

  public StageSharing(Scheduler scheduler, Stages stages, StageLimits limits) {
    this.scheduler = scheduler;
    this.stages = stages;
    cacheBytes = limits.cacheBytes();
  }

  /** From now on shares a table's large stages, and says where. */
  public synchronized SharedStages.Name share(int table) {
    SharedStages.Writer writer = shared;
    if (writer == null) {
      writer =
          SharedStages.Writer.create(cacheBytes / FILTERS_SHARE, cacheBytes / CHUNKS_SHARE)
              .orElseThrow(() -> SqlState.UNAVAILABLE.error("it cannot share memory"));
      shared = writer;
    }
    tables.add(table);
    return writer.name();
  }

  /** Does not block. */
  public void onSeal(StageCalls.Seal request) {
    SharedStages.Writer writer = shared;
    Stage stage = stages.find(request.write());
    if (writer == null || stage == null) {
      return;
    }
    List<Staged> wanted =
        request.shards().stream()
            .filter(it -> tables.contains(it.table()) && stage.takeSharingTurn(it))
            .toList();
    Futures.bestEffort(
        scheduler.spawn(Futures.asSupplier(() -> add(writer, request.write(), stage, wanted))),
        "sharing a stage");
  }

  /** The filters come first, since they serve the most reads. */
  private void add(SharedStages.Writer writer, long write, Stage stage, List<Staged> shards) {
    List<CompletableFuture<Runnable>> filtered =
        shards.stream()
            .map(it -> scheduler.spawn(() -> addFilter(writer, write, stage, it)))
            .toList();
    long room = cacheBytes / CHUNKS_SHARE;
    for (int i = 0; i < shards.size(); i++) {
      Runnable addChunks = Futures.join(filtered.get(i));
      room -= shards.get(i).manifest().bytes();
      if (room > 0) {
        scheduler.run(Scheduler.Pool.SYNC, addChunks);
      }
    }
  }

  private Runnable addFilter(SharedStages.Writer writer, long write, Stage stage, Staged staged) {
    CopyId id = new CopyId(staged.table(), staged.shard());
    stage.awaitStragglers(stage.shard(id), staged.manifest(), STRAGGLER_GAP);
    return scheduler.call(
        Scheduler.Pool.SYNC,
        () -> {
          List<PackedBatch> chunks = stage.shard(id).inMemory(staged.manifest());
          return chunks == null ? () -> {} : writer.addFilter(write, id, staged.manifest(), chunks);
        });
  }
}
