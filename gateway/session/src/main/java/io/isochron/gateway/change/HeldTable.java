package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Table;
import io.isochron.core.schema.Schema;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.session.CatalogView;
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
    state = view(session).state();
  }

  /** Takes a table. It may have changed until then, so it must be read anew from the result. */
  static HeldTable take(SessionState session, Table table) {
    CatalogView view = view(session);
    session.rights(view.state()).require(Right.OWNER, table);
    session.definitions().lockToAlter(table, view);
    return new HeldTable(session, table.name());
  }

  private static CatalogView view(SessionState session) {
    return session.definitions().over(session.cluster().catalog().state());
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
    state = view(session).state();
  }

  void change(ConstraintChange change) {
    submit(new Command.ChangeConstraints(table().id(), change));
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
