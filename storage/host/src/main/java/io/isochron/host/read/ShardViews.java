package io.isochron.host.read;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Table;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.host.copy.CopyHandle;
import io.isochron.host.read.ShardView.Layer;
import io.isochron.host.stage.Stages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lays the committed stages that a copy has yet to apply over it, so that readers see a delta from
 * the moment of its commit.
 */
final class ShardViews {
  /** The most chunks that one key is looked for in. Past that, the read waits for the apply. */
  private static final int MOST_CHUNKS = 512;

  private static final Duration FEED_PATIENCE = Duration.ofMillis(20);

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Stages stages;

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
    if (catalog.state().lastDelta() >= delta) {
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

  /** The view at a delta, whose last change to the shard is {@code needed}; or a refusal. */
  ShardView of(CopyHandle handle, CopyId id, long delta, long needed) {
    while (true) {
      long applied = handle.copy().applied();
      if (applied >= needed) {
        return new ShardView(delta, List.of());
      }
      List<Layer> layers = layers(id, applied, needed);
      if (layers != null) {
        return new ShardView(applied, layers);
      }
      // A stage leaves memory when it has been applied, which may have happened just now.
      if (handle.copy().applied() == applied) {
        throw handle.isBehind(applied, needed);
      }
    }
  }

  /** The whole chain of verified stages after {@code applied}, newest first; or null. */
  private @Nullable List<Layer> layers(CopyId id, long applied, long needed) {
    Table table = catalog.state().tables().get(id.table());
    List<Change> chain =
        table == null ? List.of() : table.shards().get(id.shard()).between(applied, needed);
    if (chain.isEmpty() || chain.size() > MOST_CHUNKS || chain.getFirst().previous() != applied) {
      return null;
    }
    List<Layer> layers = new ArrayList<>();
    long chunkCount = 0;
    for (Change change : chain) {
      chunkCount += change.manifest().chunks();
      List<PackedBatch> chunks = chunkCount > MOST_CHUNKS ? null : chunks(id, change);
      if (chunks == null) {
        return null;
      }
      layers.addFirst(new Layer(change.delta(), chunks));
    }
    return layers;
  }

  private @Nullable List<PackedBatch> chunks(CopyId shard, Change change) {
    byte[] carried = change.rows();
    return carried == null
        ? stages.inMemory(shard, change)
        : List.of(PackedBatch.wrap(new ByteSource(carried)));
  }
}
