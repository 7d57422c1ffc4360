package io.isochron.gateway.session;

import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A write's own earlier changes, as far as they fit in memory, for the later changes that depend on
 * them. Batches are only kept as they come, and indexed when someone asks, so a load pays nothing.
 */
public final class Overlay {
  /** The most that one write keeps, over all its tables. */
  static final long MAX_BYTES = 32 << 20;

  /** Roughly what a row takes in the index, and a batch as objects, beyond their values. */
  private static final int ROW_OVERHEAD = 128;

  private static final int BATCH_OVERHEAD = 512;

  /** Stands for the delta of a row that has none yet. */
  private static final long STAGED = Long.MAX_VALUE;

  /**
   * Some changes. If they named only some columns, {@code over} lays one of them over an earlier
   * row.
   */
  private record Noted(Batch batch, @Nullable BiFunction<Batch, StoredRow, Batch> over) {}

  private static final class Changes {
    final List<Noted> running = new ArrayList<>();
    final List<Noted> unindexed = new ArrayList<>();
    final NavigableMap<byte[], StoredRow> rows = new TreeMap<>(Arrays::compareUnsigned);
    long bytes;
    long runningBytes;
  }

  private final Map<Integer, Changes> tables = new HashMap<>();

  /** The tables whose changes are not all here, each with the reason. */
  private final Map<Integer, String> hidden = new HashMap<>();

  private final Set<Integer> changed = ConcurrentHashMap.newKeySet();
  private final Set<Integer> overflowing = new HashSet<>();
  private final Hold memory;
  private @Nullable String allHidden;
  private long bytes;

  Overlay(Account account) {
    memory = account.hold("a write's own changes");
  }

  /** Notes changes of the running statement, which sees them no more than in PostgreSQL. */
  public void add(int table, Batch batch) {
    add(table, batch, () -> new Noted(batch, null));
  }

  /**
   * As {@link #add(int, Batch)}, for rows whose omitted columns are those of the committed table.
   */
  public void addPatch(int table, Batch batch, BiFunction<Batch, StoredRow, Batch> over) {
    add(table, batch, () -> new Noted(batch, over));
  }

  /** As {@link #add(int, Batch)}, for a batch whose memory will be used again. */
  public void addCopy(int table, Batch batch) {
    add(
        table,
        batch,
        () -> new Noted(batch.select(IntStream.range(0, batch.rows()).toArray(), null), null));
  }

  /** Whether it still keeps the running statement's changes to a table. */
  public synchronized boolean mayKeep(int table) {
    return isComplete(table) && !overflowing.contains(table);
  }

  private synchronized void add(int table, Batch batch, Supplier<Noted> kept) {
    if (batch.rows() > 0) {
      changed.add(table);
    }
    if (!mayKeep(table)) {
      return;
    }
    Changes changes = tables.computeIfAbsent(table, _ -> new Changes());
    long size = batch.byteSize() + BATCH_OVERHEAD + (long) ROW_OVERHEAD * batch.rows();
    if (bytes + size > MAX_BYTES || !memory.trySet(bytes + size, Need.LASTING)) {
      overflowing.add(table);
      changes.running.clear();
      forget(changes, changes.runningBytes);
    } else {
      changes.running.add(kept.get());
      changes.bytes += size;
      changes.runningBytes += size;
      bytes += size;
    }
  }

  private void forget(Changes changes, long size) {
    changes.bytes -= size;
    bytes -= size;
    memory.set(bytes);
  }

  /** Shows the running statement's changes to a table to the statements after it. */
  public synchronized void endStatement(int table) {
    Changes changes = tables.get(table);
    if (changes == null) {
      return;
    }
    changes.unindexed.addAll(changes.running);
    changes.runningBytes = 0;
    changes.running.clear();
    if (overflowing.remove(table)) {
      hidden.put(
          table,
          "the gateway has too little memory to keep track of all that this write has changed");
      tables.remove(table);
      forget(changes, changes.bytes);
    }
  }

  /** From now on, other connections may change any table in this write. */
  synchronized void share() {
    allHidden = "other connections may have changed it in this write";
    tables.clear();
    close();
  }

  /** Nothing more will be kept. */
  void close() {
    memory.close();
  }

  /** Whether this connection has changed any row of a table. */
  boolean hasChanged(int table) {
    return changed.contains(table);
  }

  public synchronized boolean isComplete(int table) {
    return allHidden == null && !hidden.containsKey(table);
  }

  /**
   * The last change to each key by earlier statements, with a delete as an absent row. Refuses if
   * there may be others. The result holds until the running statement ends.
   */
  public synchronized NavigableMap<byte[], StoredRow> of(Table table) {
    if (!isComplete(table.id())) {
      throw SqlState.NOT_SUPPORTED
          .error(
              "this change depends on the staged rows of \"%s\", but %s"
                  .formatted(table.name(), allHidden == null ? hidden.get(table.id()) : allHidden))
          .with(
              IsochronException.Field.HINT,
              "Send whole rows by COPY or UPSERT and delete by key, or use a write of its own.");
    }
    Changes changes = tables.computeIfAbsent(table.id(), _ -> new Changes());
    changes.unindexed.forEach(noted -> index(noted, changes.rows));
    changes.unindexed.clear();
    return changes.rows;
  }

  private static void index(Noted noted, Map<byte[], StoredRow> rows) {
    Batch batch = noted.batch;
    LongVector ops = batch.longs(ColumnIds.OP);
    for (int row = 0; row < batch.rows(); row++) {
      byte[] key = batch.keys().get(row);
      StoredRow earlier = noted.over == null ? null : rows.get(key);
      if (ops.get(row) == ColumnIds.DELETE) {
        rows.put(key, StoredRow.ABSENT);
      } else if (noted.over == null || earlier == null) {
        rows.put(key, StoredRow.of(STAGED, batch, row));
      } else {
        rows.put(
            key, StoredRow.of(STAGED, noted.over.apply(batch.slice(row, row + 1), earlier), 0));
      }
    }
  }
}
