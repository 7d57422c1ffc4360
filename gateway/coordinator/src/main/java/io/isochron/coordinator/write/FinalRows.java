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
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.DerivedStreams;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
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

  /** The folded and restated rows stand for changes that the statements have counted. */
  private record Stagers(Stager folded, Stager restated, Stager actions) {}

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

  /** The same, before any action. */
  private StagedChanges.Streams folded;

  /** By shard, how many staged upserts {@code newer_by} leaves out. */
  private final Map<CopyId, Long> late = new ConcurrentSkipListMap<>();

  /** The shards in which that is all of them, and which the write so does not change. */
  private final Set<CopyId> unchanged = new ConcurrentSkipListSet<>();

  FinalRows(
      Writes writes, long write, long epoch, StagedChanges.Streams statements, Duration maxWait) {
    this.writes = writes;
    this.write = write;
    this.epoch = epoch;
    this.maxWait = maxWait;
    this.statements =
        statements.withStaged(discardingEarlier(statements.staged(), statements.staged()));
    all = this.statements;
    folded = all;
  }

  private Stagers stagers() {
    if (stagers == null) {
      long stream = DerivedStreams.of(epoch);
      stagers =
          new Stagers(
              writes.stager(write, stream, 0, false, maxWait),
              writes.stager(write, stream, DerivedStreams.FIRST_RESTATED, false, maxWait),
              writes.stager(write, stream, DerivedStreams.FIRST_OF_ACTIONS, true, maxWait));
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
      if (!how.hasWork() && !how.isConditional()) {
        continue;
      }
      WholeRows whole = rules.apply(table);
      Consumer<Batch> sink = rows -> add(table, whole, rows, Stagers::folded);
      NewerByFold newer = new NewerByFold(table, whole, readBack(statements, table, rules));
      NodeFold byNode = new NodeFold(writes, write, how, whole);
      GatewayFold here =
          new GatewayFold(
              write, how, readBack(statements, table, rules), key -> duplicate.apply(table, key));
      Futures.inParallel(
          writes.peers().scheduler(),
          Staged.withChunks(statements.staged()).stream().filter(it -> it.table() == id).toList(),
          SHARDS_AT_ONCE,
          shard -> {
            if (how.isConditional()) {
              late.put(new CopyId(id, shard.shard()), newer.countLateSuperseded(shard.shard()));
            }
            if (how.isConditional() && newer.hasLateUpsert(shard.shard())) {
              if (how.needsGateway()) {
                here.fold(shard.shard(), _ -> {}); // For the changes that it refuses.
              }
              restate(table, whole, newer, shard.shard());
            } else if (how.hasWork() && (how.needsGateway() || !byNode.fold(shard, sink))) {
              here.fold(shard.shard(), sink);
            }
          });
    }
    takeIn();
    folded = all;
  }

  private void restate(Table table, WholeRows rules, NewerByFold newer, int shard) {
    CopyId id = new CopyId(table.id(), shard);
    unchanged.add(id);
    late.merge(
        id,
        newer.restate(
            shard,
            rows -> {
              unchanged.remove(id);
              add(table, rules, rows, Stagers::restated);
            }),
        Long::sum);
  }

  private void add(Table table, WholeRows rules, Batch rows, Function<Stagers, Stager> to) {
    rules.check(rows);
    ShardedBatch.inPieces(
        rows,
        piece -> {
          ShardedBatch sharded = ShardedBatch.of(piece, table.sharding());
          Locks.holding(folding, () -> to.apply(stagers()).add(table.id(), sharded));
        });
  }

  /** Sends the derived rows so far to the nodes, and has later reads see them. */
  private void takeIn() {
    all = statements.withStaged(Write.sum(statements.staged(), withdrawn()));
    if (stagers != null) {
      derived =
          Write.sum(
              Write.sum(stagers.folded.drain(), stagers.restated.drain()), stagers.actions.drain());
      all = all.under(discardingEarlier(derived, derived), stagers.actions.nextPlace());
    }
  }

  /** What takes the unchanged shards out of the statements' sums. */
  private List<Staged> withdrawn() {
    return statements.staged().stream()
        .filter(it -> unchanged.contains(new CopyId(it.table(), it.shard())))
        .map(it -> new Staged(it.table(), it.shard(), it.manifest().negated()))
        .toList();
  }

  /** A shard that an action changes after all is in the commit, and so has to be stated anew. */
  private void restateUnchanged(Table table, Batch changes) {
    Batch firsts =
        changes.filter(
            row ->
                unchanged.remove(new CopyId(table.id(), table.sharding().of(changes.keys(), row))));
    if (firsts.rows() > 0) {
      ShardedBatch.inPieces(
          firsts,
          piece -> stagers().restated.add(table.id(), ShardedBatch.of(piece, table.sharding())));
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
      public void add(Table table, Batch changes) {
        if (!unchanged.isEmpty()) {
          restateUnchanged(table, changes);
        }
        super.add(table, changes);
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

  /** How many changes of its statements count. */
  public long changes() {
    return statements.staged().stream().mapToLong(it -> it.manifest().rows()).sum()
        - sum(late.values().stream());
  }

  /** How many upserts {@code newer_by} has left out since the write was shared. */
  long leftOut() {
    return sum(late.values().stream())
        + sum(statements.patches().values().stream().map(Patch::leftOut));
  }

  /** Those of them that its commit's manifests count all the same. */
  long leftOutOfSeals() {
    return sum(late.keySet().stream().filter(it -> !unchanged.contains(it)).map(late::get));
  }

  private static long sum(Stream<Long> counts) {
    return counts.mapToLong(it -> it).sum();
  }

  /** Whether a statement has left out some of a table's columns. */
  public boolean isPatched(int table) {
    return statements.patches().values().stream()
        .anyMatch(it -> it.table() == table && !(it.isConditional() && it.kept().isEmpty()));
  }

  /** The changes to a table, with those of the actions that have finished. */
  StagedRows staged(Table table, Function<Table, WholeRows> rules) {
    return readBack(all, table, rules);
  }

  /** The same without any action. */
  public StagedRows ofStatements(Table table, Function<Table, WholeRows> rules) {
    return readBack(folded, table, rules);
  }

  private StagedChanges readBack(
      StagedChanges.Streams streams, Table table, Function<Table, WholeRows> rules) {
    return new StagedChanges(writes, write, streams, table, rules, maxWait);
  }

  /** What its commit adds to the statements' manifests. */
  List<Staged> additions() {
    return discardingEarlier(
        Write.sum(derived, withdrawn()),
        Stream.concat(statements.staged().stream(), derived.stream()).toList());
  }

  void close() {
    if (stagers != null) {
      stagers.folded.close();
      stagers.restated.close();
      stagers.actions.close();
    }
  }
}
