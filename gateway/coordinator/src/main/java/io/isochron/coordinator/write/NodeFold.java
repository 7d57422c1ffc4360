package io.isochron.coordinator.write;

import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Staged;
import io.isochron.core.batch.Batch;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.packed.PackedBatch;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.PatchCalls;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a shard folded by a node that holds all its chunks, so that no key need come back but those
 * whose rows change. Thread-safe.
 */
final class NodeFold {
  private static final Logger LOG = LoggerFactory.getLogger(NodeFold.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PATIENCE = Duration.ofMillis(750);

  /** A node is given time to read a stage at this rate. */
  private static final long SLOWEST_BYTES_A_SECOND = 10 << 20;

  private final Writes writes;
  private final long write;
  private final FoldRules rules;
  private final int[] required;
  private final byte[] defaults;

  NodeFold(Writes writes, long write, FoldRules rules, WholeRows whole) {
    this.writes = writes;
    this.write = write;
    this.rules = rules;
    required = rules.required();
    defaults = PackedBatch.pack(whole.defaults());
  }

  /**
   * Gives the rows that {@link GatewayFold} would, but for some that are right as they were staged.
   * Returns false, perhaps after some of them, if no holder has the whole stage or answers.
   */
  boolean fold(Staged shard, Consumer<Batch> sink) {
    for (long hash = 0; hash < PatchCalls.HASHES; ) {
      PatchCalls.Settled reply =
          ask(
              new PatchCalls.Settle(
                  write,
                  new CopyId(shard.table(), shard.shard()),
                  shard.manifest(),
                  rules.patches(),
                  rules.table().schemas().getLast(),
                  defaults,
                  required,
                  hash));
      if (reply == null) {
        return false;
      }
      Batch rows = PackedBatch.wrap(new ByteSource(reply.rows())).unpack();
      if (rows.rows() > 0) {
        sink.accept(rows);
      }
      hash = reply.nextHash();
    }
    return true;
  }

  /** The holders take turns at being asked first, so that they share the work. */
  private PatchCalls.@Nullable Settled ask(PatchCalls.Settle request) {
    Peers peers = writes.peers();
    Duration reading = Duration.ofSeconds(request.staged().bytes() / SLOWEST_BYTES_A_SECOND);
    List<Node> nodes = Peers.holders(writes.stateOf(write), request.shard());
    Collections.rotate(nodes, request.shard().shard());
    List<PatchCalls.Settled> answer = new ArrayList<>();
    return writes
            .hedging()
            .ask(
                nodes.stream().filter(peers::seemsUp).toList(),
                PATIENCE.plus(reading),
                node -> peers.call(node, PatchCalls.SETTLE, request, TIMEOUT.plus(reading)),
                answer::add,
                (node, e) ->
                    LOG.debug("{} did not fold write {}: {}", node.name(), write, e.getMessage()))
        ? answer.getFirst()
        : null;
  }
}
