package io.isochron.gateway.read;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.statement.TableName;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The rules for which tables can be read at which deltas. */
public final class ReadRules {
  private ReadRules() {}

  /** The table that had a name at a delta, if that delta is still on offer. */
  public static Table table(CatalogState state, String name, long delta) {
    state.requireCommitted(delta);
    Table table =
        state
            .table(name, delta)
            .orElseThrow(
                () ->
                    state.tableIds().containsKey(name) && delta < state.lastDelta()
                        ? SqlState.UNDEFINED_TABLE.error(
                            "relation \"" + name + "\" did not exist at delta " + delta)
                        : undefined(name));
    table.requireRetained(delta);
    return table;
  }

  /** The table that has a name now. */
  public static Table latest(CatalogState state, SearchPath path, TableName name) {
    String stored = path.find(state, name);
    if (state.views().containsKey(stored) || BuiltIns.find(name) != null) {
      throw isView(name);
    }
    return table(state, stored, state.lastDelta());
  }

  /** The table that a change names. Its transaction's reads must mean the same by that name. */
  public static Table toChange(SessionState session, CatalogState state, TableName name) {
    Table table = latest(state, session.searchPath(), name);
    requireNamedAsRead(session, state, name, table);
    return table;
  }

  /** The table that a definition names, if {@link #requireAsRead} allows it. */
  public static Table toDefine(SessionState session, CatalogState state, TableName name) {
    Table table = latest(state, session.searchPath(), name);
    requireAsRead(session, state, name, table);
    return table;
  }

  /** Refuses a table, living or dropped, if the transaction's reads mean another by its name. */
  public static void requireAsRead(
      SessionState session, CatalogState state, TableName name, Table table) {
    requireNamedAsRead(session, state, name, table);
    Long delta = session.transaction().snapshot();
    if (delta == null || session.definitions().known().alters(table.name())) {
      return;
    }
    Table then = state.table(table.name(), delta).orElse(null);
    if (then == null
        ? table.droppedAt() == 0 && mayHaveBeenView(session, table.name(), delta)
        : !LogicalTable.of(state, then).id().equals(LogicalTable.of(state, table).id())) {
      throw wasAnother(name, delta);
    }
  }

  /** Dropping a view takes no delta, so one that went just before the transaction counts too. */
  private static boolean mayHaveBeenView(SessionState session, String name, long delta) {
    return new PastEvents(session, session.definitions().known().committed())
        .firstFrom(delta, it -> it.action().dropsView(name))
        .isPresent();
  }

  /** The same for a table, a view or a sequence. */
  public static void requireAsRead(
      SessionState session, CatalogState state, TableName name, Securable thing) {
    Long delta = session.transaction().snapshot();
    if (thing.kind() == Securable.Kind.TABLE) {
      everNamed(state, state.nameOf(thing))
          .reduce((_, later) -> later)
          .ifPresent(table -> requireAsRead(session, state, name, table));
    } else if (delta != null) {
      CatalogView own = session.definitions().known();
      String asRead = session.searchPath().findAt(state, name, delta, false, own::alters);
      if (!own.alters(asRead) && state.table(asRead, delta).isPresent()) {
        throw wasAnother(name, delta);
      }
    }
  }

  /** Whether a table that hid this one at a delta may have been purged since. It may block. */
  private static boolean wasUncovered(
      SessionState session, CatalogView own, TableName name, Table table, long delta) {
    CatalogState committed = own.committed();
    List<String> purged =
        session.searchPath().before(own.state(), name, table).stream()
            .map(schema -> Namespace.storedName(schema, name.name()))
            .filter(it -> !Namespace.isTemporary(it))
            .filter(
                it ->
                    committed.tableIds().getOrDefault(it, List.of()).stream()
                        .anyMatch(id -> !committed.tables().containsKey(id)))
            .toList();
    return !purged.isEmpty()
        && delta < committed.lastDelta()
        && new PastEvents(session, committed)
            .firstFrom(delta + 1, it -> purged.stream().anyMatch(it.action()::freesNameOfTable))
            .isPresent();
  }

  private static void requireNamedAsRead(
      SessionState session, CatalogState state, TableName name, Table table) {
    Long delta = session.transaction().snapshot();
    if (delta == null) {
      return;
    }
    CatalogView own = session.definitions().known();
    if (!table.name().equals(session.searchPath().findAt(state, name, delta, false, own::alters))
        || wasUncovered(session, own, name, table, delta)) {
      throw wasAnother(name, delta);
    }
  }

  private static IsochronException wasAnother(TableName name, long delta) {
    return SqlState.ROLLED_BACK.error(
        "\"%s\" was another table at this transaction's delta %d; retry the transaction"
            .formatted(name, delta));
  }

  /**
   * The latest generation of each table that has a stored name or was dropped under it, oldest
   * first.
   */
  public static Stream<Table> everNamed(CatalogState state, String name) {
    return state.tableIds().getOrDefault(name, List.of()).stream()
        .flatMap(id -> Stream.ofNullable(state.tables().get(id)))
        .filter(table -> !LogicalTable.isSuperseded(table, state.tables()))
        .sorted(Comparator.comparing(table -> table.droppedAt() == 0));
  }

  /** The latest generation of each dropped table that had a stored name at any delta. */
  public static Stream<Table> droppedOnceNamed(CatalogState state, String name) {
    return LogicalTable.among(state.tables())
        .filter(table -> !table.isLiving() && table.names().contains(name))
        .map(LogicalTable::latest);
  }

  static IsochronException isView(TableName name) {
    return SqlState.WRONG_OBJECT_TYPE.error(
        "\"" + name + "\" is a view, which can only be queried");
  }

  static long oldestDelta(Table table) {
    return Math.max(table.floor(), table.createdAt());
  }

  public static IsochronException undefined(String name) {
    return SqlState.UNDEFINED_TABLE.error("relation \"" + name + "\" does not exist");
  }
}
