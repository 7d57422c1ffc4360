package io.isochron.coordinator.read;

import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.RangeCalls;
import io.isochron.nodeapi.Refusals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a few rows from some shards, with one message to each node. A shard whose copy refuses or
 * is slow is asked of its next. It gives up, and so leaves the waiting to a scan, if the rows are
 * many or a shard runs out of copies.
 */
final class RangeLookup {
  static final Duration BEFORE_PING = Duration.ofMillis(100);
  private static final Duration SLOW_BY_INDEX = Duration.ofMillis(500);
  private static final Duration PING_TIMEOUT = Duration.ofMillis(600);

  /** One shard's part. Guarded by the lookup. */
  private static final class Shard {
    final int number;
    final Iterator<Node> untried;
    int awaited;
    boolean answered;

    Shard(int number, List<Node> candidates) {
      this.number = number;
      untried = candidates.iterator();
    }
  }

  private record Question(Node node, List<Shard> shards) {}

  private final Peers peers;
  private final HedgeTimer hedges;
  private final Table table;
  private final Scan scan;
  private final RangeCalls.@Nullable ByIndex index;
  private final Consumer<Node> served;
  private final CompletableFuture<Optional<List<KeyedRow>>> result = new CompletableFuture<>();

  // Guarded by this.
  private final List<List<KeyedRow>> rowsByShard;
  private int unanswered;
  private long rows;
  private long bytes;

  RangeLookup(
      Peers peers,
      HedgeTimer hedges,
      Table table,
      Scan scan,
      RangeCalls.@Nullable ByIndex index,
      Consumer<Node> served) {
    this.index = index;
    this.peers = peers;
    this.hedges = hedges;
    this.table = table;
    this.scan = scan;
    this.served = served;
    rowsByShard = new ArrayList<>(Collections.nCopies(table.shardCount(), List.of()));
  }

  /** The rows by shard and then by key, or nothing if it gave up. */
  CompletableFuture<Optional<List<KeyedRow>>> start(
      List<Integer> numbers, List<List<Node>> candidates) {
    List<Shard> shards = new ArrayList<>(numbers.size());
    for (int i = 0; i < numbers.size(); i++) {
      shards.add(new Shard(numbers.get(i), candidates.get(i)));
    }
    synchronized (this) {
      unanswered = shards.size();
    }
    askNext(shards);
    return result;
  }

  private void askNext(List<Shard> shards) {
    Map<String, Question> byNode = new LinkedHashMap<>();
    boolean stuck = false;
    synchronized (this) {
      for (Shard shard : shards) {
        if (!shard.answered && shard.untried.hasNext()) {
          shard.awaited++;
          Node next = shard.untried.next();
          byNode
              .computeIfAbsent(next.name(), _ -> new Question(next, new ArrayList<>()))
              .shards
              .add(shard);
        }
        stuck |= !shard.answered && shard.awaited == 0;
      }
    }
    if (stuck) {
      result.complete(Optional.empty());
    } else if (!result.isDone()) {
      byNode.values().forEach(it -> ask(it.node, it.shards));
    }
  }

  private void ask(Node node, List<Shard> shards) {
    int[] numbers = new int[shards.size()];
    long[] needed = new long[numbers.length];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = shards.get(i).number;
      needed[i] = table.shards().get(numbers[i]).neededFor(scan.last());
    }
    CompletableFuture<RangeCalls.Found> reply =
        peers.call(
            node,
            RangeCalls.LOOKUP,
            new RangeCalls.Lookup(table.id(), scan, index, numbers, needed),
            index == null
                ? RangeCalls.TIMEOUT
                : RangeCalls.TIMEOUT.plus(RangeCalls.APPLY_PATIENCE));
    Runnable hedge =
        () -> {
          peers.suspect(node);
          askNext(shards);
        };
    if (index == null) {
      hedges.ifSlow(reply, numbers.length, hedge);
    } else {
      hedges.ifSlow(
          reply,
          1,
          () -> {
            giveUpIfSilent(node, reply, refusalOf(numbers));
            hedges.ifLaterStill(reply, SLOW_BY_INDEX, hedge);
          });
    }
    Futures.when(
        reply,
        found -> accept(node, shards, found),
        failure -> {
          if (Refusals.isRefusal(failure)) {
            accept(node, shards, refusalOf(numbers));
          } else {
            result.completeExceptionally(failure);
          }
        });
  }

  private static RangeCalls.Found refusalOf(int[] shards) {
    return new RangeCalls.Found(List.of(), Arrays.stream(shards).boxed().toList(), false);
  }

  /**
   * An index may have no other copy, and its node may rightly be waiting for an apply. A ping tells
   * that from a pause.
   */
  private void giveUpIfSilent(
      Node node, CompletableFuture<RangeCalls.Found> reply, RangeCalls.Found refusal) {
    Runnable again = () -> giveUpIfSilent(node, reply, refusal);
    if (!result.isDone()) {
      Futures.when(
          peers.call(node, HealthCalls.PING, Done.DONE, PING_TIMEOUT),
          _ -> hedges.ifLaterStill(reply, BEFORE_PING, again),
          _ -> reply.complete(refusal));
    }
  }

  private void accept(Node node, List<Shard> asked, RangeCalls.Found found) {
    List<KeyedRow> all = new ArrayList<>();
    boolean tooMany;
    boolean finished;
    synchronized (this) {
      found.rows().forEach(this::keep);
      for (Shard shard : asked) {
        shard.awaited--;
        if (!shard.answered && !found.tooMany() && !found.refused().contains(shard.number)) {
          shard.answered = true;
          unanswered--;
          served.accept(node);
        }
      }
      tooMany = found.tooMany() || rows > RangeCalls.MOST_ROWS || bytes > RangeCalls.MOST_BYTES;
      finished = unanswered == 0;
      if (finished) {
        rowsByShard.forEach(all::addAll);
      }
    }
    if (tooMany || finished) {
      result.complete(tooMany ? Optional.empty() : Optional.of(all));
    } else if (!found.refused().isEmpty()) {
      askNext(asked);
    }
  }

  /** All copies give the same rows, so a second answer for a shard adds nothing. */
  private void keep(RangeCalls.ShardRows found) {
    if (rowsByShard.set(found.shard(), found.rows()).isEmpty()) {
      rows += found.rows().size();
      found.rows().forEach(row -> bytes += row.byteSize());
    }
  }
}
