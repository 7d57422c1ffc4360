package io.isochron.host.stage;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Locks;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.protocol.Chunk;
import io.isochron.protocol.Peers;
import io.isochron.protocol.StageCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;

/** Makes a shard's stage whole, with chunks from whichever peers have them. Its calls block. */
public final class StageFetcher {
  private static final Duration STRAGGLER_GAP = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int FETCHES_AT_ONCE = 8;

  private final Peers peers;
  private final Stages stages;
  private final Semaphore fetches = new Semaphore(FETCHES_AT_ONCE);

  public StageFetcher(Peers peers, Stages stages) {
    this.peers = peers;
    this.stages = stages;
  }

  /** The stage of a committed change, once it matches the commit's manifest. */
  public ShardStage complete(CopyId shard, Change change) {
    return complete(
        stages.obtain(change.write()), change.write(), shard, change.manifest(), change.sealers());
  }

  /** Makes this node one more disk that has a committed change, and returns its stage. */
  public ShardStage secure(CopyId shard, Change change) {
    ShardStage whole = complete(shard, change);
    stages.obtain(change.write()).seal();
    return whole;
  }

  ShardStage complete(Stage stage, long write, CopyId id, Manifest manifest, List<String> sealers) {
    ShardStage shard = stage.shard(id);
    if (shard.matches(manifest)) {
      return shard;
    }
    Locks.holding(
        shard.fetching,
        () -> {
          stage.awaitStragglers(shard, manifest, STRAGGLER_GAP);
          List<String> failures = new ArrayList<>();
          for (Node source : sources(id, sealers)) {
            try {
              boolean more = true;
              while (more && !shard.matches(manifest)) {
                more = fetchSome(source, stage, write, id);
              }
            } catch (IsochronException e) {
              if (e.state() == SqlState.DISK_FULL) {
                throw e; // It is this node's disk, so no other peer can help.
              }
              failures.add(source.name() + ": " + e.getMessage());
            }
          }
          if (!shard.matches(manifest)) {
            if (shard.entries().size() >= manifest.chunks()) {
              shard.clear(); // Nothing is missing, so one of them is wrong.
            }
            throw SqlState.UNAVAILABLE.error(
                "no peer has the rest of write %d for shard %s %s".formatted(write, id, failures));
          }
        });
    return shard;
  }

  /** Whether this node keeps a copy of a shard, and so will want its chunks soon. */
  boolean isOwn(CopyId shard) {
    Table table = peers.catalog().state().tables().get(shard.table());
    return table == null || table.shards().get(shard.shard()).holders().contains(self());
  }

  private boolean fetchSome(Node source, Stage stage, long write, CopyId id) {
    fetches.acquireUninterruptibly();
    try {
      Set<Chunk.Place> held = new TreeSet<>();
      stage.shard(id).entries().forEach(entry -> held.add(entry.place));
      // A peer that has already timed out gets longer, in case the network is merely slow.
      Duration timeout = peers.seemsUp(source) ? TIMEOUT : TIMEOUT.multipliedBy(3);
      List<Chunk> chunks =
          Futures.join(
                  peers.call(
                      source, StageCalls.FETCH, new StageCalls.Fetch(write, id, held), timeout))
              .chunks();
      peers.scheduler().run(Scheduler.Pool.SYNC, () -> stage.store(chunks, this::isOwn));
      return !chunks.isEmpty();
    } finally {
      fetches.release();
    }
  }

  /** Every other engine node, the likeliest to have the chunks first. */
  private List<Node> sources(CopyId shard, List<String> sealers) {
    CatalogState state = peers.catalog().state();
    List<Node> nodes = Peers.holders(state, shard);
    nodes.addAll(Peers.standIns(state, shard));
    nodes.removeIf(node -> node.name().equals(self()));
    nodes.sort(Comparator.comparing(node -> !sealers.contains(node.name())));
    return peers.upFirst(nodes);
  }

  private String self() {
    return peers.catalog().boot().node();
  }
}
