package io.isochron.host.stage;

import io.isochron.catalog.Catalog;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.StageCalls;
import io.isochron.nodeapi.StagedChunk;
import io.isochron.rpc.Network;
import java.util.concurrent.CompletableFuture;

/** Answers {@link StageCalls#STAGE_AND_SEAL}, in no queue that a large write uses. */
public final class SmallStages {
  /** Roughly what the heap spends on a waiting chunk, beyond its rows. */
  private static final long CHUNK_BYTES = 256;

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Stages stages;
  private final StageFetcher fetcher;
  private final Hold waiting;

  public SmallStages(
      Catalog catalog,
      Scheduler scheduler,
      Stages stages,
      StageFetcher fetcher,
      MemoryBudget memory) {
    waiting = memory.open().hold("small writes on their way to the disk");
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.stages = stages;
    this.fetcher = fetcher;
  }

  public void serve(Network network) {
    network.serve(StageCalls.STAGE_AND_SEAL, this::enqueue);
  }

  private CompletableFuture<StageCalls.Sealed> enqueue(StageCalls.Chunks request) {
    long bytes = request.chunks().stream().mapToLong(it -> it.packed().length + CHUNK_BYTES).sum();
    if (!waiting.tryAdd(bytes, Need.PASSING)) {
      throw SqlState.UNAVAILABLE.error("its disk is not keeping up");
    }
    return scheduler.spawn(() -> stageAndSeal(request)).whenComplete((_, _) -> waiting.add(-bytes));
  }

  private StageCalls.Sealed stageAndSeal(StageCalls.Chunks request) {
    stages.admit();
    Stage stage = stages.obtain(request.write());
    stage.store(request.chunks(), fetcher::isOwn);
    stage.seal();
    return new StageCalls.Sealed(
        catalog.boot(), request.chunks().stream().map(StagedChunk::shard).toList());
  }
}
