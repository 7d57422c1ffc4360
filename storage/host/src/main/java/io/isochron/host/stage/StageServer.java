package io.isochron.host.stage;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.PartStreams;
import io.isochron.catalog.state.Staged;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import io.isochron.core.run.Milestones;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StageCalls;
import io.isochron.nodeapi.StagedChunk;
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
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Answers {@link StageCalls}. */
public final class StageServer {
  /**
   * How long the likely sealers of a large write have to commit it before the others write it...
   */
  private static final Duration HEAD_START = Duration.ofSeconds(1);

  /** ...beside the time that a slow disk needs for it, since all may share that disk... */
  private static final long SLOW_DISK_BYTES_A_MILLI = 100_000;

  /** ...which is cut short before the gateway would give up on an answer. */
  private static final long MOST_DISK_MILLIS = 2000;

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Stages stages;
  private final StageFetcher fetcher;
  private final Hold waiting;
  private volatile Consumer<StageCalls.Seal> onSeal = _ -> {};

  public StageServer(
      Catalog catalog,
      Scheduler scheduler,
      Stages stages,
      StageFetcher fetcher,
      MemoryBudget memory) {
    waiting = memory.open().hold("rows on their way to the stage");
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.stages = stages;
    this.fetcher = fetcher;
  }

  /** Tells a listener, which must not block, of each request to seal. */
  public StageServer telling(Consumer<StageCalls.Seal> listener) {
    onSeal = listener;
    return this;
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
  private CompletableFuture<StageCalls.Stored> enqueue(StageCalls.Chunks request) {
    long bytes = request.chunks().stream().mapToLong(chunk -> chunk.packed().length).sum();
    if (!waiting.tryAdd(bytes, Need.PASSING)) {
      throw SqlState.UNAVAILABLE.error("its disk is not keeping up");
    }
    CompletableFuture<Done> stored =
        scheduler
            .compute(Scheduler.Pool.SYNC, () -> stage(request))
            .whenComplete((_, _) -> waiting.add(-bytes));
    Duration pause = stages.bulkWrites().arrived(bytes);
    return stored.thenApply(_ -> new StageCalls.Stored((int) pause.toMillis()));
  }

  private Done stage(StageCalls.Chunks request) {
    stages.admit();
    Stage stage = stages.obtain(request.write());
    stage.admit(
        request.chunks(),
        (shard, place) ->
            shard.takes(place, stages.hasCommitted(request.write()))
                || isOpenStatement(request.write(), place.stream()),
        () -> store(stage, request.chunks()));
    stage.noteArrival();
    Milestones.note(Milestones.Step.RECEIVED, scheduler);
    return Done.DONE;
  }

  /**
   * A write that is resumed after its seal can go on with such streams. No commit passes them over:
   * it counts their chunks, discards them, or fails. Before version 5 a part is refused, since the
   * rows that a gateway of format 4 has derived may outlive its COMMIT, and would hide it.
   */
  private boolean isOpenStatement(long write, long stream) {
    OpenWrite open = catalog.state().writes().get(write);
    return open != null
        && open.streams().containsKey(stream)
        && (Format.written() >= 5 || !PartStreams.isPart(stream));
  }

  private void store(Stage stage, List<StagedChunk> chunks) {
    List<StagedChunk> toWrite = new ArrayList<>();
    boolean willSeal = false;
    for (StagedChunk chunk : chunks) {
      boolean isSealer = isLikelySealer(chunk.shard(), Set.of());
      willSeal |= isSealer;
      if (isSealer || !stage.hold(chunk)) {
        toWrite.add(chunk);
      }
    }
    stage.store(toWrite, fetcher::isOwn);
    if (willSeal) {
      stage.syncAhead();
    }
  }

  /** Whether this node is a shard's first live holder in one of its first two failure domains. */
  private boolean isLikelySealer(CopyId shard, Set<String> silent) {
    CatalogState state = catalog.state();
    FailureDomains domains = FailureDomains.of(state);
    Set<String> earlier = new HashSet<>();
    for (Node holder : Peers.holders(state, shard)) {
      if (holder.name().equals(catalog.boot().node())) {
        return earlier.size() < FailureDomains.NEEDED && !earlier.contains(domains.of(holder));
      }
      if (holder.up() && holder.durable() && !silent.contains(holder.name())) {
        earlier.add(domains.of(holder));
      }
    }
    return true; // It stands in.
  }

  /** A shard is confirmed only after it was seen whole and a later sync has ended. */
  private StageCalls.Sealed seal(StageCalls.Seal request) {
    Stage stage = stages.obtain(request.write());
    stage.noteArrival(); // The last chunks may be just behind, on another connection.
    onSeal.accept(request);
    Map<CopyId, CompletableFuture<Done>> sealing = new TreeMap<>();
    List<CopyId> whole = new ArrayList<>();
    for (Staged staged : worthSealing(request)) {
      CopyId id = shard(staged);
      stage.shard(id).pin();
      if (stage.shard(id).sealIfWhole(staged.manifest())) {
        whole.add(id);
      } else if (!stage.shard(id).isFinal(stages.hasCommitted(request.write()))
          && !stage.shard(id).fetching.hasQueuedThreads()) {
        sealing.put(
            id,
            scheduler.spawn(
                Futures.asSupplier(() -> fetcher.seal(request.write(), id, staged.manifest()))));
      }
    }
    if (!whole.isEmpty()) {
      List<ShardStage> shards = whole.stream().map(stage::shard).toList();
      CompletableFuture<Done> synced =
          scheduler.spawn(Futures.asSupplier(() -> stage.seal(shards)));
      whole.forEach(id -> sealing.put(id, synced));
    }
    scheduler.awaitDone(
        CompletableFuture.allOf(sealing.values().toArray(CompletableFuture<?>[]::new)),
        StageCalls.SEAL_PATIENCE);
    sealing.values().removeIf(it -> it.state() != Future.State.SUCCESS);
    if (!sealing.isEmpty()) {
      Milestones.note(Milestones.Step.SEALED, scheduler);
    }
    return new StageCalls.Sealed(catalog.boot(), List.copyOf(sealing.keySet()));
  }

  /**
   * Of a large write, the shards for which the commit is likely to count on this node. It is asked
   * again for any that the others have not sealed, and then gives those a little longer still.
   */
  private List<Staged> worthSealing(StageCalls.Seal request) {
    List<Staged> asked = request.shards();
    if (asked.stream().allMatch(it -> it.manifest().bytes() < stages.bulkBytes())) {
      return asked;
    }
    List<Staged> likely =
        asked.stream().filter(it -> isLikelySealer(shard(it), request.silent())).toList();
    if (!likely.isEmpty() || !stages.obtain(request.write()).takeHeadStart()) {
      return likely.isEmpty() ? asked : likely;
    }
    BooleanSupplier isOver =
        () -> {
          CatalogState state = catalog.state();
          return state.index() >= request.write() && !state.writes().containsKey(request.write());
        };
    long bytes = asked.stream().mapToLong(it -> it.manifest().bytes()).sum();
    long diskMillis = Math.min(bytes / SLOW_DISK_BYTES_A_MILLI, MOST_DISK_MILLIS);
    catalog.changed().await(isOver, scheduler.deadline(HEAD_START.plusMillis(diskMillis)));
    return isOver.getAsBoolean() ? List.of() : asked;
  }

  private static CopyId shard(Staged staged) {
    return new CopyId(staged.table(), staged.shard());
  }

  private StageCalls.Findings peek(StageCalls.Peek request) {
    Stage stage = stages.find(request.write());
    return stage == null
        ? new StageCalls.Findings(List.of(), null)
        : new StagePage(request).read(stage.shard(request.shard()));
  }

  private StageCalls.Chunks fetch(StageCalls.Fetch request) {
    List<StagedChunk> chunks = new ArrayList<>();
    Stage stage = stages.find(request.write());
    if (stage != null) {
      ShardStage shard = stage.shard(request.shard());
      long bytes = 0;
      for (ShardStage.Entry entry : shard.entries()) {
        boolean fits = chunks.isEmpty() || bytes + entry.manifest.bytes() <= request.mostBytes();
        if (fits
            && !request.held().contains(entry.place)
            && !request.wanted().discards(entry.place.stream())) {
          chunks.add(shard.read(entry));
          bytes += chunks.getLast().packed().length;
        }
      }
    }
    return new StageCalls.Chunks(request.write(), chunks);
  }
}
