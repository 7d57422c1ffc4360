package io.isochron.coordinator.history;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.coordinator.read.Reads;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.Shards;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.protocol.Peers;
import io.isochron.protocol.Program;
import io.isochron.protocol.Refusals;
import io.isochron.protocol.Route;
import io.isochron.protocol.ShardScan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * One try at getting a range of a table's history into cold files. For each shard one copy writes
 * them, and a copy on another machine reads them back and compares them with its own versions.
 */
final class Move {
  private static final Codec<Program.Files> FILES = Codec.of(Program.Files.class);
  private static final Duration GLANCE = Duration.ofMillis(100);

  private final Peers peers;
  private final Table table;
  private final long after;
  private final long through;
  private final Archiver.Pace pace;
  private final AtomicInteger nextShard = new AtomicInteger();
  private final Map<Integer, List<ColdFile>> done = new ConcurrentSkipListMap<>();
  private final CompletableFuture<Done> failed = new CompletableFuture<>();

  // Guarded by this. How many of this move's scans each node is running.
  private final Map<String, Integer> busy = new HashMap<>();

  private record Answer(Node node, byte[] page) {}

  Move(Peers peers, Table table, long after, long through, Archiver.Pace pace) {
    this.peers = peers;
    this.table = table;
    this.after = after;
    this.through = through;
    this.pace = pace;
  }

  /** Every shard's confirmed files. */
  List<ColdFile> export() {
    List<CompletableFuture<Done>> workers = new ArrayList<>();
    for (int i = 0; i < pace.shardsAtOnce(); i++) {
      workers.add(peers.scheduler().spawn(Futures.asSupplier(this::work)));
      Futures.onFailure(workers.getLast(), failed::completeExceptionally);
    }
    // Once they have all stopped, no file comes after the epoch has been ended.
    CompletableFuture<?> all =
        CompletableFuture.allOf(workers.toArray(CompletableFuture<?>[]::new));
    while (!peers.scheduler().awaitDone(all, GLANCE)) {
      if (pace.cancelled().getAsBoolean()) {
        failed.completeExceptionally(SqlState.CANCELLED.error("the move of history was cancelled"));
      }
    }
    if (done.size() < Shards.COUNT) {
      Futures.join(failed);
    }
    return done.values().stream().flatMap(List::stream).toList();
  }

  private void work() {
    Scheduler scheduler = peers.scheduler();
    for (int shard; !failed.isDone() && (shard = nextShard.getAndIncrement()) < Shards.COUNT; ) {
      long began = scheduler.nanoTime();
      done.put(shard, export(new CopyId(table.id(), shard)));
      scheduler.awaitDone(failed, Duration.ofNanos((scheduler.nanoTime() - began) * pace.rests()));
    }
  }

  private List<ColdFile> export(CopyId id) {
    if (table.shards().get(id.shard()).lastChange() <= after) {
      return List.of();
    }
    Answer written =
        ask(id, new Program.Export(table.history().epoch(), table.everyColumn()), _ -> true);
    Program.Files files = FILES.decode(written.page);
    ask(id, new Program.Confirm(files), node -> !node.machine().equals(written.node.machine()));
    return files.files();
  }

  /** Runs a program on one copy that has applied the range. */
  private Answer ask(CopyId id, Program program, Predicate<Node> eligible) {
    long needed = table.shards().get(id.shard()).neededFor(through);
    Route anywhere = new Route(id, needed, eligible, Route.FOR_SCANS, pace.maxWait());
    Deadline deadline = peers.scheduler().deadline(pace.maxWait());
    Refusals refusals = new Refusals();
    do {
      List<Node> untried = anywhere.candidates(peers);
      while (!untried.isEmpty()) {
        Node node = take(untried);
        Route route =
            new Route(id, needed, it -> it.name().equals(node.name()), List.of(), Duration.ZERO);
        try {
          return new Answer(node, run(route, program));
        } catch (IsochronException e) {
          // After 72000 the next try starts from the new floor.
          if (!Refusals.isRefusal(e) && e.state() != SqlState.HISTORY_GONE) {
            throw e;
          }
          refusals.add(node, e);
        } finally {
          release(node);
        }
      }
      if (peers.scheduler().awaitDone(failed, GLANCE)) {
        Futures.join(failed);
      }
    } while (!deadline.hasPassed() && !refusals.areFinal(anywhere.candidates(peers)));
    throw refusals.error(id);
  }

  private byte[] run(Route route, Program program) {
    Table now = peers.catalog().state().tables().getOrDefault(table.id(), table);
    if (now.floor() >= through) {
      throw SqlState.ROLLED_BACK.error("the history was truncated while it was moving");
    }
    long first = Math.max(after, now.floor());
    int[] columns = Scan.history(first, through, table.everyValueId()).columns();
    Scan scan =
        new Scan(
            first,
            through,
            true,
            columns,
            KeyRange.ALL,
            List.of(new Scan.LongBound(ColumnIds.SYS_TO, first + 1, through)),
            program instanceof Program.Export);
    try (PageCursor pages = new ShardScan(peers, route, scan, program)) {
      return requireNonNull(pages.next()).bytes();
    }
  }

  /** Spares the engine that answers lookups, and otherwise takes the least busy. */
  private synchronized Node take(List<Node> untried) {
    String lookupEngine = Reads.engineForLookup(table, new ReadOptions(null, Duration.ZERO));
    Node node =
        Collections.min(
            untried,
            Comparator.comparing((Node it) -> !peers.seemsUp(it))
                .thenComparing(it -> it.role().equals(lookupEngine))
                .thenComparing(it -> busy.getOrDefault(it.name(), 0)));
    untried.remove(node);
    busy.merge(node.name(), 1, Integer::sum);
    return node;
  }

  private synchronized void release(Node node) {
    busy.merge(node.name(), -1, Integer::sum);
  }
}
