package io.isochron.gateway.session;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.CommitGuard;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Shards;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a statement that changes a table has read. Every access to a table reports here. If the
 * statement is its whole transaction, it commits only while the few rows that it read in other
 * tables are unchanged. One that reads more has their snapshot instead. Thread-safe.
 */
public final class ReadSet implements CommitGuard, AutoCloseable {
  /** More would hardly ever be unchanged in a busy table. */
  private static final int MOST_KEYS = 64;

  private static final int MOST_RENEWALS = 4;

  /** How far its reads of other tables bind a statement's commit. */
  enum Binding {
    /** Not at all, since it is one of several in its transaction. */
    NONE,
    /** Unless it scans. It has been answered by then, and so cannot run again. */
    ANSWERED,
    /** Unless it scans. */
    UNLESS_SCANNED,
    /** Also if a scan stands in for a read of few rows, which no copy could answer at once. */
    WITH_STAND_INS
  }

  /** A read that can be made again. */
  public interface Repeatable {
    /** Whether it finds the same versions of the same rows at a later delta. */
    boolean findsSame(Table table, long delta);
  }

  private record Read(Table table, Repeatable again) {}

  private final Transaction transaction;
  private final int changed;
  private final Map<Integer, Long> shards = new TreeMap<>();
  private final Set<Integer> askedForFew = new HashSet<>();
  private final List<Read> reads = new ArrayList<>();
  private Binding binding;

  /** The statement's delta. What it reads at any other cannot change. */
  private @Nullable Long delta;

  private long keyCount;
  private boolean scanned;
  private int renewals;
  private Runnable letGo = () -> {};

  ReadSet(Transaction transaction, int changed, Binding binding) {
    this.transaction = transaction;
    this.changed = changed;
    this.binding = binding;
  }

  synchronized void readsAt(long statementDelta) {
    delta = delta == null ? statementDelta : delta;
  }

  private boolean binds(Table table, long at) {
    return binding != Binding.NONE && table.id() != changed && delta != null && delta == at;
  }

  /** The statement has looked up some keys. */
  public synchronized void lookedUp(
      Table table, long at, BytesVector keys, Supplier<Repeatable> again) {
    transaction.lookedUp(table, keys);
    if (binds(table, at)) {
      keyCount += keys.size();
      if (keyCount > MOST_KEYS) {
        binding = Binding.NONE;
        return;
      }
      for (int row = 0; row < keys.size(); row++) {
        add(table, table.sharding().of(keys, row));
      }
      note(table, again);
    }
  }

  /** It is about to read by a key's first columns or by an index, which may turn into a scan. */
  public synchronized void asksForFew(Table table, long at, List<Integer> within) {
    askedForFew.add(table.id());
    if (binds(table, at)) {
      within.forEach(shard -> add(table, shard));
    }
    transaction.mayTakeLong();
  }

  /** Such a read has found its rows. */
  public synchronized void foundFew(Table table, long at, Supplier<Repeatable> again) {
    if (binds(table, at)) {
      note(table, again);
    }
  }

  /** It is about to scan a shard. */
  public synchronized void scans(Table table, long at, int shard) {
    if (delta != null && delta == at) {
      scanned = true;
      if (binding != Binding.WITH_STAND_INS || !askedForFew.contains(table.id())) {
        binding = Binding.NONE;
      } else if (binds(table, at)) {
        add(table, shard);
      }
    }
    transaction.mayTakeLong();
  }

  private void add(Table table, int shard) {
    shards.merge(table.id(), Shards.bit(shard), (some, others) -> some | others);
  }

  private void note(Table table, Supplier<Repeatable> again) {
    if (binding == Binding.ANSWERED && reads.size() <= MOST_KEYS) {
      reads.add(new Read(table, again.get()));
    }
  }

  /** The other tables, unless it scanned any, which may take too long for their writers to wait. */
  public synchronized List<Integer> quicklyRead() {
    return scanned ? List.of() : List.copyOf(shards.keySet());
  }

  @Override
  public synchronized Command wrap(Command commit) {
    return binding == Binding.NONE || delta == null || shards.isEmpty()
        ? commit
        : new Command.IfUnchanged(delta, new TreeMap<>(shards), commit);
  }

  /**
   * The catalog knows only which shards have changed. So a statement that cannot run again reads
   * its rows once more, while their writers wait, and commits if they are the same.
   */
  @Override
  public synchronized boolean renew() {
    if (binding != Binding.ANSWERED
        || delta == null
        || reads.size() > MOST_KEYS
        || renewals++ == MOST_RENEWALS) {
      return false;
    }
    close();
    letGo = transaction.holdStill(quicklyRead());
    CatalogState state = transaction.freshState();
    long then = delta;
    long now = state.lastDelta();
    for (Read read : reads) {
      Table table = state.tables().get(read.table.id());
      if (table == null
          || !table.existsAt(now)
          || !table.schemaAt(now).equals(read.table.schemaAt(then))
          || !read.again.findsSame(table, now)) {
        return false;
      }
    }
    delta = now;
    return true;
  }

  /** Lets the writers go on that {@link #renew} has kept waiting. */
  @Override
  public synchronized void close() {
    letGo.run();
    letGo = () -> {};
  }
}
