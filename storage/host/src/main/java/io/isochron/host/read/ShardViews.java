package io.isochron.host.read;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Shards;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.host.copy.CopyHandle;
import io.isochron.host.read.ShardView.Layer;
import io.isochron.host.stage.Stages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lays the committed stages that a copy has yet to apply over it, so that readers see a delta from
 * the moment of its commit.
 */
final class ShardViews {
  /** The most chunks that a network thread looks for one key in. */
  private static final int MOST_CHUNKS = 512;

  private static final Duration FEED_PATIENCE = Duration.ofMillis(20);

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Stages stages;

  /** A read of stages on disk is slow, and must not take every thread that commits sync on. */
  private final Semaphore diskTurns = new Semaphore(2, true);

  private final Semaphore diskQueue = new Semaphore(4 * Shards.DEFAULT);

  ShardViews(Catalog catalog, Scheduler scheduler, Stages stages) {
    this.catalog = catalog;
    this.scheduler = scheduler.forRequests();
    this.stages = stages;
  }

  /**
   * Starts a read, which must not block, after a short wait if the gateway has heard of a commit
   * before this node. The wait takes no virtual thread, since just then applies fill their cores.
   */
  <T> CompletableFuture<T> onceHeardOf(long delta, Supplier<CompletableFuture<T>> read) {
    if (catalog.stateKnowing(delta).lastDelta() >= delta) {
      return scheduler.contain(read);
    }
    BooleanSupplier heard = () -> catalog.state().lastDelta() >= delta;
    catalog.hurry();
    return catalog
        .changed()
        .when(heard, scheduler.deadline(FEED_PATIENCE))
        .thenCompose(
            hasHeard -> {
              if (!hasHeard) {
                throw SqlState.UNAVAILABLE.error("it has not heard of delta " + delta);
              }
              return scheduler.contain(read);
            });
  }

  /**
   * The view at a delta, whose last change to the shard is {@code needed}. Reading it does not
   * block. Null if only {@link #of} will do, and a refusal if that would not either.
   */
  @Nullable ShardView inMemory(CopyHandle handle, CopyId id, long delta, long needed) {
    while (true) {
      long applied = handle.copy().applied();
      if (applied >= needed) {
        return new ShardView(delta, List.of());
      }
      List<Change> chain = chain(id, applied, needed);
      List<Layer> layers = chain.isEmpty() ? null : layersInMemory(id, chain);
      if (layers != null) {
        return new ShardView(applied, layers);
      }
      // A stage leaves memory when it has been applied, which may have happened just now.
      if (handle.copy().applied() == applied) {
        IsochronException behind = handle.isBehind(applied, needed);
        if (chain.isEmpty()) {
          throw behind;
        }
        return null;
      }
    }
  }

  /** The same, but reading it may read stages from the disk, and is refused if one is not whole. */
  ShardView of(CopyHandle handle, CopyId id, long delta, long needed) {
    ShardView quick = inMemory(handle, id, delta, needed);
    if (quick != null) {
      return quick;
    }
    long applied = handle.copy().applied();
    if (applied >= needed) {
      return new ShardView(delta, List.of());
    }
    List<Layer> layers = new ArrayList<>();
    for (Change change : chain(id, applied, needed).reversed()) {
      Iterable<PackedBatch> chunks =
          change.rows() != null ? chunksInMemory(id, change) : stages.readBack(id, change);
      if (chunks == null) {
        throw handle.isBehind(applied, needed);
      }
      layers.add(layer(id, change, chunks));
    }
    if (layers.isEmpty()) {
      throw handle.isBehind(applied, needed);
    }
    return new ShardView(applied, layers);
  }

  /** Lookups that nobody awaits would otherwise pile up for ever, ahead of all other work. */
  <T> CompletableFuture<T> unlessAbandoned(
      Scheduler.Pool pool, Duration awaitedFor, Supplier<T> read) {
    Deadline awaited = scheduler.deadline(awaitedFor);
    return scheduler.compute(
        pool,
        () -> {
          if (awaited.hasPassed()) {
            throw SqlState.UNAVAILABLE.error("it has more lookups than it can answer");
          }
          return read.get();
        });
  }

  /** Runs a read of views that are not all in memory, unless its sender has given up by then. */
  <T> CompletableFuture<T> fromDisk(Duration awaitedFor, Supplier<T> read) {
    if (!diskQueue.tryAcquire()) {
      throw overloaded();
    }
    Deadline awaited = scheduler.deadline(awaitedFor);
    return scheduler.spawn(
        () -> {
          diskTurns.acquireUninterruptibly();
          try {
            if (awaited.hasPassed()) {
              throw overloaded();
            }
            return scheduler.call(Scheduler.Pool.SYNC, read);
          } finally {
            diskTurns.release();
            diskQueue.release();
          }
        });
  }

  private static IsochronException overloaded() {
    return SqlState.UNAVAILABLE.error("it has more reads of unapplied changes than it can answer");
  }

  /** Every change after {@code applied}, oldest first; none if some have been released. */
  private List<Change> chain(CopyId id, long applied, long needed) {
    Table table = catalog.state().tables().get(id.table());
    List<Change> chain =
        table == null ? List.of() : table.shards().get(id.shard()).between(applied, needed);
    return chain.isEmpty() || chain.getFirst().previous() != applied ? List.of() : chain;
  }

  /** The verified stages of a chain, newest first; or null. */
  private @Nullable List<Layer> layersInMemory(CopyId id, List<Change> chain) {
    if (chain.size() > MOST_CHUNKS) {
      return null;
    }
    List<Layer> layers = new ArrayList<>();
    long chunkCount = 0;
    for (Change change : chain) {
      chunkCount += change.manifest().chunks();
      List<PackedBatch> chunks = chunkCount > MOST_CHUNKS ? null : chunksInMemory(id, change);
      if (chunks == null) {
        return null;
      }
      layers.addFirst(layer(id, change, chunks));
    }
    return layers;
  }

  private Layer layer(CopyId id, Change change, Iterable<PackedBatch> chunks) {
    Table table = catalog.state().tables().get(id.table());
    if (table == null) {
      throw SqlState.UNAVAILABLE.error("its table has just been purged");
    }
    return new Layer(change.delta(), chunks, table.columnsMadeBy(change.delta()));
  }

  private @Nullable List<PackedBatch> chunksInMemory(CopyId shard, Change change) {
    if (change.isWithheld()) {
      return null; // The shard has left this node.
    }
    byte[] carried = change.rows();
    return carried == null
        ? stages.inMemory(shard, change)
        : List.of(PackedBatch.wrap(new ByteSource(carried)));
  }
}
