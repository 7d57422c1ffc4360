package io.isochron.gateway.change;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.coordinator.write.ChangeStream;
import io.isochron.coordinator.write.ShardedBatch;
import io.isochron.coordinator.write.StagedRows;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.executor.context.OpenTable;
import io.isochron.gateway.read.OverlaidTable;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.TableAccess;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.Overlay;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.settings.Settings;
import io.isochron.sql.statement.TableName;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One statement's changes to one table, which it holds from its start. One thread at a time. */
final class TableWriter {
  /**
   * So many inserts, or changes of only some columns, need only plain lookups, in one round trip.
   */
  private static final int FEW_ROWS = Batch.ROWS;

  private final SessionState session;
  private final Overlay overlay;
  private final Overlay.Layer layer;
  private final ChangeStream stream;
  private final TableAccess committed;

  /** The keys that this statement has inserted, or has deleted ahead of partial rows. */
  private final KeySet keys;

  private final Hold keyMemory;
  private final Hold rowMemory;

  private @Nullable PatchWriter patches;
  private @Nullable StagedRows staged;
  private @Nullable AbsenceCheck absence;
  private long rows;

  /** Takes the table. The caller must end with {@link #finish} or {@link #fail}. */
  TableWriter(SessionState session, TableName name, CatalogState fresh) {
    Settings settings = session.settings();
    Table named = ReadRules.latest(fresh, session.searchPath(), name);
    int id = named.id();
    this.session = session;
    stream = session.transaction().stream(id, settings);
    overlay = session.transaction().overlay();
    layer = overlay.begin(id);
    // Nobody else can change the table from the delta of a state that shows the lock. A write
    // without the lock keeps to the state that its commit will be checked against.
    CatalogView locked =
        session.transaction().isUnlocked()
            ? CatalogView.of(fresh)
            : session.definitions().over(session.cluster().catalog().state());
    Table table = locked.state().tables().get(id);
    if (table == null || table.droppedAt() != 0 || !table.name().equals(named.name())) {
      stream.fail();
      throw SqlState.ROLLED_BACK.error("the write was rolled back, and its table has gone");
    }

    try {
      locked.requireUntagged(table);
    } catch (IsochronException e) {
      stream.fail();
      throw e;
    }
    long delta = locked.committed().lastDelta();
    ReadOptions anyEngine = new ReadOptions(null, settings.maxWait());
    committed = new TableAccess(session, locked.readableAt(table, delta), delta, delta, anyEngine);
    keyMemory = session.memory().hold("the keys of a statement");
    rowMemory = session.memory().hold("the rows that a statement replaces");
    keys = new KeySet(session.cluster().queryMemoryBytes(), keyMemory);
  }

  long order() {
    return stream.order();
  }

  Table table() {
    return committed.table();
  }

  /** Adds or replaces rows, and deletes others. Omitted columns keep the values that they had. */
  void upsert(Batch changes, ChangeLayout layout, ChangeLayout.Locator locator) {
    rows += changes.rows();
    if (!layout.isPartial()) {
      send(changes);
    } else if (rows <= FEW_ROWS && overlay.isComplete(table().id())) {
      layout.inPieces(changes, locator, (piece, within) -> upsertFew(piece, layout, within));
    } else if (patches == null && ChangeLayout.upserts(changes).length == 0) {
      layout.inPieces(changes, locator, (piece, _) -> send(layout.asNewRows(piece)));
    } else {
      patch(changes, layout, locator);
    }
  }

  /** Rows that are too large to look up at once go the way of many, and so do all after them. */
  private void upsertFew(Batch changes, ChangeLayout layout, ChangeLayout.Locator locator) {
    List<StoredRow> before = null;
    try {
      before = patches == null ? rowsBefore(changes) : null;
    } catch (IsochronException e) {
      if (e.state() != SqlState.OUT_OF_MEMORY) {
        throw e;
      }
    }
    if (before == null) {
      patch(changes, layout, locator);
    } else {
      send(layout.complete(changes, before, locator));
    }
  }

  private void patch(Batch changes, ChangeLayout layout, ChangeLayout.Locator locator) {
    if (patches == null) {
      session.transaction().takeLock();
      patches = new PatchWriter(session, committed, layout, stream, layer);
    }
    session.cluster().traffic().rowsReceived().add(changes.rows());
    patches.add(changes, locator);
  }

  /**
   * What each upsert replaces. Earlier upserts of this statement omit the same columns and so leave
   * them as they were; only its deletes need to be remembered.
   */
  private List<StoredRow> rowsBefore(Batch changes) {
    LongVector ops = changes.longs(ColumnIds.OP);
    BytesVector changed = changes.keys();
    boolean anyUpsert = ChangeLayout.upserts(changes).length > 0;
    List<StoredRow> before =
        new ArrayList<>(
            anyUpsert
                ? lookUp(visible(), changed)
                : Collections.nCopies(ops.size(), StoredRow.ABSENT));
    int[] numbers = keys.number(changed);
    for (int row = 0; row < ops.size(); row++) {
      if (ops.get(row) == ColumnIds.DELETE) {
        keys.add(numbers[row]);
      } else if (keys.contains(numbers[row])) {
        before.set(row, StoredRow.ABSENT);
      }
    }
    return before;
  }

  /** The rows, and a copy of them, count against the client's memory until the next lookup. */
  private List<StoredRow> lookUp(OpenTable table, BytesVector wanted) {
    rowMemory.set(0);
    List<StoredRow> found = table.lookup(wanted);
    rowMemory.set(2 * StoredRow.bytesOf(found));
    return found;
  }

