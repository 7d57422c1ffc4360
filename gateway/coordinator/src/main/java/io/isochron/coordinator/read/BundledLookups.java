package io.isochron.coordinator.read;

import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.run.Futures;
import io.isochron.core.schema.Backfill;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.RangeCalls;
import io.isochron.nodeapi.ReadCalls;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Holds back the first lookup of each shard, and sends one message to each node for them all. A
 * shard that gets no answer from that, or none in time, is asked alone. Thread-safe once sent.
 */
final class BundledLookups implements KeyListLookup.Asker {
  /** A node looks up so many keys of a bundle in the time that one alone may take. */
  private static final int SHARED_EFFORT = 4;

  private record Held(int shard, List<byte[]> keys, CompletableFuture<ReadCalls.Rows> result) {}

  private final Peers peers;
  private final HedgeTimer hedges;
  private final Table table;
  private final long delta;
  private final KeyListLookup.Asker alone;
  private final Consumer<Node> served;
  private final List<Held> held = new ArrayList<>();
  private volatile boolean isSent;

  BundledLookups(
      Peers peers,
      HedgeTimer hedges,
      Table table,
      long delta,
      KeyListLookup.Asker alone,
      Consumer<Node> served) {
    this.peers = peers;
    this.hedges = hedges;
    this.table = table;
    this.delta = delta;
    this.alone = alone;
    this.served = served;
  }

  @Override
  public CompletableFuture<ReadCalls.Rows> ask(int shard, List<byte[]> keys, ReplyRoom room) {
    if (isSent) {
      return alone.ask(shard, keys, room);
    }
    held.add(new Held(shard, keys, new CompletableFuture<>()));
    return held.getLast().result;
  }

  /**
   * @param candidates gives those of some shards, best first
   */
  void send(Function<List<Integer>, List<List<Node>>> candidates) {
    isSent = true;
    List<List<Node>> ranked = candidates.apply(held.stream().map(Held::shard).toList());
    Map<Node, List<Held>> byNode = new LinkedHashMap<>();
    for (int i = 0; i < held.size(); i++) {
      List<Node> nodes = ranked.get(i);
      if (nodes.isEmpty() || !ServersLast.isBuiltIn(nodes.getFirst())) {
        askAlone(held.get(i));
      } else {
        byNode.computeIfAbsent(nodes.getFirst(), _ -> new ArrayList<>()).add(held.get(i));
      }
    }
    byNode.forEach(this::send);
  }

  private void send(Node node, List<Held> bundle) {
    if (bundle.size() == 1) {
      askAlone(bundle.getFirst());
      return;
    }
    CompletableFuture<ReadCalls.Answers> reply =
        peers.call(
            node,
            ReadCalls.LOOKUPS,
            new ReadCalls.Lookups(bundle.stream().map(this::request).toList()),
            RangeCalls.TIMEOUT);
    List<Backfill> backfills = table.backfillsAt(delta);
    AtomicBoolean isOver = new AtomicBoolean();
    Runnable askTheRest =
        () -> {
          if (!isOver.getAndSet(true)) {
            bundle.stream().filter(it -> !it.result.isDone()).forEach(this::askAlone);
          }
        };
    hedges.ifSlow(
        reply,
        bundle.stream().mapToInt(it -> it.keys.size()).sum() / SHARED_EFFORT,
        () -> {
          peers.noteLate(node);
          askTheRest.run();
        });
    Futures.when(
        reply,
        answers -> {
          for (int i = 0; i < bundle.size(); i++) {
            if (!answers.each().get(i).rows().isEmpty()) {
              served.accept(node);
              ReadCalls.Rows rows = answers.each().get(i);
              bundle
                  .get(i)
                  .result
                  .complete(
                      backfills.isEmpty() ? rows : Reads.fill(rows, backfills, ReplyRoom.LIGHT));
            }
          }
          askTheRest.run();
        },
        _ -> askTheRest.run());
  }

  private ReadCalls.Lookup request(Held each) {
    return new ReadCalls.Lookup(
        new CopyId(table.id(), each.shard),
        delta,
        table.shards().get(each.shard).neededFor(delta),
        each.keys,
        ReplyRoom.LIGHT.mostBytes());
  }

  private void askAlone(Held each) {
    Futures.when(
        alone.ask(each.shard, each.keys, ReplyRoom.LIGHT),
        each.result::complete,
        each.result::completeExceptionally);
  }
}
