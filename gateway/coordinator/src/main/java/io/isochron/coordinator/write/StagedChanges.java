package io.isochron.coordinator.write;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.ByShard;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StageCalls;
import io.isochron.nodeapi.StageCalls.Fate;
import io.isochron.nodeapi.StagedChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * What the finished statements of an open write have staged, read back from the nodes. No one node
 * need have it all, so answers are gathered chunk by chunk until they add up to the manifest.
 *
 * @param streams which streams {@code staged} sums up
 */
record StagedChanges(
    Writes writes, long write, List<Staged> staged, LongPredicate streams, Duration maxWait) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PATIENCE = Duration.ofMillis(500);
  private static final Duration PAUSE = Duration.ofMillis(50);

  /** The last change to each key. */
  List<Fate> fates(Table table, BytesVector keys) {
    Fate[] fates = new Fate[keys.size()];
    Arrays.fill(fates, Fate.UNTOUCHED);
    ByShard byShard = ByShard.of(keys, table.sharding());
    for (Staged shard : Staged.withChunks(staged)) {
      int[] rows =
          Arrays.copyOfRange(
              byShard.rows(), byShard.start(shard.shard()), byShard.end(shard.shard()));
      if (shard.table() == table.id() && rows.length > 0) {
        StageCalls.Peek request =
            new StageCalls.Peek(
                write,
                new CopyId(table.id(), shard.shard()),
                Arrays.stream(rows).mapToObj(keys::get).toList());
        for (StageCalls.Finding chunk : findings(request, shard.manifest()).values()) {
          chunk.fates().forEach((key, fate) -> fates[rows[key]] = fate);
        }
      }
    }
    return List.of(fates);
  }

  private NavigableMap<StagedChunk.Place, StageCalls.Finding> findings(
      StageCalls.Peek request, Manifest whole) {
    NavigableMap<StagedChunk.Place, StageCalls.Finding> findings = new TreeMap<>();
    Map<String, String> refusals = new TreeMap<>();
    Peers peers = writes.peers();
    Deadline deadline = peers.scheduler().deadline(maxWait);
    do {
      CatalogState state = peers.catalog().state();
      Write.requireOpen(state, write);
      List<Node> nodes = new ArrayList<>(Peers.holders(state, request.shard()));
      nodes.addAll(Peers.standIns(state, request.shard()));
      Predicate<StageCalls.Findings> completes =
          reply -> {
            reply.chunks().stream()
                .filter(it -> streams.test(it.place().stream()))
                .filter(it -> !whole.discards(it.place().stream()))
                .forEach(it -> findings.putIfAbsent(it.place(), it));
            return findings.values().stream()
                .map(StageCalls.Finding::manifest)
                .reduce(Manifest.EMPTY, Manifest::plus)
                .hasSumOf(whole);
          };
      if (writes
          .hedging()
          .ask(
              peers.upFirst(nodes),
              PATIENCE,
              node -> peers.call(node, StageCalls.PEEK, request, TIMEOUT),
              completes,
              (node, e) -> refusals.put(node.name(), String.valueOf(e.getMessage())))) {
        return findings;
      }
      peers.scheduler().sleep(PAUSE);
    } while (!deadline.hasPassed());
    throw SqlState.UNAVAILABLE.error(
        "the write's stage could not be read within max_wait, and nothing was saved " + refusals);
  }
}
