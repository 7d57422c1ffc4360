package io.isochron.host.stage;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Staged;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.protocol.Chunk;
import io.isochron.protocol.Peers;
import io.isochron.protocol.StageCalls;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/** Answers {@link StageCalls}. */
public final class StageServer {
  /** A message of this size is part of a large write. */
  private static final long BULK_BYTES = 256 << 10;

  /** How long the likely sealers of a large write have to commit it before the others sync. */
  private static final Duration HEAD_START = Duration.ofMillis(300);

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Stages stages;
  private final StageFetcher fetcher;
  private final long mostWaitingBytes;
  private final AtomicLong waitingBytes = new AtomicLong();

  public StageServer(
      Catalog catalog,
      Scheduler scheduler,
      Stages stages,
      StageFetcher fetcher,
      long mostWaitingBytes) {
    this.mostWaitingBytes = mostWaitingBytes;
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.stages = stages;
    this.fetcher = fetcher;
  }

  public void serve(Network network) {
    network.serve(StageCalls.STAGE, this::enqueue);
    network.serve(
        StageCalls.PEEK, request -> scheduler.compute(Scheduler.Pool.SYNC, () -> peek(request)));
    network.serve(StageCalls.SEAL, request -> scheduler.spawn(() -> seal(request)));
    network.serve(
        StageCalls.FETCH, request -> scheduler.compute(Scheduler.Pool.SYNC, () -> fetch(request)));
  }

  /** A gateway's own limit is not enough: after a timeout it sends more, and these still wait. */
  private CompletableFuture<Done> enqueue(StageCalls.Chunks request) {
    if (waitingBytes.get() > mostWaitingBytes) {
      throw SqlState.UNAVAILABLE.error("its disk is not keeping up");
    }
    long bytes = request.chunks().stream().mapToLong(chunk -> chunk.packed().length).sum();
    waitingBytes.addAndGet(bytes);
    if (bytes >= BULK_BYTES) {
      stages.noteBulk();
    }
    return scheduler
        .compute(Scheduler.Pool.SYNC, () -> stage(request))
        .whenComplete((_, _) -> waitingBytes.addAndGet(-bytes));
  }

  private Done stage(StageCalls.Chunks request) {
    stages.admit();
    Stage stage = stages.obtain(request.write());
    stage.store(request.chunks(), fetcher::isOwn);
    if (request.chunks().stream().anyMatch(chunk -> isLikelySealer(chunk.shard()))) {
      stage.syncAhead();
    }
    stage.noteArrival();
    return Done.DONE;
  }

  /** Whether fewer than two other machines come before this one among a shard's live holders. */
  private boolean isLikelySealer(CopyId shard) {
    Set<String> machines = new HashSet<>();
    for (Node holder : Peers.holders(catalog.state(), shard)) {
      if (holder.name().equals(catalog.boot().node())) {
        return machines.size() < 2;
      }
      if (holder.up()) {
        machines.add(holder.machine());
      }
    }
    return true; // It stands in.
  }

  /** A shard is confirmed only after it was seen whole and a later sync has ended. */
  private StageCalls.Sealed seal(StageCalls.Seal request) {
    Stage stage = stages.obtain(request.write());
    stage.noteArrival(); // The last chunks may be just behind, on another connection.
    if (stage.wouldCrowdTheDisk()) {
      catalog
          .changed()
          .await(
              () -> !catalog.state().writes().containsKey(request.write()),
              scheduler.deadline(HEAD_START));
    }
    Map<CopyId, CompletableFuture<Done>> sealing = new TreeMap<>();
    List<CopyId> whole = new ArrayList<>();
    for (Staged staged : request.shards()) {
      CopyId id = new CopyId(staged.table(), staged.shard());
      if (stage.shard(id).matches(staged.manifest())) {
        whole.add(id);
      } else if (!stage.shard(id).fetching.hasQueuedThreads()) {
        sealing.put(
            id,
            scheduler.spawn(
                Futures.asSupplier(
                    () -> {
                      fetcher.complete(stage, request.write(), id, staged.manifest(), List.of());
                      stage.seal();
                    })));
      }
    }
    if (!whole.isEmpty()) {
      CompletableFuture<Done> synced = scheduler.spawn(Futures.asSupplier(stage::seal));
      whole.forEach(id -> sealing.put(id, synced));
    }
    scheduler.awaitDone(
        CompletableFuture.allOf(sealing.values().toArray(CompletableFuture<?>[]::new)),
        StageCalls.SEAL_PATIENCE);
    sealing.values().removeIf(it -> it.state() != Future.State.SUCCESS);
    return new StageCalls.Sealed(catalog.boot(), List.copyOf(sealing.keySet()));
  }

  private StageCalls.Findings peek(StageCalls.Peek request) {
    Stage stage = stages.find(request.write());
    return new StageCalls.Findings(
        stage == null ? List.of() : stage.shard(request.shard()).peek(request.keys()));
  }

  private StageCalls.Chunks fetch(StageCalls.Fetch request) {
    List<Chunk> chunks = new ArrayList<>();
    Stage stage = stages.find(request.write());
    if (stage != null) {
      ShardStage shard = stage.shard(request.shard());
      long bytes = 0;
      for (ShardStage.Entry entry : shard.entries()) {
        if (bytes < StageCalls.MESSAGE_BYTES && !request.held().contains(entry.place)) {
          chunks.add(shard.read(entry));
          bytes += chunks.getLast().packed().length;
        }
      }
    }
    return new StageCalls.Chunks(request.write(), chunks);
  }
}
