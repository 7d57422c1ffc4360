package io.isochron.gateway.change;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.coordinator.write.StagedRows;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Backfill;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.engine.Scan;
import io.isochron.gateway.read.OverlaidTable;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.TableAccess;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.Transaction;
import io.isochron.pgwire.Result;
import io.isochron.sql.statement.Alteration;
import io.isochron.sql.statement.ColumnDefinition;
import io.isochron.sql.statement.ConstraintAlteration;
import io.isochron.sql.statement.SequenceClauses;
import io.isochron.sql.statement.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** ALTER TABLE. It blocks. */
public final class Alterations {
  private static final String TAG = "ALTER TABLE";

  private final SessionState session;
  private final CatalogView view;
  private final Table table;

  private Alterations(SessionState session, CatalogView view, Table table) {
    this.session = session;
    this.view = view;
    this.table = table;
  }

  /**
   * Runs each step as a definition of its own, which sees those before it. An error fails the
   * transaction, and so takes them all back.
   *
   * @param last whether the transaction ends with this statement
   */
  public static Result run(SessionState session, Statement.AlterTable statement, boolean last) {
    boolean namesDropped = truncatesUnderFreeName(session, statement);
    return session
        .definitions()
        .runWhole(() -> runSteps(session, statement, namesDropped, last), last);
  }

  private static Result runSteps(
      SessionState session, Statement.AlterTable statement, boolean namesDropped, boolean last) {
    for (var rest = AlterationSteps.of(statement.alterations()).iterator(); rest.hasNext(); ) {
      AlterationSteps.Step next = rest.next();
      var _ =
          session
              .definitions()
              .run(() -> run(session, statement, next, namesDropped), last && !rest.hasNext());
    }
    return new Result.Completed(TAG);
  }

  /** One that was meant for a living table must not run again on its history, after a drop. */
  private static boolean truncatesUnderFreeName(
      SessionState session, Statement.AlterTable statement) {
    if (statement.ifExists()
        || statement.alterations().stream()
            .noneMatch(Alteration.TruncateHistory.class::isInstance)) {
      return false;
    }
    CatalogState state = session.catalogView().state();
    return !state.hasRelation(session.searchPath().find(state, statement.table()));
  }

  private static Result run(
      SessionState session,
      Statement.AlterTable statement,
      AlterationSteps.Step step,
      boolean namesDropped) {
    Alteration alteration = step.changes().getFirst();
    switch (alteration) {
      case Alteration.AddColumn _,
          Alteration.OfConstraints _,
          Alteration.DropColumn _,
          Alteration.RenameColumn _,
          Alteration.RenameTable _,
          Alteration.SetType _,
          Alteration.SetNotNull _ ->
          session.definitions().takeLabel();
      case Alteration.ArchiveHistory _ -> requireAlone(session.transaction());
      default -> {}
    }
    CatalogView view = session.catalogView();
    CatalogState state = view.state();
    String name = session.searchPath().find(state, statement.table());

    if (alteration instanceof Alteration.RenameTable(String to)) {
      // As in PostgreSQL, it renames sequences and indexes too.
      Sequence sequence = state.sequences().byName().get(name);
      if (sequence != null) {
        SequenceDefinitions.alter(session, state, sequence, SequenceClauses.renaming(to));
        return new Result.Completed(TAG);
      } else if (IndexDefinitions.exists(state, name)) {
        return IndexDefinitions.rename(
            session, new Statement.RenameIndex(statement.table(), false, to));
      }
    }
    if (alteration instanceof Alteration.TruncateHistory
        && namesDropped
        && !state.hasRelation(name)) {
      Table dropped = ReadRules.everNamed(state, name).reduce((_, later) -> later).orElse(null);
      if (dropped != null) {
        session.rights(state).require(Right.OWNER, dropped);
        ReadRules.requireAsRead(session, state, statement.table(), dropped);
        new Alterations(session, view, dropped).run(step);
        return new Result.Completed(TAG);
      }
    }
    if (!statement.ifExists() || state.table(name, state.lastDelta()).isPresent()) {
      Table table = ReadRules.toDefine(session, state, statement.table());
      session.rights(state).require(Right.OWNER, table);
      new Alterations(session, view, table).run(step);
      switch (alteration) {
        case Alteration.DropColumn drop -> NamingStrings.afterDrop(session, state, drop.cascade());
        case Alteration.OfConstraints(ConstraintAlteration.Drop drop) ->
            NamingStrings.afterDrop(session, state, drop.cascade());
        case Alteration.OfConstraints(ConstraintAlteration.DropIdentity _) ->
            NamingStrings.afterDrop(session, state, false);
        default -> {}
      }
    }
    return new Result.Completed(TAG);
  }

  private static void requireAlone(Transaction transaction) {
    if (transaction.isExplicit() || transaction.holdsWrite()) {
      throw SqlState.ACTIVE_TRANSACTION.error(
          "ARCHIVE HISTORY cannot be rolled back, so it cannot run inside a transaction block or after a change; put COMMIT before it");
    }
  }

