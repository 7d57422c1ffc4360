package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Table;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.Schema;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.NamedTables;
import io.isochron.gateway.session.PendingChecks;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.statement.TableName;
import java.util.List;

/** A table that a definition has taken, as the commands so far have left it. Its calls block. */
final class HeldTable {
  private final SessionState session;
  private final String name;
  private CatalogState state;

  /** For a table that the write has created. */
  HeldTable(SessionState session, String name) {
    this.session = session;
    this.name = name;
    state = session.definitions().known().state();
  }

  /** Takes a table. It may have changed until then, so it must be read anew from the result. */
  static HeldTable take(SessionState session, Table table) {
    CatalogView view = session.definitions().known();
    session.rights(view.state()).require(Right.OWNER, table);
    session.definitions().lockToAlter(table, view);
    return new HeldTable(session, table.name());
  }

  /** The same for the table of a name, also once the statement can no longer begin again. */
  static HeldTable take(SessionState session, TableName name) {
    CatalogState locked =
        NamedTables.take(
            session,
            session.definitions().known().state(),
            state -> {
              Table table = ReadRules.latest(state, session.searchPath(), name);
              session.rights(state).require(Right.OWNER, table);
              return session.definitions().known().stored(table) == null
                  ? List.of()
                  : List.of(table.id());
            },
            ids -> ids.forEach(id -> session.transaction().lockAsItIs(id, session.settings())));
    return take(session, ReadRules.toDefine(session, locked, name));
  }

  SessionState session() {
    return session;
  }

  CatalogState state() {
    return state;
  }

  Table table() {
    return ReadRules.table(state, name, state.lastDelta());
  }

  Schema schema() {
    return table().schema();
  }

  String bareName() {
    return state.access().bareName(name);
  }

  void submit(Command.Definition command) {
    Definitions.submit(session, command);
    state = session.definitions().known().state();
  }

  /** This is of no more use afterwards. */
  void rename(String stored) {
    for (Constraint each : schema().constraints()) {
      session
          .transaction()
          .checks()
          .noteNamed(
              new PendingChecks.Named(stored, each.name()),
              new PendingChecks.Named(name, each.name()));
    }
    submit(new Command.RenameTable(table().id(), stored));
  }

  void change(ConstraintChange change) {
    submit(new Command.ChangeConstraints(table().id(), change));
    PendingChecks checks = session.transaction().checks();
    if (change instanceof ConstraintChange.Add(Constraint added)) {
      checks.noteNamed(new PendingChecks.Named(name, added.name()), null);
    } else if (change instanceof ConstraintChange.Rename(String from, String to)) {
      checks.noteNamed(new PendingChecks.Named(name, to), new PendingChecks.Named(name, from));
    }
  }

  /** The catalog's name for a relation in the same schema. */
  String beside(String bare) {
    return session.searchPath().place(state, new TableName(state.access().schemaOf(name), bare));
  }

  /** The name that PostgreSQL makes up for an index, a constraint or a sequence of some columns. */
  String freeName(List<String> columns, String suffix) {
    return IndexDefinitions.freeName(state, name, columns, suffix);
  }
}
