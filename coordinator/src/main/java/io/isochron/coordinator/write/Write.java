package io.isochron.coordinator.write;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Staged;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.engine.CopyId;
import io.isochron.protocol.StageCalls.Fate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An open write, as the connection that opened it holds it. One thread at a time. */
public final class Write {
  private final Writes writes;
  private final long id;
  private final String user;
  private final Duration maxWait;
  private final Set<Integer> tables;
  private @Nullable String label;
  private @Nullable Long readDelta;
  private boolean shared;
  private boolean ended;

  /** Carries every statement until the write is shared. Its id is the lowest, so it comes first. */
  private final Stager own;

  private final Pocket pocket;

  Write(Writes writes, long id, String user, Command.Claim claim, Duration maxWait) {
    this.writes = writes;
    this.id = id;
    this.user = user;
    this.maxWait = maxWait;
    tables = new TreeSet<>(claim.tables());
    label = claim.label();
    readDelta = claim.readDelta();
    shared = claim.shared();
    own = new Stager(writes.peers(), writes.couriers(), id, id, maxWait);
    pocket = new Pocket(writes.couriers());
  }

  public long id() {
    return id;
  }

  /** Whether other connections may have staged changes too. */
  public boolean isShared() {
    return shared;
  }

  /** Takes more tables, a label, or the right to be joined. Free if it asks for nothing new. */
  public void extend(Command.Claim claim) {
    readDelta = claim.readDelta() == null ? readDelta : claim.readDelta();
    boolean newLabel = claim.label() != null && !claim.label().equals(label);
    if (newLabel || !tables.containsAll(claim.tables()) || claim.shared() && !shared) {
      writes.leases().submitUnsaved(new Command.Extend(id, claim), maxWait);
      tables.addAll(claim.tables());
      label = newLabel ? claim.label() : label;
      if (claim.shared() && !shared) {
        share();
      }
    }
  }

  /** Tells the catalog what has been staged so far, since other connections learn of it there. */
  private void share() {
    shared = true;
    List<Staged> mine = staging().drain();
    if (!mine.isEmpty()) {
      writes.openStream(id, user, mine.getFirst().table(), readDelta, maxWait).finish(mine);
    }
  }

  /** Begins a statement that changes a table which this write holds. */
  public ChangeStream stream(int table) {
    invariant(tables.contains(table), "a write changes only the tables that it holds");
    if (shared) {
      // Only the catalog can order this statement among those of other connections.
      return writes.join(id, user, table, readDelta, maxWait);
    }
    requireOpen(writes.peers().catalog().state(), id);
    return new StatementStream(this::rollBack) {
      @Override
      public void add(int table, ShardedBatch changes) {
        Write.this.add(table, changes);
      }

      @Override
      public List<Fate> fates(int table, BytesVector keys) {
        return new StagedChanges(writes.peers(), id, staging().drain(), _ -> true, maxWait)
            .fates(table, keys);
      }
    };
  }

  void add(int table, ShardedBatch changes) {
    if (!pocket.offer(table, changes)) {
      staging().add(table, changes);
    }
  }

  /** Its own stream, once that has every change so far. */
  private Stager staging() {
    pocket.spill(own::add);
    return own;
  }

  /**
   * Seals and commits, and returns the write's delta. The write is over either way: after {@code
   * OUTCOME_UNKNOWN} it may have committed, and after any other error it has not.
   */
  public long commit(@Nullable String fingerprint) {
    try {
      CatalogState state = writes.peers().catalog().state();
      requireOpen(state, id);
      List<Command.Rows> few = shared ? null : pocket.pack(state);
      if (few != null) {
        long delta = writes.run(new Command.CommitRows(id, few, fingerprint), maxWait).delta();
        end();
        return delta;
      }
      List<Staged> mine = shared ? List.of() : staging().drain();
      Sealing sealing = new Sealing(writes.peers(), id, sum(mine, stagedByOthers()));
      Deadline deadline = writes.peers().scheduler().deadline(maxWait);
      while (true) {
        Command commit = new Command.Commit(id, mine, sealing.gather(deadline), fingerprint);
        try {
          long delta = writes.run(commit, maxWait).delta();
          end();
          return delta;
        } catch (IsochronException e) {
          // UNAVAILABLE means that a sealer has restarted since it sealed.
          if (e.state() != SqlState.UNAVAILABLE || deadline.hasPassed()) {
            throw e;
          }
        }
      }
    } finally {
      // After an unknown outcome this races with the commit in the same log, so exactly one wins.
      rollBack();
    }
  }

  /** Ends the write unless it has ended. If the catalog is away, the locks go when it is back. */
  public void rollBack() {
    if (!ended) {
      end();
      writes.leases().abort(id);
    }
  }

  private void end() {
    ended = true;
    own.close();
    writes.leases().drop(id);
  }

  private List<Staged> stagedByOthers() {
    Catalog catalog = writes.peers().catalog();
    OpenWrite open =
        requireOpen(
            shared ? Futures.join(catalog.fresh(Leases.atLeastAMoment(maxWait))) : catalog.state(),
            id);
    if (!open.streams().isEmpty()) {
      throw SqlState.ROLLED_BACK.error(
          "write " + id + " was rolled back because a joined stream was still running at COMMIT");
    }
    if (readDelta != null) {
      // The tables that other connections took must not have changed since this one's delta either.
      extend(new Command.Claim(open.tables(), readDelta, null, shared));
    }
    return open.staged();
  }

  private static List<Staged> sum(List<Staged> some, List<Staged> others) {
    Map<CopyId, Manifest> sums = new TreeMap<>();
    Stream.concat(some.stream(), others.stream())
        .forEach(
            it -> sums.merge(new CopyId(it.table(), it.shard()), it.manifest(), Manifest::plus));
    return staged(sums);
  }

  static List<Staged> staged(Map<CopyId, Manifest> manifests) {
    return manifests.entrySet().stream()
        .map(it -> new Staged(it.getKey().table(), it.getKey().shard(), it.getValue()))
        .toList();
  }

  /** The write as it stands in a state that has seen it open. */
  static OpenWrite requireOpen(CatalogState state, long write) {
    OpenWrite open = state.writes().get(write);
    if (open == null) {
      throw SqlState.ROLLED_BACK.error(
          "write " + write + " was rolled back and nothing was saved; run the transaction again");
    }
    return open;
  }
}