  private void run(AlterationSteps.Step step) {
    switch (step.changes().getFirst()) {
      case Alteration.OfConstraints(ConstraintAlteration change) ->
          new ConstraintDefinitions(HeldTable.take(session, table)).run(change);
      case Alteration.AddColumn _ ->
          addAll(step.changes().stream().map(Alteration.AddColumn.class::cast).toList());
      case Alteration.DropColumn(String column, boolean ifExists, boolean cascade) -> {
        if (step.onlyDependents() && has(column)) {
          dropDependents(ConstraintDefinitions.column(table, column), cascade);
        } else if (!ifExists || has(column)) {
          drop(column, cascade);
        } else {
          session.definitions().requireSettled(table.name());
        }
      }
      case Alteration.RenameColumn(String from, String to) ->
          change(new ColumnChange.Rename(ConstraintDefinitions.column(table, from).name(), to));
      case Alteration.RenameTable(String name) -> {
        HeldTable held = HeldTable.take(session, table);
        IndexDefinitions.requireFree(held.state(), held.beside(name));
        held.rename(held.beside(name));
        NamingStrings.follow(session, table.name(), held.beside(name));
      }
      case Alteration.SetType _ ->
          Retyping.setTypes(
              HeldTable.take(session, table),
              step.changes().stream().map(Alteration.SetType.class::cast).toList());
      case Alteration.SetNotNull(String column, boolean notNull) ->
          new Retyping(HeldTable.take(session, table), column).setNotNull(notNull);
      case Alteration.SetOwner(String owner) ->
          Granting.setOwner(session, view.state(), Securable.table(table.id()), owner);
      case Alteration.SetOptions(Map<String, String> options) -> changeOptions(options, List.of());
      case Alteration.ResetOptions(List<String> options) -> changeOptions(Map.of(), options);
      case Alteration.ArchiveHistory(long horizon) -> {
        HistoryStatements.archive(session, table, horizon);
        LogicalTable.of(view.state(), table)
            .superseded()
            .forEach(
                it -> HistoryStatements.archive(session, it, Math.min(horizon, it.droppedAt())));
      }
      case Alteration.TruncateHistory(long floor) -> {
        view.committed().requireCommitted(floor);
        long reached = table.droppedAt() == 0 ? floor : Math.min(floor, table.droppedAt());
        Definitions.submit(session, new Command.RaiseFloor(table.id(), reached));
      }
    }
  }

  /** The primary key goes with any of its columns. */
  private void drop(String name, boolean cascade) {
    Column column = ConstraintDefinitions.column(table, name);
    requireAnotherColumn(table);
    Alterations ofTable = this;
    if (table.schema().isKey(column)) {
      session.definitions().lockToDrop(List.of(table), view);
      HeldTable held = HeldTable.take(session, table);
      Rebuild.dropKey(held, cascade);
      ofTable = new Alterations(session, locked(), held.table());
    }
    ofTable.change(new ColumnChange.Drop(name, cascade));
  }

  static void requireAnotherColumn(Table table) {
    if (table.schema().visibleColumns().size() == 1) {
      throw SqlState.NOT_SUPPORTED.error("a table without columns is not supported");
    }
  }

  /** Drops the views and constraints that would go with a column. */
  private void dropDependents(Column column, boolean cascade) {
    session.definitions().lockToDrop(List.of(table), view);
    HeldTable held = HeldTable.take(session, table);
    List<String> readers =
        held.state().views().values().stream()
            .filter(it -> it.uses(table, column))
            .map(View::name)
            .toList();
    if (cascade && !readers.isEmpty()) {
      held.submit(new Command.DropViews(readers, true));
    }
    // A foreign key may rest on an earlier constraint of its own table.
    for (Constraint constraint : held.schema().constraints().reversed()) {
      if (constraint.usedColumns().contains(column.id())
          && !(constraint instanceof Constraint.PrimaryKey)
          && held.schema().constraints().contains(constraint)) {
        held.change(new ConstraintChange.Drop(constraint.name(), cascade));
      }
    }
    if (table.schema().isKey(column)) {
      Rebuild.dropKey(held, cascade);
    }
  }

  private boolean has(String column) {
    return table.schema().column(column).isPresent();
  }

  /** Each old row gets its own values of all these columns before the next does. */
  private void addAll(List<Alteration.AddColumn> columns) {
    Alterations latest = this;
    List<Alteration.AddColumn> added = new ArrayList<>();
    List<String> unfilled = new ArrayList<>();
    for (Alteration.AddColumn each : columns) {
      ColumnDefinition column = each.column();
      if (each.ifNotExists() && latest.has(column.name())) {
        session.definitions().requireSettled(table.name());
        continue;
      }
      if (!latest.add(column.resolved(session.searchPath().types(view.state())))) {
        unfilled.add(column.name());
      }
      added.add(each);
      latest = new Alterations(session, locked(), HeldTable.take(session, table).table());
    }
    if (!unfilled.isEmpty()) {
      HeldTable held = HeldTable.take(session, table);
      ColumnDefaults.fill(held, unfilled.stream().map(held.table()::column).toList());
    }
    added.forEach(
        it -> new ConstraintDefinitions(HeldTable.take(session, table)).addAll(it.constraints()));
  }

