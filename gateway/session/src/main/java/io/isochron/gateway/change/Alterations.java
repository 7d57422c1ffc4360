package io.isochron.gateway.change;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Reservation;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Shards;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Backfill;
import io.isochron.engine.Scan;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.TableAccess;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.settings.Setting;
import io.isochron.pgwire.Result;
import io.isochron.sql.statement.Alteration;
import io.isochron.sql.statement.ColumnDefinition;
import io.isochron.sql.statement.Statement;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** ALTER TABLE. It blocks. */
public final class Alterations {
  private static final String TAG = "ALTER TABLE";

  private final SessionState session;
  private final Table table;

  private Alterations(SessionState session, Table table) {
    this.session = session;
    this.table = table;
  }

  public static Result run(SessionState session, Statement.AlterTable statement) {
    Definitions.requireOwnWrite(session, TAG);
    switch (statement.alteration()) {
      case Alteration.AddColumn _, Alteration.DropColumn _, Alteration.RenameColumn _ ->
          session.definitions().holdLabel();
      case Alteration.ArchiveHistory _ -> session.definitions().actAtOnce();
      default -> {}
    }
    CatalogState state = session.fresh();
    String name = ReadRules.storedName(statement.table());
    session.definitions().requireUnreserved(Reservation.Kind.RELATION, name);
    if (!statement.ifExists() || state.table(name, state.lastDelta()).isPresent()) {
      Table table = ReadRules.latest(state, statement.table());
      session.rights(state).require(Right.OWNER, table);
      new Alterations(session, table).run(statement.alteration());
    }
    return new Result.Completed(TAG);
  }

  private void run(Alteration alteration) {
    switch (alteration) {
      case Alteration.AddColumn(ColumnDefinition column, boolean ifNotExists) -> {
        if (!ifNotExists || !has(column.name())) {
          change(addition(column));
        }
      }
      case Alteration.DropColumn(String column, boolean ifExists, boolean cascade) -> {
        if (!ifExists || has(column)) {
          change(new ColumnChange.Drop(column, cascade));
        }
      }
      case Alteration.RenameColumn(String from, String to) ->
          change(new ColumnChange.Rename(from, to));
      case Alteration.SetOptions(Map<String, String> options) -> changeOptions(options, List.of());
      case Alteration.ResetOptions(List<String> options) -> changeOptions(Map.of(), options);
      case Alteration.ArchiveHistory(long horizon) ->
          HistoryStatements.archive(session, table, horizon);
      case Alteration.TruncateHistory(long floor) -> {
        session.definitions().requireCommitted(floor);
        Definitions.submit(session, new Command.RaiseFloor(table.id(), floor));
      }
    }
  }

  private boolean has(String column) {
    return table.schema().column(column).isPresent();
  }

  private ColumnChange addition(ColumnDefinition column) {
    String defaultValue = Definitions.storedDefault(column, session.settings().zone());
    boolean needsEmptyTable = column.notNull() && defaultValue == null;
    if (needsEmptyTable
        && !has(column.name())
        && session.definitions().stored(table.id()).filter(this::hasRows).isPresent()) {
      throw SqlState.NOT_NULL_VIOLATION.error(
          "column \"%s\" of relation \"%s\" contains null values"
              .formatted(column.name(), table.name()));
    }
    return new ColumnChange.Add(
        column.name(),
        column.type(),
        column.notNull(),
        defaultValue,
        defaultValue == null
            ? null
            : Backfill.valueOf(ChangeLayout.defaultOf(column.type(), defaultValue, ZoneOffset.UTC)),
        needsEmptyTable ? table.lastDelta() : null);
  }

  private boolean hasRows(Table stored) {
    long delta = stored.lastDelta();
    ReadOptions anyEngine = new ReadOptions(null, session.settings().maxWait());
    TableAccess access = new TableAccess(session, stored, delta, delta, anyEngine);
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      try (BatchCursor rows = access.rows(shard, Scan.at(delta, ColumnIds.KEY).inOrder())) {
        if (rows.next() != null) {
          return true;
        }
      }
    }
    return false;
  }

  private void change(ColumnChange change) {
    String label = session.settings().ifSet(Setting.LABEL);
    Definitions.submit(
        session, new Command.ChangeColumns(table.id(), change, session.user(), label));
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
    boolean anyPolicy = named.removeAll(HistoryStatements.POLICIES);
    List<Command.Definition> commands = new ArrayList<>();
    if (!named.isEmpty()) {
      List<String> engines = Definitions.engines(session.cluster(), set);
      commands.add(new Command.SetEngines(table.id(), engines));
    }
    if (anyPolicy) {
      commands.add(HistoryStatements.policies(table, set, reset));
    }
    session.definitions().submit(commands);
  }
}
