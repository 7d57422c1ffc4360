package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.machine.Branches;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Locks;
import io.isochron.core.schema.Column;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.PatchCalls;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The step before the commit of a write with {@link PatchStream}s. Their rows were filled from the
 * committed table, which is wrong for a key that the write had changed before. A node that has a
 * shard's whole stage finds such keys, and their right rows are staged after everything else.
 */
final class Settlement {
  private static final int SHARDS_AT_ONCE = 16;
  private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PATIENCE = Duration.ofMillis(750);
  private static final Duration PAUSE = Duration.ofMillis(50);

  /** A node is given time to read a stage at this rate. */
  private static final long SLOWEST_BYTES_A_SECOND = 10 << 20;

  private final Writes writes;
  private final Peers peers;
  private final Hedging hedging;
  private final long write;
  private final Map<Long, Patch> patches;
  private final Function<Table, WholeRows> rules;
  private final Duration maxWait;
  private final Stager stager;
  private final ReentrantLock staging = new ReentrantLock();

  Settlement(
      Writes writes,
      long write,
      long stream,
      Map<Long, Patch> patches,
      Function<Table, WholeRows> rules,
      Duration maxWait) {
    this.write = write;
    this.patches = patches;
    this.rules = rules;
    this.maxWait = maxWait;
    this.writes = writes;
    peers = writes.peers();
    hedging = writes.hedging();
    stager = writes.stager(write, stream, 0, false, maxWait);
  }

  /** Returns what it has staged on top of the write's changes. */
  List<Staged> run(List<Staged> staged) {
    try {
      CatalogState seen = Branches.seenBy(peers.catalog().state(), write);
      Set<Integer> tables =
          patches.values().stream()
              .filter(patch -> !patch.kept().isEmpty())
              .map(Patch::table)
              .flatMap(id -> Stream.ofNullable(seen.tables().get(id)))
              .filter(table -> table.droppedAt() == 0)
              .map(Table::id)
              .collect(Collectors.toSet());
      List<Staged> shards =
          Staged.withChunks(staged).stream().filter(it -> tables.contains(it.table())).toList();
      // Until it is sealed, no one node need have all of a shard's stage.
      List<Command.Seal> seals =
          new Sealing(peers, write, shards).gather(peers.scheduler().deadline(maxWait));
      Futures.inParallel(peers.scheduler(), seals, SHARDS_AT_ONCE, this::settle);
      return stager.drain();
    } finally {
      stager.close();
    }
  }

  private void settle(Command.Seal seal) {
    CatalogState state = writes.stateOf(write);
    Write.requireOpen(state, write);
    Staged staged = seal.staged();
    Table table = requireNonNull(state.tables().get(staged.table()));
    WholeRows whole = rules.apply(table);
    Map<Long, Patch> own = new TreeMap<>(patches);
    own.values().removeIf(patch -> patch.table() != table.id());
    int[] required =
        table.schema().columns().stream()
            .filter(Column::notNull)
            .mapToInt(Column::id)
            .sorted()
            .toArray();
    byte[] defaults = PackedBatch.pack(whole.defaults());
    CopyId shard = new CopyId(table.id(), staged.shard());
    for (long hash = 0; hash < PatchCalls.HASHES; ) {
      PatchCalls.Settled reply =
          ask(
              new PatchCalls.Settle(
                  write,
                  shard,
                  staged.manifest(),
                  own,
                  table.schemas().getLast(),
                  defaults,
                  required,
                  hash),
              seal.sealers());
      Batch rows = PackedBatch.wrap(new ByteSource(reply.rows())).unpack();
      if (rows.rows() > 0) {
        whole.check(rows);
        ShardedBatch.inPieces(
            rows,
            piece -> {
              ShardedBatch sharded = ShardedBatch.of(piece, table.sharding());
              Locks.holding(staging, () -> stager.add(table.id(), sharded));
            });
      }
      hash = reply.nextHash();
    }
  }

  /** The holders take turns at being asked first, so that they share the work. */
  private PatchCalls.Settled ask(PatchCalls.Settle request, List<Boot> sealers) {
    Deadline deadline = peers.scheduler().deadline(maxWait);
    Duration reading = Duration.ofSeconds(request.staged().bytes() / SLOWEST_BYTES_A_SECOND);
    Map<String, String> refusals = new TreeMap<>();
    do {
      CatalogState state = peers.catalog().state();
      Write.requireOpen(state, write);
      List<Node> nodes = Peers.holders(state, request.shard());
      Collections.rotate(nodes, request.shard().shard());
      Peers.standIns(state, request.shard()).stream()
          .filter(node -> sealers.stream().anyMatch(boot -> boot.node().equals(node.name())))
          .forEach(nodes::add);
      List<PatchCalls.Settled> answer = new ArrayList<>();
      if (hedging.ask(
          peers.upFirst(nodes),
          PATIENCE.plus(reading),
          node -> peers.call(node, PatchCalls.SETTLE, request, FIRST_TIMEOUT.plus(reading)),
          answer::add,
          (node, e) -> refusals.put(node.name(), String.valueOf(e.getMessage())))) {
        return answer.getFirst();
      }
      peers.scheduler().sleep(PAUSE);
    } while (!deadline.hasPassed());
    throw SqlState.UNAVAILABLE.error(
        "the write's stage could not be read within max_wait, and nothing was saved " + refusals);
  }
}
