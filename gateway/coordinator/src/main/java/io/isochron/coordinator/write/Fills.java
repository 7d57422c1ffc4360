package io.isochron.coordinator.write;

import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Deadline;
import io.isochron.core.schema.Backfill;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.PatchCalls;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.Refusals;
import io.isochron.nodeapi.Route;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads a few columns of many rows, for a write that holds their table. Thread-safe; its calls
 * block.
 */
public final class Fills {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SLOW = Duration.ofMillis(750);
  private static final Duration PAUSE = Duration.ofMillis(20);

  /**
   * How long the copies get to apply the write before this one. Looking through its stage is far
   * slower.
   */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final String IN_MEMORY = "memory";

  private final Peers peers;
  private final Hedging hedging;

  /** By node, how many requests all of this gateway's statements have running there. */
  private final Map<String, Integer> running;

  /** Once waiting has been no use, it does not wait again. */
  private volatile boolean patient = true;

  Fills(Peers peers, Hedging hedging, Map<String, Integer> running) {
    this.hedging = hedging;
    this.peers = peers;
    this.running = running;
  }

  /**
   * The columns and SYS_FROM of the first few of some keys of one shard; or null if no copy has
   * applied the delta.
   */
  public @Nullable Batch read(Table table, int shard, long delta, Batch keys, int[] columns) {
    CopyId copy = new CopyId(table.id(), shard);
    Route route =
        new Route(
            copy, table.shards().get(shard).neededFor(delta), Node::up, Route.FOR_KEYS, PATIENCE);
    PatchCalls.Fill request =
        new PatchCalls.Fill(copy, delta, route.needed(), columns, PackedBatch.pack(keys));
    Deadline deadline = peers.scheduler().deadline(route.maxWait());
    while (true) {
      List<PatchCalls.Filled> answer = new ArrayList<>();
      if (hedging.ask(
          leastBusyFirst(route.candidates(peers)),
          SLOW,
          node -> call(node, request),
          answer::add,
          (_, e) -> {
            if (!Refusals.isRefusal(e)) {
              throw e;
            }
          })) {
        return withBackfills(answer.getFirst(), table.backfillsAt(delta));
      }
      if (!patient || deadline.hasPassed()) {
        patient = false;
        return null;
      }
      peers.scheduler().sleep(PAUSE);
    }
  }

  private CompletableFuture<PatchCalls.Filled> call(Node node, PatchCalls.Fill request) {
    running.merge(node.name(), 1, Integer::sum);
    return peers
        .call(node, PatchCalls.FILL, request, TIMEOUT)
        .whenComplete(
            (_, _) ->
                running.computeIfPresent(node.name(), (_, count) -> count == 1 ? null : count - 1));
  }

  /** The engines that read a disk cost about the same, and one alone has too few threads. */
  List<Node> leastBusyFirst(List<Node> candidates) {
    if (!candidates.isEmpty() && !candidates.getFirst().role().equals(IN_MEMORY)) {
      // Map.copyOf would refuse a key that is removed and put back meanwhile.
      Map<String, Integer> counts = new HashMap<>(running);
      candidates.sort(
          Comparator.comparingInt(
              node ->
                  peers.seemsUp(node) && Route.FOR_KEYS.contains(node.role())
                      ? counts.getOrDefault(node.name(), 0)
                      : Integer.MAX_VALUE));
    }
    return candidates;
  }

  private static Batch withBackfills(PatchCalls.Filled reply, List<Backfill> backfills) {
    Batch rows = PackedBatch.wrap(new ByteSource(reply.rows())).unpack();
    for (Backfill backfill : backfills) {
      rows = rows.has(backfill.column()) ? backfill.fill(rows) : rows;
    }
    return rows;
  }
}
