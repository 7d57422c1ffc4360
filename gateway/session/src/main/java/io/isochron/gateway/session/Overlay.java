package io.isochron.gateway.session;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.StagedRows;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import io.isochron.core.schema.Backfill;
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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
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
  private static final int ENTRY_BYTES = 40;

  /**
   * Some changes. If they named only some columns, {@code over} lays one of them over an earlier
   * row.
   */
  private record Noted(Batch batch, @Nullable BiFunction<Batch, StoredRow, Batch> over) {}

  /** The finished statements' changes to one table. */
  private static final class Changes {
    final List<Layer> layers = new ArrayList<>();
    Version rows = new Version(new TreeMap<>(Arrays::compareUnsigned));

    /** How many of the layers are in {@link #rows}. */
    int indexed;

    /** The rows, in a map that no open cursor reads. */
    NavigableMap<byte[], StoredRow> writable() {
      if (rows.readers.get() > 0) {
        rows = new Version(new TreeMap<>(rows.byKey));
      }
      return rows.byKey;
    }
  }

  private record Version(NavigableMap<byte[], StoredRow> byKey, AtomicInteger readers) {
    Version(NavigableMap<byte[], StoredRow> byKey) {
      this(byKey, new AtomicInteger());
    }
  }

  private final Map<Integer, Changes> tables = new HashMap<>();

  /** The tables whose changes did not all fit. */
  private final Set<Integer> hidden = new HashSet<>();

  private final Set<Integer> changed = ConcurrentHashMap.newKeySet();

  /** By table, the event that its next change is to record. */
  private final Map<Integer, AuditEvent> owed = new TreeMap<>();

  /** What undoes each step since the oldest savepoint; null if there is no savepoint. */
  private @Nullable List<Runnable> undo;

  private final Hold memory;
  private boolean shared;
  private long bytes;

  Overlay(Account account) {
    memory = account.hold("a write's own changes");
  }

  /** Begins a statement's changes to a table. It sees them no more than in PostgreSQL. */
  public Layer begin(int table) {
    return new Layer(table);
  }

  /** Has an event recorded if the write goes on to change a table, or is shared. */
  public synchronized void owe(int table, AuditEvent event) {
    if (owed.putIfAbsent(table, event) == null) {
      onRewind(() -> owed.remove(table));
    }
  }

  /** Hands over the events that are owed for some tables. */
  synchronized List<AuditEvent> takeOwed(IntPredicate isWanted) {
    List<AuditEvent> due = new ArrayList<>();
    for (int table : List.copyOf(owed.keySet())) {
      AuditEvent event = isWanted.test(table) ? owed.remove(table) : null;
      if (event != null) {
        due.add(event);
        onRewind(() -> owed.put(table, event));
      }
    }
    return due;
  }

  /** Gives the rows so far the default of a column that has just been added to their table. */
  public synchronized void addColumn(int table, Backfill backfill) {
    Changes changes = tables.get(table);
    if (changes != null) {
      Layer layer = new Layer(table);
      layer.added = backfill;
      layer.pushOnto(changes);
    }
  }

  /** One statement's changes to one table. Thread-safe. */
  public final class Layer {
    private final int table;
    private final List<Noted> noted = new ArrayList<>();

    /** For an indexed layer that may be undone, the row that each of its keys had before. */
    private final Map<byte[], @Nullable StoredRow> replaced =
        new TreeMap<>(Arrays::compareUnsigned);

    /** In place of changes, a column that the statement has added with a default. */
    private @Nullable Backfill added;

    private long size;
    private boolean hasRows;
    private boolean overflowed;
    private boolean undoable;
    private boolean ended;

    private Layer(int table) {
      this.table = table;
    }

    public void add(Batch batch) {
      note(batch, () -> new Noted(batch, null));
    }

    /** As {@link #add}, for rows whose omitted columns are those of the committed table. */
    public void addPatch(Batch batch, BiFunction<Batch, StoredRow, Batch> over) {
      note(batch, () -> new Noted(batch, over));
    }

    /** As {@link #add}, for a batch whose memory will be used again. */
    public void addCopy(Batch batch) {
      note(
          batch,
          () -> new Noted(batch.select(IntStream.range(0, batch.rows()).toArray(), null), null));
    }

    /** Whether it still keeps the batches that it is given. */
    public boolean mayKeep() {
      synchronized (Overlay.this) {
        return !ended && !overflowed && isComplete(table);
      }
    }

    private void note(Batch batch, Supplier<Noted> kept) {
      synchronized (Overlay.this) {
        hasRows |= batch.rows() > 0;
        if (!mayKeep()) {
          return;
        }
        long more = batch.byteSize() + BATCH_OVERHEAD + (long) ROW_OVERHEAD * batch.rows();
        if (bytes + more > MAX_BYTES || !memory.trySet(bytes + more, Need.LASTING)) {
          overflowed = true;
          forget();
        } else {
          noted.add(kept.get());
          size += more;
          bytes += more;
        }
      }
    }

    private void forget() {
      noted.clear();
      bytes -= size;
      size = 0;
      if (!shared) {
        memory.set(bytes);
      }
    }

    /** Shows the changes to later statements. */
    public void finish() {
      synchronized (Overlay.this) {
        ended = true;
        if (hasRows && changed.add(table)) {
          onRewind(() -> changed.remove(table));
        }
        if (overflowed) {
          hide(table);
        } else if (!noted.isEmpty() && !shared) {
          pushOnto(tables.computeIfAbsent(table, _ -> new Changes()));
        }
      }
    }

    private void pushOnto(Changes changes) {
      changes.layers.add(this);
      undoable = undo != null;
      onRewind(() -> removeFrom(changes));
    }

    /** Forgets the changes of a statement that has failed. Does nothing after {@link #finish}. */
    public void fail() {
      synchronized (Overlay.this) {
        if (!ended) {
          ended = true;
          forget();
        }
      }
    }

    private void removeFrom(Changes changes) {
      changes.layers.removeLast();
      changes.indexed = Math.min(changes.indexed, changes.layers.size());
      replaced.forEach((key, row) -> changes.writable().compute(key, (_, _) -> row));
      forget();
    }

    private void indexInto(Map<byte[], StoredRow> rows) {
      Backfill column = added;
      if (column != null) {
        if (undoable) {
          replaced.putAll(rows);
        }
        rows.replaceAll((_, row) -> column.addTo(row));
      }
      for (Noted each : noted) {
        Batch batch = each.batch;
        LongVector ops = batch.longs(ColumnIds.OP);
        for (int row = 0; row < batch.rows(); row++) {
          byte[] key = batch.keys().get(row);
          StoredRow earlier = each.over == null ? null : rows.get(key);
          StoredRow next;
          if (ops.get(row) == ColumnIds.DELETE) {
            next = StoredRow.ABSENT;
          } else if (each.over == null || earlier == null) {
            next = StoredRow.of(StagedRows.UNCOMMITTED, batch, row);
          } else {
            next =
                StoredRow.of(
                    StagedRows.UNCOMMITTED, each.over.apply(batch.slice(row, row + 1), earlier), 0);
          }
          StoredRow before = rows.put(key, next);
          if (undoable && !replaced.containsKey(key)) {
            replaced.put(key, before);
          }
        }
      }
    }
  }

  /** Earlier changes are of no more use, unless a savepoint can bring them back into sight. */
  private void hide(int table) {
    if (hidden.add(table)) {
      onRewind(() -> hidden.remove(table));
    }
    Changes useless = undo == null ? tables.remove(table) : null;
    if (useless != null) {
      useless.layers.forEach(Layer::forget);
    }
  }

  private void onRewind(Runnable step) {
    if (undo != null) {
      undo.add(step);
    }
  }

  /** Sets a savepoint, between statements. */
  synchronized int mark() {
    undo = undo == null ? new ArrayList<>() : undo;
    return undo.size();
  }

  /** Undoes the statements that have finished since a savepoint. */
  synchronized void rewind(int mark) {
    while (undo != null && undo.size() > mark) {
      undo.removeLast().run();
    }
  }

  /** No savepoint is left. */
  synchronized void forgetMarks() {
    undo = null;
    for (Changes changes : tables.values()) {
      // Those before the last that could not be undone have been passed already.
      for (int i = changes.layers.size() - 1; i >= 0 && changes.layers.get(i).undoable; i--) {
        changes.layers.get(i).undoable = false;
      }
    }
    hidden.forEach(this::hide);
  }

  /** From now on, other connections may change any table in this write. */
  synchronized void share() {
    shared = true;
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

  public synchronized boolean isShared() {
    return shared;
  }

  /** Whether any finished statement of the write may have changed a table, on any connection. */
  public synchronized boolean mayHaveChanged(int table) {
    return shared || hasChanged(table);
  }

  /** Refuses a change that depends on a table's rows, if other connections may be changing them. */
  public synchronized void requireUnshared(Table table) {
    if (shared) {
      throw SqlState.NOT_SUPPORTED
          .error(
              "this change depends on the staged rows of \"%s\", but other connections may have changed it in this write"
                  .formatted(table.name()))
          .with(
              IsochronException.Field.HINT,
              "Send whole rows by COPY or UPSERT and delete by key, or use a write of its own.");
    }
  }

  /** Whether it has all the write's changes to a table. If not, only the nodes have them. */
  public synchronized boolean isComplete(int table) {
    return !shared && !hidden.contains(table);
  }

  /**
   * The finished statements' changes to a table that {@link #isComplete}. The caller must close
   * them, and later statements leave them as they are until then.
   */
  public synchronized StagedRows of(Table table) {
    invariant(isComplete(table.id()), "an overlay is read only while it has every change");
    Changes changes = tables.computeIfAbsent(table.id(), _ -> new Changes());
    while (changes.indexed < changes.layers.size()) {
      changes.layers.get(changes.indexed++).indexInto(changes.writable());
    }
    Version version = changes.rows;
    // The next change may have to copy the map, and leave this one to its reader.
    Hold copy = memory.another();
    copy.set((long) ENTRY_BYTES * version.byKey.size());
    version.readers.incrementAndGet();
    return new OverlayRows(
        version.byKey,
        table.sharding(),
        () -> {
          version.readers.decrementAndGet();
          copy.close();
        });
  }
}
