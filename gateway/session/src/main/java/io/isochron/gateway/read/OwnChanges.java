package io.isochron.gateway.read;

import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.StagedRows;
import io.isochron.core.error.SqlState;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.plan.TableRef;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.Planned;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * What a statement sees of its transaction's changes: those of the statements that had finished
 * when it began, however long it stays open.
 */
public final class OwnChanges implements AutoCloseable {
  private final SessionState session;
  private final Map<Integer, StagedRows> tables = new HashMap<>();

  /** Whether it depends on all of the write's changes, and not only on this connection's. */
  private final boolean needsAll;

  private OwnChanges(SessionState session, boolean needsAll) {
    this.session = session;
    this.needsAll = needsAll;
  }

  /** For a statement that sees none. */
  public static OwnChanges none(SessionState session) {
    return new OwnChanges(session, false);
  }

  /**
   * Those to the tables whose current rows a plan reads. May block.
   *
   * @param tables gives each of those, by its id
   */
  public static OwnChanges readBy(
      SessionState session, Planned planned, Function<Integer, Table> tables) {
    OwnChanges own = new OwnChanges(session, planned instanceof Planned.Change);
    try {
      planned.currentReads().forEach((id, namesSysFrom) -> own.add(tables, id, namesSysFrom));
    } catch (RuntimeException e) {
      own.close();
      throw e;
    }
    return own;
  }

  private void add(Function<Integer, Table> byId, int id, boolean namesSysFrom) {
    if (session.transaction().hasOwnChanges(id)) {
      Table table = byId.apply(id);
      if (namesSysFrom) {
        throw SqlState.NOT_SUPPORTED.error(
            "the staged rows of \"" + table.name() + "\" have no sys_from until they commit");
      }
      tables.put(id, session.stagedRows(table));
    }
  }

  boolean isEmpty() {
    return tables.isEmpty();
  }

  /** A table as the statement reads it at, or up to, its own delta. */
  public OpenTable over(TableAccess committed, TableRef.Period period) {
    if (period == TableRef.Period.HISTORY) {
      return committed;
    }
    if (needsAll) {
      session.transaction().overlay().requireUnshared(committed.table());
    }
    StagedRows staged = tables.get(committed.table().id());
    return staged == null ? committed : new OverlaidTable(committed, staged);
  }

  @Override
  public void close() {
    tables.values().forEach(StagedRows::close);
  }
}