  /** Returns whether the old rows have their values. */
  private boolean add(ColumnDefinition column) {
    ConstraintChange.SetDefault defined = ColumnDefaults.define(session, view.state(), column);
    Vector ofOldRows = ColumnDefaults.sharedValue(session, column, defined);
    if (column.notNull() && ofOldRows != null && ofOldRows.isNull(0) && !has(column.name())) {
      session.definitions().lockToAlter(table, view);
      if (hasRows()) {
        throw SqlState.NOT_NULL_VIOLATION.error(
            "column \"%s\" of relation \"%s\" contains null values"
                .formatted(column.name(), table.name()));
      }
    }
    byte[] backfill = ofOldRows == null || ofOldRows.isNull(0) ? null : Backfill.valueOf(ofOldRows);
    change(
        new ColumnChange.Add(
            column.name(),
            column.type(),
            column.notNull(),
            defined.constant(),
            backfill,
            null,
            Fillings.toRecord(ofOldRows)));
    if (backfill != null) {
      Table altered = requireNonNull(locked().state().tables().get(table.id()));
      Backfill added = altered.schemas().getLast().backfills().getLast();
      session.transaction().overlay().addColumn(table.id(), added);
    }
    HeldTable held = HeldTable.take(session, table);
    ColumnDefaults.complete(held, column.name(), column.byDefault(), defined);
    return ofOldRows != null;
  }

  /** A state that shows the transaction's lock, since when nobody else has changed the table. */
  private CatalogView locked() {
    return session.definitions().over(session.cluster().catalog().state());
  }

  /** Whether the table, which the transaction holds, has a row under its changes. */
  private boolean hasRows() {
    CatalogView locked = locked();
    if (session.transaction().hasChanged(table.id(), session.settings(), locked.committed())) {
      session.transaction().overlay().requireUnshared(table);
    }
    long delta = locked.committed().lastDelta();
    ReadOptions anyEngine = new ReadOptions(null, session.settings().maxWait());
    TableAccess committed =
        new TableAccess(session, locked.readableAt(table, delta), delta, delta, anyEngine);
    Scan keys = Scan.at(delta, ColumnIds.KEY).inOrder();
    try (StagedRows staged =
        session.transaction().hasOwnChanges(table.id()) ? session.stagedRows(table) : null) {
      for (int shard = 0; shard < table.shardCount(); shard++) {
        try (BatchCursor rows =
            staged == null
                ? committed.rows(shard, keys)
                : new OverlaidTable(committed, staged).rows(shard, keys)) {
          if (rows.next() != null) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private void change(ColumnChange change) {
    if (change instanceof ColumnChange.Drop) {
      session.definitions().lockToDrop(List.of(table), view);
    } else {
      session.definitions().lockToAlter(table, view);
    }
    Definitions.submit(
        session, new Command.ChangeColumns(table.id(), change, session.user(), null));
  }

  /** Checks every option before it changes any. */
  private void changeOptions(Map<String, String> set, List<String> reset) {
    List<String> named = new ArrayList<>(reset);
    named.addAll(set.keySet());
    Definitions.requireKnown(named);
    if (named.contains(Definitions.SHARD_BY_OPTION)) {
      throw SqlState.NOT_SUPPORTED.error(
          "shard_by cannot be changed; create another table, and copy the rows into it");
    }
    int shards =
        named.remove(Definitions.SHARDS_OPTION) ? Definitions.shards(set) : table.shardCount();
    named.remove(Definitions.FILLFACTOR_OPTION);
    boolean setsNewerBy = named.remove(NewerByOption.NAME);
    boolean anyPolicy = named.removeAll(HistoryStatements.POLICIES);
    List<Command.Definition> commands = new ArrayList<>();
    if (named.removeAll(List.of(ExpectEveryOption.NAME))) {
      commands.add(ExpectEveryOption.set(table, set.get(ExpectEveryOption.NAME)));
    }
    if (named.removeAll(List.of(ReadLeaseOption.NAME))) {
      commands.add(ReadLeaseOption.set(table, set.get(ReadLeaseOption.NAME)));
    }
    if (!named.isEmpty()) {
      List<String> engines = Definitions.engines(session.cluster(), set);
      commands.add(new Command.SetEngines(table.id(), engines));
    }
    if (anyPolicy) {
      commands.add(HistoryStatements.policies(table, set, reset));
    }
    session.definitions().submit(commands);
    if (setsNewerBy) {
      session.definitions().takeLabel();
      NewerByOption.set(HeldTable.take(session, table), set.get(NewerByOption.NAME));
    }
    if (shards != table.shardCount()) {
      Format.requireVersion(5, "changing a table's shards");
      session.definitions().takeLabel();
      HeldTable held = HeldTable.take(session, table);
      Rebuild.run(held, held.schema().withShards(shards), Map.of(), false);
    }
  }
}