  void insert(Batch changes, ChangeLayout layout) {
    layout.inPieces(
        changes, ChangeLayout.Locator.NOWHERE, (piece, _) -> insertPiece(piece, layout));
  }

  private void insertPiece(Batch changes, ChangeLayout layout) {
    ZoneId zone = session.settings().zone();
    BytesVector offered = changes.keys();
    rows += changes.rows();
    if (rows > FEW_ROWS && absence == null) {
      session.transaction().takeLock();
      absence = new AbsenceCheck(committed, visible().staged(), key -> layout.duplicate(key, zone));
    }
    List<StoredRow> before = absence == null ? lookUp(visible(), offered) : List.of();
    Batch whole = layout.asNewRows(changes);
    int[] numbers = keys.number(offered);
    for (int row = 0; row < changes.rows(); row++) {
      if (!before.isEmpty() && before.get(row).exists() || !keys.add(numbers[row])) {
        if (absence != null) {
          absence.add(offered, row);
          absence.finish(); // An earlier row's error comes first.
        }
        throw layout.duplicate(offered.get(row), zone);
      }
    }
    if (absence != null) {
      absence.add(offered, offered.size());
    }
    send(whole);
  }

  /** The places of the keys that have no row, and that this statement has not met before. */
  int[] claimAbsent(BytesVector offered) {
    List<StoredRow> before = lookUp(visible(), offered);
    int[] numbers = keys.number(offered);
    return IntStream.range(0, offered.size())
        .filter(row -> !before.get(row).exists() && keys.add(numbers[row]))
        .toArray();
  }

  /**
   * The places of the wanted keys. Refuses a key, wanted or not, that comes after it was wanted.
   */
  int[] claimOnce(BytesVector offered, LongVector wanted) {
    IntStream.Builder places = IntStream.builder();
    int[] numbers = keys.number(offered);
    for (int row = 0; row < offered.size(); row++) {
      if (keys.contains(numbers[row])) {
        throw SqlState.CARDINALITY_VIOLATION.error(
            "ON CONFLICT DO UPDATE command cannot affect row a second time; send each key once, or use UPSERT");
      }
      if (!wanted.isNull(row) && wanted.get(row) != 0) {
        keys.add(numbers[row]);
        places.add(row);
      }
    }
    return places.build().toArray();
  }

  /** Sends whole rows, and deletes of rows that are known to exist. */
  void add(Batch changes) {
    rows += changes.rows();
    send(changes);
  }

  /** Once false, it stays so for the statement. Any thread may ask. */
  boolean mayKeepRows() {
    return layer.mayKeep();
  }

  /** Sends whole rows and deletes. It reads the batch's vectors only if it {@link #mayKeepRows}. */
  void upsert(Batch changes, ShardedBatch sharded) {
    rows += changes.rows();
    session.cancellation().check();
    session.cluster().traffic().rowsReceived().add(changes.rows());
    layer.addCopy(changes);
    stream.add(table().id(), sharded);
  }

  /**
   * The table's versions since a delta, whose history the caller holds. Refuses if the write has
   * changed it, as they lack that.
   */
  TableAccess since(long delta) {
    overlay.requireUnshared(table());
    if (overlay.mayHaveChanged(table().id())) {
      throw SqlState.NOT_SUPPORTED.error(
          "this write has already changed \"" + table().name() + "\"; restore or revert first");
    }
    // A policy may have raised the floor since the statement began, but has deleted nothing held.
    if (delta < table().history().kept()) {
      table().requireRetained(delta);
    }
    return new TableAccess(session, table(), delta, committed.last(), committed.options());
  }

  /** Deletes keys that may have no row. The lookup serves only to count those that do. */
  void deleteNamed(Batch deletes) {
    BytesVector named = deletes.keys();
    List<StoredRow> before = lookUp(new OverlaidTable(committed, staged()), named);
    int[] numbers = keys.number(named);
    for (int row = 0; row < named.size(); row++) {
      rows += before.get(row).exists() && keys.add(numbers[row]) ? 1 : 0;
    }
    send(deletes);
  }

  private OverlaidTable visible() {
    overlay.requireUnshared(table());
    return new OverlaidTable(committed, staged());
  }

  /** The earlier statements' changes. Every statement that asks does so before it sends a row. */
  private StagedRows staged() {
    if (staged == null) {
      staged =
          overlay.isComplete(table().id())
              ? overlay.of(table())
              : stream.staged(table(), ChangeLayout.rulesOf(table()));
    }
    return staged;
  }

  private void letGo() {
    keyMemory.close();
    rowMemory.close();
    if (absence != null) {
      absence.close();
    }
    if (staged != null) {
      staged.close();
    }
  }

  private void send(Batch changes) {
    session.cancellation().check();
    session.cluster().traffic().rowsReceived().add(changes.rows());
    stream.add(table(), changes);
    layer.add(changes);
  }

  /** Ends the statement, and returns how many rows it changed. */
  long finish() {
    if (absence != null) {
      absence.finish();
    }
    letGo();
    if (patches != null) {
      patches.finish();
    }
    stream.finish();
    layer.finish();
    return rows;
  }

  /** As {@link ChangeStream#fail}. */
  void fail() {
    letGo();
    if (patches != null) {
      patches.close();
    }
    layer.fail();
    stream.fail();
  }
}
