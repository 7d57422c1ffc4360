package io.isochron.gateway.change;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.coordinator.write.ChangeStream;
import io.isochron.coordinator.write.ShardedBatch;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.ClientMemory.Account.Hold;
import io.isochron.executor.context.OpenTable;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.TableAccess;
import io.isochron.gateway.session.Overlay;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.settings.Settings;
import io.isochron.protocol.StageCalls.Fate;
import io.isochron.sql.statement.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** One statement's changes to one table, which it holds from its start. One thread at a time. */
final class TableWriter {
  private final SessionState session;
  private final Overlay overlay;
  private final ChangeStream stream;
  private final TableAccess committed;

  /** The keys that this statement has inserted, or has deleted ahead of partial rows. */
  private final KeySet keys;

  private final Hold keyMemory;

  private long rows;

  /** Takes the table. The caller must end with {@link #finish} or {@link #fail}. */
  TableWriter(SessionState session, TableName name, CatalogState fresh) {
    Settings settings = session.settings();
    int id = ReadRules.latest(fresh, name).id();
    this.session = session;
    stream = session.transaction().stream(id, settings);
    overlay = session.transaction().overlay();
    // The state shows the lock, so nobody else can change the table from this delta on.
    CatalogState locked = session.cluster().catalog().state();
    Table table = locked.tables().get(id);
    if (table == null) {
      stream.fail();
      throw SqlState.ROLLED_BACK.error("the write was rolled back, and its table purged");
    }
    ReadOptions anyEngine = new ReadOptions(null, settings.maxWait());
    committed = new TableAccess(session, table, locked.lastDelta(), locked.lastDelta(), anyEngine);
    keyMemory = session.memory().hold("the keys of a statement");
    keys =
        new KeySet(
            session.cluster().queryMemoryBytes(),
            keyMemory,
            "send whole rows by COPY or UPSERT, or fewer rows");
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
    send(layout.isPartial() ? layout.complete(changes, rowsBefore(changes), locator) : changes);
  }

  /**
   * What each upsert replaces. Earlier upserts of this statement omit the same columns and so leave
   * them as they were; only its deletes need to be remembered.
   */
  private List<StoredRow> rowsBefore(Batch changes) {
    LongVector ops = changes.longs(ColumnIds.OP);
    BytesVector changed = changes.keys();
    boolean anyUpsert =
        IntStream.range(0, ops.size()).anyMatch(row -> ops.get(row) == ColumnIds.UPSERT);
    if (!anyUpsert && !overlay.isComplete(table().id())) {
      return List.of(); // Any later upsert will be refused, so these keys need not be kept.
    }
    List<StoredRow> before =
        new ArrayList<>(
            anyUpsert
                ? visible().lookup(changed)
                : Collections.nCopies(ops.size(), StoredRow.ABSENT));
    for (int row = 0; row < ops.size(); row++) {
      if (ops.get(row) == ColumnIds.DELETE) {
        keys.add(changed.get(row));
      } else if (keys.contains(changed, row)) {
        before.set(row, StoredRow.ABSENT);
      }
    }
    return before;
  }

  void insert(Batch changes, ChangeLayout layout) {
    List<StoredRow> before = visible().lookup(changes.keys());
    Batch whole = layout.complete(changes, before, ChangeLayout.Locator.NOWHERE);
    for (int row = 0; row < changes.rows(); row++) {
      byte[] key = changes.keys().get(row);
      if (before.get(row).exists() || !keys.add(key)) {
        throw layout.duplicate(key, session.settings().zone());
      }
    }
    rows += changes.rows();
    send(whole);
  }

  /** The places of the keys that have no row, and that this statement has not met before. */
  int[] claimAbsent(BytesVector offered) {
    List<StoredRow> before = visible().lookup(offered);
    return IntStream.range(0, offered.size())
        .filter(row -> !before.get(row).exists() && keys.add(offered.get(row)))
        .toArray();
  }

  /** Sends whole rows whose keys must all differ. */
  void addOnce(Batch changes) {
    for (int row = 0; row < changes.rows(); row++) {
      if (!keys.add(changes.keys().get(row))) {
        throw SqlState.CARDINALITY_VIOLATION.error(
            "ON CONFLICT DO UPDATE command cannot affect row a second time; send each key once, or use UPSERT");
      }
    }
    add(changes);
  }

  /** Sends whole rows, and deletes of rows that are known to exist. */
  void add(Batch changes) {
    rows += changes.rows();
    send(changes);
  }

  /** Sends whole rows and deletes. */
  void upsert(ShardedBatch changes) {
    rows += changes.batch().rows();
    session.cancellation().check();
    session.cluster().traffic().rowsReceived().add(changes.batch().rows());
    overlay.addCopy(table().id(), changes.batch());
    stream.add(table().id(), changes);
  }

  /** The table's versions since a delta. Refuses if the write has changed it, as they lack that. */
  TableAccess since(long delta) {
    if (!overlay.of(table()).isEmpty()) {
      throw SqlState.NOT_SUPPORTED.error(
          "this write has already changed \"" + table().name() + "\"; restore or revert first");
    }
    table().requireRetained(delta);
    return new TableAccess(session, table(), delta, committed.last(), committed.options());
  }

  /** Deletes keys that may have no row. The lookup serves only to count those that do. */
  void deleteNamed(Batch deletes) {
    BytesVector named = deletes.keys();
    boolean inSight = overlay.isComplete(table().id());
    List<Fate> fates =
        inSight
            ? Collections.nCopies(named.size(), Fate.UNTOUCHED)
            : stream.fates(table().id(), named);
    List<StoredRow> before = (inSight ? visible() : committed).lookup(named);
    for (int row = 0; row < named.size(); row++) {
      boolean exists =
          fates.get(row) == Fate.UNTOUCHED
              ? before.get(row).exists()
              : fates.get(row) == Fate.UPSERTED;
      rows += exists && keys.add(named.get(row)) ? 1 : 0;
    }
    send(deletes);
  }

  private OpenTable visible() {
    return OverlaidTable.of(committed, overlay);
  }

  private void send(Batch changes) {
    session.cancellation().check();
    session.cluster().traffic().rowsReceived().add(changes.rows());
    stream.add(table().id(), changes);
    overlay.add(table().id(), changes);
  }

  /** Ends the statement, and returns how many rows it changed. */
  long finish() {
    keyMemory.close();
    stream.finish();
    overlay.endStatement(table().id());
    return rows;
  }

  /** Rolls the write back, unless the statement has finished. */
  void fail() {
    keyMemory.close();
    stream.fail();
  }
}
