package io.isochron.coordinator.write;

import io.isochron.catalog.machine.Branches;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.WriteBasis;
import io.isochron.core.batch.Batch;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Locks;
import io.isochron.nodeapi.DerivedStreams;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one COMMIT would save: those of its write's statements, which are frozen, under
 * what it derives from them. First come the rows that {@link #fold} makes whole, and then the
 * changes of foreign keys' actions. Both go to its owner's {@link DerivedStreams derived stream},
 * so they count for no other COMMIT. One thread at a time.
 */
public final class FinalRows {
  private static final int SHARDS_AT_ONCE = 16;

  /** The numbers before this one are for the chunks of folded rows. */
  private static final int FIRST_OF_ACTIONS = 1 << 30;

  /** The folded rows stand for changes that the statements have counted. */
  private record Stagers(Stager folded, Stager actions) {}

  private final Writes writes;
  private final long write;
  private final long epoch;
  private final Duration maxWait;
  private final StagedChanges.Streams statements;
  private final ReentrantLock folding = new ReentrantLock();

  /** Null until something is derived, since it takes a share of the gateway's memory. */
  private @Nullable Stagers stagers;

  /** The sum of the derived chunks, when no action was last running. */
  private List<Staged> derived = List.of();

  /** The statements, and those chunks. */
  private StagedChanges.Streams all;

  FinalRows(
      Writes writes, long write, long epoch, StagedChanges.Streams statements, Duration maxWait) {
    this.writes = writes;
    this.write = write;
    this.epoch = epoch;
    this.maxWait = maxWait;
    this.statements =
        statements.withStaged(discardingEarlier(statements.staged(), statements.staged()));
    all = this.statements;
  }

  private Stagers stagers() {
    if (stagers == null) {
      long stream = DerivedStreams.of(epoch);
      stagers =
          new Stagers(
              writes.stager(write, stream, 0, false, maxWait),
              writes.stager(write, stream, FIRST_OF_ACTIONS, true, maxWait));
    }
    return stagers;
  }

  /** Adds to some manifests that, in some shards, no earlier owner's derived rows count. */
  private List<Staged> discardingEarlier(List<Staged> staged, List<Staged> shards) {
    if (epoch == write) {
      return staged;
    }
    Manifest earlier = DerivedStreams.discardingBefore(epoch);
    return Write.sum(
        staged, shards.stream().map(it -> new Staged(it.table(), it.shard(), earlier)).toList());
  }

  /**
   * Gives each key that was changed with only some columns the row that its changes come to. A node
   * folds a shard where it can, and otherwise this gateway does.
   *
   * @param alone null unless the write has parts, which its first statements could not see
   */
  void fold(
      @Nullable WriteBasis alone,
      Function<Table, WholeRows> rules,
      BiFunction<Table, byte[], IsochronException> duplicate) {
    CatalogState seen = Branches.seenBy(writes.peers().catalog().state(), write);
    for (int id : tables()) {
      Table table = seen.tables().get(id);
      if (table == null || table.droppedAt() != 0) {
        continue;
      }
      FoldRules how = FoldRules.of(table, statements, alone);
      if (!how.hasWork()) {
        continue;
      }
      WholeRows whole = rules.apply(table);
      Consumer<Batch> sink = rows -> addFolded(table, whole, rows);
      NodeFold byNode = new NodeFold(writes, write, how, whole);
      GatewayFold here =
          new GatewayFold(
              write, how, readBack(statements, table, rules), key -> duplicate.apply(table, key));
      Futures.inParallel(
          writes.peers().scheduler(),
          Staged.withChunks(statements.staged()).stream().filter(it -> it.table() == id).toList(),
          SHARDS_AT_ONCE,
          shard -> {
            if (how.needsGateway() || !byNode.fold(shard, sink)) {
              here.fold(shard.shard(), sink);
            }
          });
    }
    takeIn();
  }

  private void addFolded(Table table, WholeRows rules, Batch rows) {
    rules.check(rows);
    ShardedBatch.inPieces(
        rows,
        piece -> {
          ShardedBatch sharded = ShardedBatch.of(piece, table.sharding());
          Locks.holding(folding, () -> stagers().folded.add(table.id(), sharded));
        });
  }

  /** Sends the derived rows so far to the nodes, and has later reads see them. */
  private void takeIn() {
    if (stagers != null) {
      derived = Write.sum(stagers.folded.drain(), stagers.actions.drain());
      all = statements.under(discardingEarlier(derived, derived), stagers.actions.nextPlace());
    }
  }

  /** Begins an action, which changes whole rows. */
  ChangeStream stream(Runnable onFailure) {
    return new StatementStream(onFailure) {
      @Override
      void finishing() {
        takeIn();
      }

      @Override
      public void add(int table, ShardedBatch changes) {
        stagers().actions.add(table, changes);
      }

      @Override
      public StagedRows staged(Table table, Function<Table, WholeRows> rules) {
        return FinalRows.this.staged(table, rules);
      }

      @Override
      public PatchStream patch(Patch patch) {
        throw new IllegalStateException("only whole rows may follow a write's fold");
      }
    };
  }

  /** The ids of the tables that have been changed. */
  public List<Integer> tables() {
    return Staged.withChunks(all.staged()).stream().map(Staged::table).distinct().toList();
  }

  /** How many changes its statements have staged. */
  public long changesSent() {
    return statements.staged().stream().mapToLong(it -> it.manifest().rows()).sum();
  }

  /** Whether a statement has left out some of a table's columns. */
  public boolean isPatched(int table) {
    return statements.patches().values().stream().anyMatch(it -> it.table() == table);
  }

  /** The changes to a table, with those of the actions that have finished. */
  StagedRows staged(Table table, Function<Table, WholeRows> rules) {
    return readBack(all, table, rules);
  }

  /** The same without anything derived. */
  public StagedRows ofStatements(Table table, Function<Table, WholeRows> rules) {
    return readBack(statements, table, rules);
  }

  private StagedChanges readBack(
      StagedChanges.Streams streams, Table table, Function<Table, WholeRows> rules) {
    return new StagedChanges(writes, write, streams, table, rules, maxWait);
  }

  /** What its commit adds to the statements' manifests. */
  List<Staged> additions() {
    return discardingEarlier(
        derived, Stream.concat(statements.staged().stream(), derived.stream()).toList());
  }

  void close() {
    if (stagers != null) {
      stagers.folded.close();
      stagers.actions.close();
    }
  }
}
