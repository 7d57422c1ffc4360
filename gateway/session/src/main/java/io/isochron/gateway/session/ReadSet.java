package io.isochron.gateway.session;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.CommitGuard;
import io.isochron.coordinator.write.Premises;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.IndexKey;
import io.isochron.core.schema.Schema;
import io.isochron.executor.context.FewRows;
import io.isochron.executor.value.ValueOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  /** For whom a table is read. */
  public enum Reader {
    STATEMENT,
    /** A constraint, which the lock protects if the statement has it. */
    CHECK,
    /** The same, for a foreign key that asks only whether a parent's key has a row. */
    CHECK_OF_PRESENCE
  }

  private record Read(Table table, Repeatable again) {}

  private final Transaction transaction;
  private final int changed;
  private final Premises elsewhere = new Premises();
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

  /** Whether its statement is a whole transaction, whose commit checks all that it has read. */
  synchronized boolean guardsAll() {
    return binding == Binding.UNLESS_SCANNED || binding == Binding.WITH_STAND_INS;
  }

  synchronized void readsAt(long statementDelta) {
    delta = delta == null ? statementDelta : delta;
  }

  private boolean binds(Table table, long at) {
    return binding != Binding.NONE && table.id() != changed && delta != null && delta == at;
  }

  /** Where a read must be noted; null if the commit does not depend on it. */
  private @Nullable Premises premisesOf(Reader reader, Table table, long at) {
    if (reader != Reader.STATEMENT || table.id() == changed) {
      return transaction.unlockedReads();
    }
    return binds(table, at) ? elsewhere : null;
  }

  /** Some keys have been looked up. */
  public synchronized void lookedUp(
      Reader reader,
      Table table,
      long at,
      BytesVector keys,
      List<StoredRow> found,
      Supplier<Repeatable> again) {
    if (reader == Reader.STATEMENT && binds(table, at)) {
      keyCount += keys.size();
      binding = keyCount > MOST_KEYS ? Binding.NONE : binding;
      note(table, again);
    }
    Premises premises = premisesOf(reader, table, at);
    if (premises != null && reader == Reader.CHECK_OF_PRESENCE) {
      // A parent that is missing fails the statement, unless no row needs it.
      IntStream.range(0, keys.size())
          .filter(row -> found.get(row).exists())
          .forEach(row -> premises.addPresence(table, keys, row));
    } else if (premises != null) {
      premises.addKeys(table, keys);
    }
  }

  /** A read by a key's first columns or by an index is about to begin. It may turn into a scan. */
  public synchronized void asksForFew(Reader reader, Table table, long at, FewRows wanted) {
    if (reader == Reader.STATEMENT) {
      askedForFew.add(table.id());
    }
    Premises premises = premisesOf(reader, table, at);
    IndexKey by = premises == null ? null : columnsFixedBy(wanted, table);
    if (premises != null && by != null) {
      List<Vector> values = by.columns().stream().map(wanted.values()::get).toList();
      premises.addValues(table, wanted.shards(), by, IndexKey.hashes(values));
    } else if (premises != null) {
      premises.addShards(table, wanted.shards());
    }
    if (reader == Reader.STATEMENT && !transaction.isUnlocked()) {
      transaction.mayTakeLong();
    }
  }

  /** Those of the best index, or the key's first; null if equal values may hash differently. */
  private static @Nullable IndexKey columnsFixedBy(FewRows wanted, Table table) {
    Schema schema = table.schema();
    return Stream.concat(
            table.indexKeys().stream(), Stream.of(new IndexKey(schema.keyIds().subList(0, 1))))
        .filter(key -> wanted.values().keySet().containsAll(key.columns()))
        .filter(
            key ->
                key.columns().stream()
                    .noneMatch(id -> ValueOrder.isLoose(schema.column(id).type())))
        .findFirst()
        .orElse(null);
  }

  /** Such a read has found its rows. */
  public synchronized void foundFew(
      Reader reader, Table table, long at, List<KeyedRow> found, Supplier<Repeatable> again) {
    if (reader == Reader.STATEMENT && binds(table, at)) {
      note(table, again);
    }
    Premises premises = premisesOf(reader, table, at);
    if (premises != null) {
      found.forEach(row -> premises.addKeys(table, BytesVector.of(row.key())));
    }
  }

  /** A shard is about to be scanned. */
  public synchronized void scans(Reader reader, Table table, long at, int shard) {
    if (reader == Reader.STATEMENT && delta != null && delta == at) {
      scanned = true;
      if (binding != Binding.WITH_STAND_INS || !askedForFew.contains(table.id())) {
        binding = Binding.NONE;
      } else if (binds(table, at)) {
        elsewhere.addShards(table, List.of(shard));
      }
    }
    transaction.mayTakeLong();
  }

  private void note(Table table, Supplier<Repeatable> again) {
    if (binding == Binding.ANSWERED && reads.size() <= MOST_KEYS) {
      reads.add(new Read(table, again.get()));
    }
  }

  /** The other tables, unless it scanned any, which may take too long for their writers to wait. */
  public synchronized List<Integer> quicklyRead() {
    return scanned ? List.of() : elsewhere.tables();
  }

  @Override
  public synchronized Command wrap(Command commit) {
    return binding == Binding.NONE || delta == null ? commit : elsewhere.guard(delta, commit);
  }

  /**
   * Of a staged change, the catalog knows only the shards. So a statement that cannot run again
   * reads its rows once more, while their writers wait, and commits if they are the same.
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
