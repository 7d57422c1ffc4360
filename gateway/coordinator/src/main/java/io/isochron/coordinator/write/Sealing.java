package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Staged;
import io.isochron.core.run.Deadline;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StageCalls;
import io.isochron.nodeapi.StagedChunk;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds, for each shard that a write changes, two machines or zones that have it all on disk. */
final class Sealing extends Quorum {
  private static final Duration TIMEOUT = StageCalls.SEAL_PATIENCE.multipliedBy(4);

  /** A timeout brings in another stand-in, and more copies of its rows slow a slow gateway more. */
  private static final Duration ROWS_TIMEOUT = Duration.ofSeconds(20);

  private final Map<CopyId, Staged> staged = new TreeMap<>();

  /** The whole write, if it is small enough to travel with the request to seal it. */
  private final Map<CopyId, StagedChunk> unsent = new HashMap<>();

  private Set<String> silent = Set.of();

  /** Seals a write of one chunk for each shard, which no node has yet. */
  static Sealing carrying(Peers peers, long write, List<StagedChunk> chunks) {
    List<Staged> staged =
        chunks.stream()
            .map(it -> new Staged(it.shard().table(), it.shard().shard(), it.manifest()))
            .toList();
    Sealing sealing = new Sealing(peers, write, staged);
    chunks.forEach(chunk -> sealing.unsent.put(chunk.shard(), chunk));
    return sealing;
  }

  Sealing(Peers peers, long write, List<Staged> staged) {
    super(peers, write, staged.stream().map(Sealing::shard).toList());
    staged.forEach(it -> this.staged.put(shard(it), it));
  }

  /** Has the next holders seal a large write at once, in place of these nodes. */
  Sealing passingOver(Set<String> silentNodes) {
    silent = silentNodes;
    return this;
  }

  List<Staged> staged() {
    return List.copyOf(staged.values());
  }

  /** The seals for a commit. Called again, it replaces those of nodes that have restarted. */
  List<Command.Seal> gather(Deadline deadline) {
    return reach(deadline).entrySet().stream()
        .map(it -> new Command.Seal(requireNonNull(staged.get(it.getKey())), it.getValue()))
        .toList();
  }

  @Override
  boolean hasRoom(Node node) {
    return true;
  }

  @Override
  boolean isAnswering(String node) {
    return false;
  }

  @Override
  void ask(Node node, List<CopyId> shards) {
    if (!unsent.isEmpty()) {
      StageCalls.Chunks chunks =
          new StageCalls.Chunks(
              write, shards.stream().map(shard -> requireNonNull(unsent.get(shard))).toList());
      expect(node, shards, peers.call(node, StageCalls.STAGE_AND_SEAL, chunks, ROWS_TIMEOUT));
      return;
    }
    StageCalls.Seal seal =
        new StageCalls.Seal(
            write,
            shards.stream().map(shard -> requireNonNull(staged.get(shard))).toList(),
            silent);
    expect(node, shards, peers.call(node, StageCalls.SEAL, seal, TIMEOUT));
  }

  private static CopyId shard(Staged staged) {
    return new CopyId(staged.table(), staged.shard());
  }
}
