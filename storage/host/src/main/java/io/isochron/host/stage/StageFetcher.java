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
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes a shard's stage whole, with chunks from whichever peers have them. Its calls block. */
public final class StageFetcher {
  private static final Duration STRAGGLER_GAP = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** How long the likely sources have to answer before every other engine node is asked too. */
  private static final Duration HEAD_START = Duration.ofMillis(100);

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
    CatalogState state = peers.catalog().state();
    List<Node> likely = likelySources(state, wanted.id, sealers);
    fetchUntilOneIsSilent(likely, wanted, failures);
    if (!wanted.isWhole()) {
      RollCall roll = new RollCall(peers, TIMEOUT);
      roll.call(likely);
      fetchFromThoseThatAnswer(roll, HEAD_START, wanted, failures);
      if (!wanted.isWhole()) {
        List<Node> others = Peers.standIns(state, wanted.id);
        others.removeIf(node -> sealers.contains(node.name()) || node.name().equals(self()));
        roll.call(others);
        fetchFromThoseThatAnswer(roll, TIMEOUT, wanted, failures);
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
    return table == null
        || shard.shard() >= table.shardCount()
        || table.shards().get(shard.shard()).holders().contains(self());
  }

  /** Removes from the list those that have given all that they have. */
  private void fetchUntilOneIsSilent(List<Node> sources, Wanted wanted, List<String> failures) {
    for (Node source : List.copyOf(sources)) {
      if (seemsUp(source.name())) {
        if (!fetchAll(source, wanted, true, failures)) {
          return;
        }
        sources.remove(source);
      }
    }
  }

  private void fetchFromThoseThatAnswer(
      RollCall roll, Duration wait, Wanted wanted, List<String> failures) {
    for (Node source; !wanted.isWhole() && (source = roll.next(wait)) != null; ) {
      fetchAll(source, wanted, false, failures);
    }
  }

  /** Returns false if the peer was silent. */
  private boolean fetchAll(Node source, Wanted wanted, boolean isFirstTry, List<String> failures) {
    try {
      boolean hasMore = true;
      while (hasMore && !wanted.isWhole()) {
        hasMore = fetchSome(source, wanted, isFirstTry);
      }
      return true;
    } catch (IsochronException e) {
      if (e.state() == SqlState.DISK_FULL) {
        throw e; // It is this node's disk, so no other peer can help.
      }
      failures.add(source.name() + ": " + e.getMessage());
      return e.state() != SqlState.NODE_UNREACHABLE;
    }
  }

  /** Returns false if the peer has no more. */
  private boolean fetchSome(Node source, Wanted wanted, boolean isFirstTry) {
    fetches.acquireUninterruptibly();
    try {
      if (isFirstTry && !seemsUp(source.name())) {
        throw SqlState.NODE_UNREACHABLE.error("it has just left another fetch unanswered");
      }
      Set<StagedChunk.Place> held = new TreeSet<>();
      wanted.shard().entries().forEach(entry -> held.add(entry.place));
      // A former owner may want chunks that are ignored here, and would be sent for ever.
      Manifest lacking = wanted.manifest.plus(wanted.shard().discards());
      // A peer that has just answered a ping gets longer, in case the network is merely slow.
      Duration timeout = isFirstTry ? TIMEOUT : TIMEOUT.multipliedBy(3);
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
      fetches.release();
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

  /** The sealers, and then the shard's other holders. */
  private List<Node> likelySources(CatalogState state, CopyId shard, List<String> sealers) {
    return Stream.concat(
            sealers.stream().map(state.nodes()::get).filter(Objects::nonNull),
            Peers.holders(state, shard).stream())
        .filter(node -> !node.name().equals(self()))
        .distinct()
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private boolean seemsUp(String name) {
    Node node = peers.catalog().state().nodes().get(name);
    return node != null && peers.seemsUp(node);
  }

  private String self() {
    return peers.catalog().boot().node();
  }
}
