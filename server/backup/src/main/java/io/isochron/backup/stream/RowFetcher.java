package io.isochron.backup.stream;

import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.stream.StreamMethods;
import io.isochron.catalog.stream.StreamMethods.ShardSource;
import io.isochron.catalog.stream.StreamMethods.Span;
import io.isochron.catalog.stream.StreamMethods.SpanRows;
import io.isochron.catalog.stream.StreamRecord.Rows;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Locks;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Turns;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.DerivedStreams;
import io.isochron.nodeapi.Refusals;
import io.isochron.nodeapi.StageCalls;
import io.isochron.nodeapi.StagedChunk;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the rows of batches in the way that costs their cluster least: as their commits carried
 * them, as the chunks of their stages, or else from the engines.
 */
final class RowFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(RowFetcher.class);

  private static final int SHARDS_AT_ONCE = 64;

  /** Across sites a round trip costs as much as megabytes, so most stages come in one. */
  private static final int FETCH_BYTES = 8 << 20;

  /** A stage is held until it is known to be whole, since it may be released at any moment. */
  private static final long LARGEST_STAGE = 24 << 20;

  /** What a read from the engines counts as. */
  private static final long SCAN_BYTES = 3 << 20;

  /** Each stage takes a round trip, and one read from the engines does for any number. */
  private static final int MOST_STAGES = 4;

  private static final Duration STAGE_ANSWER = Duration.ofSeconds(8);
  private static final Duration SCAN_ANSWER = Duration.ofSeconds(25);

  private final Network network;
  private final Scheduler scheduler;
  private final Map<String, Node> nodes;
  private final Duration patience;
  private final Turns room;
  private final ReentrantLock delivering = new ReentrantLock();
  private final Set<String> silent = ConcurrentHashMap.newKeySet();
  private volatile boolean metPurge;

  /** It has about {@code windowBytes} on their way at once. */
  RowFetcher(
      Network network,
      Scheduler scheduler,
      Map<String, Node> nodes,
      Duration patience,
      long windowBytes) {
    room = new Turns(windowBytes);
    this.network = network;
    this.scheduler = scheduler;
    this.nodes = nodes;
    this.patience = patience;
  }

  /** Whether any request has gone unanswered. */
  boolean metSilence() {
    return !silent.isEmpty();
  }

  /** Whether a table was purged after its batch had been planned. */
  boolean metPurge() {
    return metPurge;
  }

  /** Calls the sink from one thread at a time, and with each shard's rows in order. */
  void fetch(List<ShardSource> shards, Consumer<Rows> sink) {
    Consumer<Rows> inTurn = rows -> Locks.holding(delivering, () -> sink.accept(rows));
    Futures.inParallel(scheduler, shards, SHARDS_AT_ONCE, shard -> fetch(shard, inTurn));
  }

  private void fetch(ShardSource shard, Consumer<Rows> sink) {
    List<Change> pending = shard.pending();
    if (pending != null
        && pending.stream().filter(it -> it.rows() == null).count() <= MOST_STAGES) {
      long bytes = pending.stream().mapToLong(it -> it.manifest().bytes()).sum();
      if (bytes <= LARGEST_STAGE && withRoom(bytes, () -> fromChanges(shard, pending, sink))) {
        return;
      }
    }
    for (Span rest = shard.span(); rest != null; ) {
      Span span = rest;
      rest =
          withRoom(
                  SCAN_BYTES,
                  () -> {
                    SpanRows some = fromEngines(span, shard.holders());
                    some.rows().forEach(sink);
                    return some;
                  })
              .rest();
    }
  }

  private <T> T withRoom(long bytes, Supplier<T> work) {
    Futures.join(room.take(bytes));
    try {
      return work.get();
    } finally {
      room.giveBack(bytes);
    }
  }

  /** Returns false, and gives the sink nothing, if a stage is not to be had. */
  private boolean fromChanges(ShardSource source, List<Change> changes, Consumer<Rows> sink) {
    CopyId id = new CopyId(source.span().table(), source.span().shard());
    List<Rows> all = new ArrayList<>();
    for (Change change : changes) {
      byte[] carried = change.rows();
      if (carried != null) {
        int unpacked = (int) PackedBatch.wrap(new ByteSource(carried)).unpack().byteSize();
        all.add(
            new Rows(
                change.delta(),
                id.table(),
                id.shard(),
                (int) change.manifest().rows(),
                unpacked,
                carried));
        continue;
      }
      Collection<StagedChunk> chunks = stageOf(id, change, source.holders());
      if (chunks == null) {
        return false;
      }
      for (StagedChunk it : chunks) {
        all.add(
            new Rows(
                change.delta(),
                id.table(),
                id.shard(),
                it.changes(),
                it.unpackedBytes(),
                it.packed()));
      }
    }
    all.forEach(sink);
    return true;
  }

  /** A stage's chunks in order, if they add up to its manifest. */
  private @Nullable Collection<StagedChunk> stageOf(
      CopyId id, Change change, List<String> holders) {
    Manifest wanted = change.manifest();
    Map<StagedChunk.Place, StagedChunk> chunks = new TreeMap<>();
    List<String> sealers = new ArrayList<>(change.sealers());
    Collections.rotate(sealers, id.shard());
    for (Node node : named(Stream.concat(sealers.stream(), holders.stream()))) {
      try {
        for (int had = -1;
            seemsUp(node) && had < chunks.size() && chunks.size() < wanted.chunks(); ) {
          had = chunks.size();
          var fetch =
              new StageCalls.Fetch(
                  change.write(), id, wanted, new TreeSet<>(chunks.keySet()), FETCH_BYTES);
          call(node, StageCalls.FETCH, fetch, STAGE_ANSWER)
              .chunks()
              .forEach(it -> chunks.put(it.place(), it));
        }
      } catch (IsochronException e) {
        LOG.debug("{} does not give the stage of {}: {}", node.name(), id, e.getMessage());
      }
    }
    Manifest got =
        chunks.values().stream().map(StagedChunk::manifest).reduce(Manifest.EMPTY, Manifest::plus);
    return got.hasSumOf(wanted)
        ? DerivedStreams.inEffect(List.copyOf(chunks.values()), StagedChunk::place)
        : null;
  }

  /** Asks the holders in turn, sparing the one that answers lookups. */
  private SpanRows fromEngines(Span span, List<String> holders) {
    Deadline deadline = scheduler.deadline(patience);
    Backoff pauses = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));
    List<Node> helpers = named(holders.stream());
    Collections.rotate(helpers, span.shard());
    while (true) {
      Set<String> avoided = Set.copyOf(silent);
      helpers.sort(
          Comparator.<Node, Boolean>comparing(node -> !node.up() || avoided.contains(node.name()))
              .thenComparing(Node::servesPointReads));
      for (Node node : helpers) {
        try {
          return call(node, StreamMethods.ROWS, span, SCAN_ANSWER);
        } catch (IsochronException e) {
          if (e.state() == SqlState.UNDEFINED_TABLE) {
            metPurge = true;
          }
          if (!Refusals.isRefusal(e) || deadline.hasPassed()) {
            throw e.state().error(node.name() + ": " + e.getMessage(), e);
          }
        }
      }
      scheduler.sleep(pauses.next());
    }
  }

  private List<Node> named(Stream<String> names) {
    return new ArrayList<>(
        names.distinct().flatMap(it -> Stream.ofNullable(nodes.get(it))).toList());
  }

  private boolean seemsUp(Node node) {
    return node.up() && !silent.contains(node.name());
  }

  private <Q, R> R call(Node node, Method<Q, R> method, Q request, Duration limit) {
    try {
      return Futures.join(network.call(node.address(), method, request, limit));
    } catch (IsochronException e) {
      if (e.state() == SqlState.NODE_UNREACHABLE) {
        silent.add(node.name());
      }
      throw e;
    }
  }
}
