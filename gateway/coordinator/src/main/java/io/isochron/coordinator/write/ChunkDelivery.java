package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.PartStreams;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StageCalls;
import io.isochron.nodeapi.StagedChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One flush: chunks for some shards, kept until two machines have them. */
final class ChunkDelivery extends Quorum {
  private final SendBudget couriers;
  private final Map<CopyId, List<StagedChunk>> chunks = new HashMap<>();

  ChunkDelivery(Peers peers, SendBudget couriers, long write, List<StagedChunk> chunks) {
    super(peers, write, chunks.stream().map(StagedChunk::shard).toList());
    this.couriers = couriers;
    chunks.forEach(
        chunk -> this.chunks.computeIfAbsent(chunk.shard(), _ -> new ArrayList<>()).add(chunk));
  }

  void deliver(Duration maxWait) {
    reach(peers.scheduler().deadline(maxWait));
  }

  /** Another try at the same part has finished, so this one's stream cannot close. */
  @Override
  boolean isInVain(OpenWrite open) {
    return chunks.values().stream()
        .flatMap(List::stream)
        .mapToLong(it -> it.place().stream())
        .allMatch(
            stream ->
                PartStreams.isPart(stream)
                    && open.parts().getOrDefault(PartStreams.partOf(stream), stream) != stream);
  }

  @Override
  boolean hasRoom(Node node) {
    return !couriers.isStalled(node);
  }

  @Override
  boolean isAnswering(String node) {
    return couriers.isAnswering(node);
  }

  @Override
  void ask(Node node, List<CopyId> shards) {
    List<StagedChunk> message = new ArrayList<>();
    long bytes = 0;
    long ahead = 0;
    for (CopyId shard : shards) {
      for (StagedChunk chunk : requireNonNull(chunks.get(shard))) {
        message.add(chunk);
        bytes += chunk.packed().length;
      }
      if (bytes >= StageCalls.MESSAGE_BYTES || shard.equals(shards.getLast())) {
        List<CopyId> sent = message.stream().map(StagedChunk::shard).distinct().toList();
        expect(
            node,
            sent,
            couriers
                .send(node, write, message, ahead)
                .thenApply(_ -> new StageCalls.Sealed(node.currentBoot(), sent)));
        message = new ArrayList<>();
        ahead += bytes;
        bytes = 0;
      }
    }
  }
}
