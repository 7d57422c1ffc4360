package io.isochron.host.stage;

import io.isochron.catalog.state.Manifest;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.DerivedStreams;
import io.isochron.nodeapi.PatchCalls;
import io.isochron.rpc.Network;
import java.util.List;

/** Answers {@link PatchCalls#SETTLE}. */
public final class SettleServer {
  private static final long MOST_BYTES = 16 << 20;

  private final Scheduler scheduler;
  private final Stages stages;
  private final long memoryBytes;

  public SettleServer(Scheduler scheduler, Stages stages, StageLimits limits) {
    this.scheduler = scheduler.forRequests();
    this.stages = stages;
    memoryBytes = Math.min(MOST_BYTES, limits.mergeBytes() / 2);
  }

  public void serve(Network network) {
    network.serve(
        PatchCalls.SETTLE,
        request -> scheduler.compute(Scheduler.Pool.WRITE, () -> settle(request)));
  }

  private PatchCalls.Settled settle(PatchCalls.Settle request) {
    Stage stage = stages.find(request.write());
    if (stage == null) {
      throw SqlState.UNAVAILABLE.error("it has none of the write's stage");
    }
    ShardStage shard = stage.shard(request.shard());
    shard.dropDiscarded(request.staged());
    List<ShardStage.Entry> entries =
        shard.entries().stream()
            .filter(it -> !DerivedStreams.isDerived(it.place.stream()))
            .toList();
    if (!entries.stream()
        .map(it -> it.manifest)
        .reduce(Manifest.EMPTY, Manifest::plus)
        .hasSumOf(request.staged())) {
      throw SqlState.UNAVAILABLE.error("it lacks some of the write's stage");
    }
    List<RepeatedKeys.Chunk> chunks =
        DerivedStreams.inEffect(entries, it -> it.place).stream()
            .map(
                it ->
                    new RepeatedKeys.Chunk(
                        request.patches().get(it.place.stream()),
                        () -> PackedBatch.wrap(new ByteSource(shard.read(it).packed()))))
            .toList();
    return new RepeatedKeys(chunks, request, memoryBytes).settle();
  }
}
