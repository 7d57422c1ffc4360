package io.isochron.host.read;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.host.cold.ColdHistory;
import io.isochron.host.copy.Copies;
import io.isochron.host.copy.CopyHandle;
import io.isochron.host.stage.Stages;
import io.isochron.protocol.ReadCalls;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers key lookups. If the copy has not applied the change that a lookup needs, it looks through
 * the committed stages in between, so readers see a delta from the moment of its commit.
 */
public final class LookupServer {
  /** The most chunks that one key is looked for in. Past that, the read waits for the apply. */
  private static final int MOST_CHUNKS = 512;

  /** The most keys that a network thread looks up itself. */
  private static final int FEW_KEYS = 8;

  private static final int KEYS_A_STEP = 256;
  private static final int REPLY_BYTES = 16 << 20;
  private static final Duration FEED_PATIENCE = Duration.ofMillis(20);

  /** The chunks of one change that the engine lacks, newest first. */
  private record Layer(long delta, List<PackedBatch> chunks) {}

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Copies copies;
  private final Stages stages;
  private final ColdHistory cold;

  public LookupServer(
      Catalog catalog, Scheduler scheduler, Copies copies, Stages stages, ColdHistory cold) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.copies = copies;
    this.stages = stages;
    this.cold = cold;
  }

  public void serve(Network network) {
    network.serve(
        ReadCalls.LOOKUP,
        request ->
            catalog.state().lastDelta() >= request.needed()
                ? lookUp(request)
                : lookUpOnceHeard(request));
  }

  /** The gateway has heard of a commit a moment before this node. */
  private CompletableFuture<ReadCalls.Rows> lookUpOnceHeard(ReadCalls.Lookup request) {
    BooleanSupplier heard = () -> catalog.state().lastDelta() >= request.needed();
    catalog.hurry();
    return scheduler.spawn(
        () -> {
          if (!catalog.changed().await(heard, scheduler.deadline(FEED_PATIENCE))) {
            throw SqlState.UNAVAILABLE.error("it has not heard of delta " + request.needed());
          }
          return Futures.join(lookUp(request));
        });
  }

  private CompletableFuture<ReadCalls.Rows> lookUp(ReadCalls.Lookup request) {
    Scheduler.Pool pool = Scheduler.Pool.LOOKUP;
    try (CopyHandle handle = copies.acquire(request.copy())) {
      if (request.delta() < handle.copy().historyFloor()) {
        pool = Scheduler.Pool.COLD;
      } else if (request.keys().size() <= FEW_KEYS) {
        View view = view(handle, request);
        if (handle.copy().looksUpInMemory(view.engineDelta)) {
          return CompletableFuture.completedFuture(view.answer(request));
        }
      }
    }
    return scheduler.compute(
        pool,
        () -> {
          try (CopyHandle handle = copies.acquire(request.copy())) {
            return view(handle, request).answer(request);
          }
        });
  }

  private View view(CopyHandle handle, ReadCalls.Lookup request) {
    while (true) {
      long applied = handle.copy().applied();
      if (applied >= request.needed()) {
        return new View(handle, request.delta(), List.of());
      }
      List<Layer> layers = layers(request, applied);
      if (layers != null) {
        return new View(handle, applied, layers);
      }
      // A stage leaves memory when it has been applied, which may have happened just now.
      if (handle.copy().applied() == applied) {
        throw SqlState.UNAVAILABLE.error(
            "its copy has applied delta %d of the %d needed".formatted(applied, request.needed()));
      }
    }
  }

  /** The whole chain of verified stages after {@code applied}, newest first; or null. */
  private @Nullable List<Layer> layers(ReadCalls.Lookup request, long applied) {
    Table table = catalog.state().tables().get(request.copy().table());
    List<Change> chain =
        table == null
            ? List.of()
            : table.shards().get(request.copy().shard()).between(applied, request.needed());
    if (chain.isEmpty() || chain.size() > MOST_CHUNKS || chain.getFirst().previous() != applied) {
      return null;
    }
    List<Layer> layers = new ArrayList<>();
    long chunkCount = 0;
    for (Change change : chain) {
      chunkCount += change.manifest().chunks();
      List<PackedBatch> chunks = chunkCount > MOST_CHUNKS ? null : chunks(request.copy(), change);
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

  /** A shard as of a lookup's delta: the engine at one delta, under the stages of later ones. */
  private final class View {
    private final CopyHandle handle;
    private final long engineDelta;
    private final List<Layer> layers;

    View(CopyHandle handle, long engineDelta, List<Layer> layers) {
      this.handle = handle;
      this.engineDelta = engineDelta;
      this.layers = layers;
    }

    ReadCalls.Rows answer(ReadCalls.Lookup request) {
      List<byte[]> keys = request.keys();
      List<StoredRow> rows = new ArrayList<>(keys.size());
      long bytes = 0;
      while (rows.size() < keys.size() && bytes < REPLY_BYTES) {
        // Steps grow only as far as the rows so far show to fit, since one row may be megabytes.
        long fitting = (REPLY_BYTES - bytes) * rows.size() / (bytes + 1);
        int count = Math.clamp(Math.min(fitting, rows.size()), FEW_KEYS, KEYS_A_STEP);
        List<byte[]> step = keys.subList(rows.size(), Math.min(keys.size(), rows.size() + count));
        List<StoredRow> stored = cold.lookUp(handle, request.copy(), engineDelta, step);
        for (int i = 0; i < step.size() && bytes < REPLY_BYTES; i++) {
          StoredRow staged = fromStages(step.get(i));
          rows.add(staged != null ? staged : stored.get(i));
          bytes += rows.getLast().values().length;
        }
      }

      return new ReadCalls.Rows(rows);
    }

    /** The newest staged change to a key, or null if there is none. */
    private @Nullable StoredRow fromStages(byte[] key) {
      for (Layer layer : layers) {
        for (PackedBatch chunk : layer.chunks) {
          int row = chunk.find(key);
          if (row >= 0) {
            Batch change = chunk.row(row);
            return change.longs(ColumnIds.OP).get(0) == ColumnIds.DELETE
                ? StoredRow.ABSENT
                : StoredRow.of(layer.delta, change, 0);
          }
        }
      }
      return null;
    }
  }
}
