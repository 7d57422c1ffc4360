package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Staged;
import io.isochron.core.run.Deadline;
import io.isochron.engine.CopyId;
import io.isochron.protocol.Peers;
import io.isochron.protocol.StageCalls;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds, for each shard that a write changes, two machines that have all of it on disk. */
final class Sealing extends Quorum {
  private static final Duration TIMEOUT = StageCalls.SEAL_PATIENCE.multipliedBy(3);

  private final Map<CopyId, Staged> staged = new TreeMap<>();

  Sealing(Peers peers, long write, List<Staged> staged) {
    super(peers, write, staged.stream().map(Sealing::shard).toList());
    staged.forEach(it -> this.staged.put(shard(it), it));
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
    StageCalls.Seal seal =
        new StageCalls.Seal(
            write, shards.stream().map(shard -> requireNonNull(staged.get(shard))).toList());
    expect(node, shards, peers.call(node, StageCalls.SEAL, seal, TIMEOUT));
  }

  private static CopyId shard(Staged staged) {
    return new CopyId(staged.table(), staged.shard());
  }
}
