package io.isochron.host.stage;

import io.isochron.catalog.machine.Branches;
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
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StageCalls;
import io.isochron.nodeapi.StagedChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Makes a shard's stage whole, with chunks from whichever peers have them. Its calls block. */
public final class StageFetcher {
  private static final Duration STRAGGLER_GAP = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int FETCHES_AT_ONCE = 8;

  /** A shard's stage as a commit has it, or as a gateway asks for it. */
  private record Wanted(
      Stage stage, long write, CopyId id, Manifest manifest, boolean isCommitted) {
    ShardStage shard() {
      return stage.shard(id);
    }

    boolean isWhole() {
      return isCommitted ? shard().matchesCommitted(manifest) : shard().matches(manifest);
    }
  }

  private final Peers peers;
  private final Stages stages;
  private final Semaphore fetches = new Semaphore(FETCHES_AT_ONCE);

  /** For peers that seem down. Those may each take a timeout, and must not keep others waiting. */
  private final Semaphore doubtfulFetches = new Semaphore(FETCHES_AT_ONCE);

  public StageFetcher(Peers peers, Stages stages) {
    this.peers = peers;
    this.stages = stages;
  }

  /** The stage of a committed change, once it matches the commit's manifest. */
  public ShardStage complete(CopyId shard, Change change) {
    Wanted wanted =
        new Wanted(stages.obtain(change.write()), change.write(), shard, change.manifest(), true);
    if (!wanted.isWhole()) {
      Locks.holding(wanted.shard().fetching, () -> fetchRest(wanted, change.sealers()));
    }
    return wanted.shard();
  }

  /** Makes this node one more disk that has a committed change. */
  void secure(CopyId shard, Change change) {
    Stage stage = stages.obtain(change.write());
    stage.shard(shard).pin();
    ShardStage whole = complete(shard, change);
    // If a former gateway's chunk is just arriving, the next apply repairs the stage.
    var _ = whole.sealIfWhole(change.manifest());
    stage.seal(List.of(whole));
  }

  /** Fetches what lookups need of a committed change until it is applied. */
  void prefetch(CopyId shard, Change change) {
    if (!stages.obtain(change.write()).shard(shard).servesLookups(change.manifest())) {
      complete(shard, change);
    }
  }

  /**
   * Whether a change is large, and on the disks of other nodes that give no cause for doubt: they
   * are up, are staying, and have not started again, perhaps empty, since the write began.
   */
  boolean isSafeElsewhere(Change change) {
    CatalogState state = peers.catalog().state();
    return change.manifest().bytes() >= stages.bulkBytes()
        && !change.sealers().contains(self())
        && change.sealers().stream()
            .map(state.nodes()::get)
            .allMatch(
                node ->
                    node != null && node.up() && !node.leaving() && node.boot() < change.write());
  }

  /**
   * Makes a shard whole and durable for a gateway. That may have lost the write, so this removes no
   * chunk, and adds none to a stage that has become final.
   */
  void seal(long write, CopyId id, Manifest manifest) {
    Stage stage = stages.obtain(write);
    ShardStage shard = stage.shard(id);
    Wanted wanted = new Wanted(stage, write, id, manifest, false);
    if (!wanted.isWhole()) {
      Locks.holding(shard.fetching, () -> fetchRest(wanted, List.of()));
    }
    if (!shard.sealIfWhole(manifest)) {
      throw SqlState.UNAVAILABLE.error("other rows of write " + write + " are arriving");
    }
    stage.seal(List.of(shard));
  }

  private void fetchRest(Wanted wanted, List<String> sealers) {
    wanted.stage.awaitStragglers(wanted.shard(), wanted.manifest, STRAGGLER_GAP);
    List<String> failures = new ArrayList<>();
    List<String> untried = sources(wanted.id, sealers);
    while (!untried.isEmpty() && !wanted.isWhole()) {
      Node source = likeliest(untried);
      if (source == null) {
        break;
      }
      try {
        if (!fetchSome(source, wanted)) {
          untried.remove(source.name());
        }
      } catch (IsochronException e) {
        if (e.state() == SqlState.DISK_FULL) {
          throw e; // It is this node's disk, so no other peer can help.
        }
        untried.remove(source.name());
        failures.add(source.name() + ": " + e.getMessage());
      }
    }
    if (!wanted.isWhole()) {
      if (wanted.isCommitted) {
        wanted.shard().clearIfWrong(wanted.manifest);
      }
      throw SqlState.UNAVAILABLE.error(
          "no peer has the rest of write %d for shard %s %s"
              .formatted(wanted.write, wanted.id, failures));
    }
  }

  /** Whether this node keeps a copy of a shard, and so will want its chunks soon. */
  boolean isOwn(CopyId shard) {
    Table table = Branches.findPlaced(peers.catalog().state(), shard.table());
    return table == null || table.shards().get(shard.shard()).holders().contains(self());
  }

  /** Returns false if the peer has no more. */
  private boolean fetchSome(Node source, Wanted wanted) {
    boolean seemedUp = peers.seemsUp(source);
    Semaphore turns = seemedUp ? fetches : doubtfulFetches;
    turns.acquireUninterruptibly();
    try {
      if (seemedUp && !seemsUp(source.name())) {
        return true; // Those ahead found it silent, so the choice is made again.
      }
      Set<StagedChunk.Place> held = new TreeSet<>();
      wanted.shard().entries().forEach(entry -> held.add(entry.place));
      // A former owner may want chunks that are ignored here, and would be sent for ever.
      Manifest lacking = wanted.manifest.plus(wanted.shard().discards());
      // A peer that has already timed out gets longer, in case the network is merely slow.
      Duration timeout = seemedUp ? TIMEOUT : TIMEOUT.multipliedBy(3);
      List<StagedChunk> chunks =
          Futures.join(
                  peers.call(
                      source,
                      StageCalls.FETCH,
                      new StageCalls.Fetch(wanted.write, wanted.id, lacking, held),
                      timeout))
              .chunks();
      peers.scheduler().run(Scheduler.Pool.SYNC, () -> store(wanted, chunks));
      return !chunks.isEmpty();
    } finally {
      turns.release();
    }
  }

  private void store(Wanted wanted, List<StagedChunk> chunks) {
    wanted.stage.admit(
        chunks,
        (shard, _) ->
            !wanted.isWhole()
                && (wanted.isCommitted || !shard.isFinal(stages.hasCommitted(wanted.write))),
        () -> wanted.stage.store(chunks, this::isOwn));
  }

  /** Every other engine node, the likeliest to have the chunks first. */
  private List<String> sources(CopyId shard, List<String> sealers) {
    CatalogState state = peers.catalog().state();
    List<Node> nodes = Peers.holders(state, shard);
    nodes.addAll(Peers.standIns(state, shard));
    nodes.removeIf(node -> node.name().equals(self()));
    nodes.sort(Comparator.comparing(node -> !sealers.contains(node.name())));
    return new ArrayList<>(nodes.stream().map(Node::name).toList());
  }

  /** The first that seems up now, or else the first that is still a member. */
  private @Nullable Node likeliest(List<String> names) {
    Map<String, Node> members = peers.catalog().state().nodes();
    List<Node> nodes = names.stream().map(members::get).filter(Objects::nonNull).toList();
    return nodes.isEmpty() ? null : peers.upFirst(nodes).getFirst();
  }

  private boolean seemsUp(String name) {
    Node node = peers.catalog().state().nodes().get(name);
    return node != null && peers.seemsUp(node);
  }

  private String self() {
    return peers.catalog().boot().node();
  }
}
