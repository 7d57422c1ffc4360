package io.isochron.gateway.change;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.Write;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Schema;
import io.isochron.executor.Query;
import io.isochron.executor.SequenceCalls;
import io.isochron.executor.context.SequenceCall;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.read.CompiledPlan;
import io.isochron.gateway.read.OwnChanges;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.Queries;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.Run;
import io.isochron.gateway.read.SearchPath;
import io.isochron.gateway.read.Snapshot;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.NamedTables;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.Transaction;
import io.isochron.gateway.settings.Setting;
import io.isochron.gateway.settings.Settings;
import io.isochron.pgwire.Result;
import io.isochron.sql.Planned;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** INSERT, UPSERT, UPDATE, DELETE, MERGE and LOCK TABLE. They block. */
public final class Changes {
  private Changes() {}

  /**
   * Runs a change.
   *
   * @param planner gives a plan that holds for the tables that it is given
   */
  public static Result run(
      SessionState session,
      Statement.Change statement,
      Parameters parameters,
      Function<Tables, CompiledPlan> planner) {
    Transaction.requireWritable(session.settings());
    return runHolding(session, statement, take(session, statement.table()), parameters, planner);
  }

  /** The same, given what {@link #take} returned. */
  static Result runHolding(
      SessionState session,
      Statement.Change statement,
      CatalogState locked,
      Parameters parameters,
      Function<Tables, CompiledPlan> planner) {
    Snapshot snapshot = snapshot(session, locked, parameters);
    return run(session, statement, locked, snapshot, false, parameters, planner);
  }

  static Snapshot snapshot(SessionState session, CatalogState locked, Parameters parameters) {
    Snapshot snapshot = new Snapshot(session, parameters);
    if (session.settings().write() == null && !session.definitions().mayBePending()) {
      snapshot.knowing(locked); // A joined statement takes its table later, with its stream.
    }
    return snapshot;
  }

  /**
   * Takes a table, and returns a state that is fresh and shows the lock. Opening a write gives that
   * by itself, so the table is first looked for in the state at hand.
   */
  static CatalogState take(SessionState session, TableName name) {
    Catalog catalog = session.cluster().catalog();
    Settings settings = session.settings();
    Transaction transaction = session.transaction();

    Long joined = settings.write();
    if (joined != null) {
      CatalogView view = session.catalogView();
      // A table that only that write had is gone with it.
      var _ = Write.requireOpen(view.committed(), joined);
      return view.state();
    }
    if (!transaction.holdsWrite() && session.cluster().writes().isInTouch()) {
      try {
        CatalogState locked =
            session.proving(() -> lock(session, catalog.state(), List.of(name), settings));
        var _ = session.rights(locked);
        return locked;
      } catch (IsochronException e) {
        if (transaction.holdsWrite()
            || e.state() != SqlState.UNDEFINED_TABLE && e.state() != SqlState.NOT_PERMITTED) {
          throw e;
        }
      }
    }
    return lock(session, session.freshForArrived(), List.of(name), settings);
  }

  private static CatalogState lock(
      SessionState session, CatalogState first, List<TableName> names, Settings settings) {
    return NamedTables.take(
        session,
        first,
        state -> lockableIds(session, state, names),
        ids -> session.transaction().lock(ids, settings));
  }

  /** The catalog lets a write take some tables without a right, but no statement may name those. */
  private static List<Integer> lockableIds(
      SessionState session, CatalogState state, List<TableName> names) {
    List<Integer> ids = latestIds(session, state, names);
    ids.forEach(session.rights(state)::requireAnyChange);
    return ids;
  }

  static List<Integer> latestIds(SessionState session, CatalogState state, List<TableName> names) {
    return names.stream()
        .map(name -> ReadRules.latest(state, session.searchPath(), name).id())
        .distinct()
        .toList();
  }

  /** Runs a change and commits it. Without the lock, the state may be out of date. */
  static Result runAndCommit(
      SessionState session,
      Statement.Change statement,
      CatalogState known,
      Snapshot snapshot,
      Parameters parameters,
      Function<Tables, CompiledPlan> planner) {
    return run(session, statement, known, snapshot, true, parameters, planner);
  }

  private static Result run(
      SessionState session,
      Statement.Change statement,
      CatalogState known,
      Snapshot snapshot,
      boolean commits,
      Parameters parameters,
      Function<Tables, CompiledPlan> planner) {
    Transaction transaction = session.transaction();
    Returned returned = new Returned(session);
    TableWriter writer = new TableWriter(session, statement.table(), known);
    try {
      Table table = writer.table();
      CompiledPlan plan = planner.apply(tables(session, statement, known, table, snapshot));
      requireRights(session, statement, plan, known, table);
      // Its own changes are laid over a table's current rows, but have no place in its history.
      plan.planned()
          .resolved()
          .forEach(
              (name, relation) -> {
                if (name.period() == TableRef.Period.HISTORY) {
                  snapshot.requireUnchanged(name, relation);
                }
              });
      try (OwnChanges own = snapshot.ownChanges(plan);
          var _ = Queries.holdHistory(session, snapshot, plan)) {
        if (statement.truncates()) {
          writer.skipConstraints(); // The tables that refer to it are emptied too.
        }
        write(
            session,
            plan,
            new Run(session, session.settings(), snapshot, parameters, own),
            writer,
            0,
            returned::add);
      }
      snapshot.requireRightsKept();
      long rows = writer.finish();
      if (commits && returned.isSureToBeSent()) {
        session.commitAhead();
      } else {
        transaction.takeLock();
      }
      String tag = tag(statement.verb(), rows);
      return plan.columns().isEmpty()
          ? new Result.Completed(tag)
          : new Result.Rows(plan.columns(), returned.source(tag));
    } catch (IsochronException e) {
      returned.drop();
      throw e;
    } finally {
      writer.fail();
    }
  }

  /** What a change's names mean. Its own table is the one that it holds. */
  static Tables tables(
      SessionState session,
      Statement.Change statement,
      CatalogState known,
      Table table,
      Snapshot snapshot) {
    Tables.Reference written = Tables.Reference.written(statement.table());
    Tables.Reference read = Tables.Reference.current(statement.table());
    return name -> {
      if (!name.equals(written) && !name.equals(read)) {
        return snapshot.resolve(name);
      }
      if (name.written()) {
        session.rights(known).requireAnyChange(table.id());
      } else {
        snapshot.requireReadable(table);
      }
      return new Tables.Stored(table.id(), table.name(), table.schema());
    };
  }

  static String tag(Statement.Verb verb, long rows) {
    return switch (verb) {
      case INSERT, UPSERT -> "INSERT 0 " + rows;
      case UPDATE -> "UPDATE " + rows;
      case DELETE -> "DELETE " + rows;
      case MERGE -> "MERGE " + rows;
    };
  }

  static void requireRights(
      SessionState session,
      Statement.Change statement,
      CompiledPlan plan,
      CatalogState known,
      Table table) {
    for (Right right : needs(statement, (Planned.Change) plan.planned())) {
      session.rights(known).require(right, table);
    }
  }

  private static List<Right> needs(Statement.Change statement, Planned.Change planned) {
    return switch (statement.verb()) {
      case INSERT ->
          planned.conflict() == Planned.Conflict.UPDATE
              ? List.of(Right.INSERT, Right.UPDATE)
              : List.of(Right.INSERT);
      case UPSERT -> List.of(Right.INSERT, Right.UPDATE);
      case UPDATE -> List.of(Right.UPDATE);
      case MERGE -> planned.actions().stream().map(it -> Right.valueOf(it.name())).toList();
      case DELETE -> List.of(statement.truncates() ? Right.TRUNCATE : Right.DELETE);
    };
  }

  /**
   * Writes a plan's rows.
   *
   * @param carried how many columns of their own runs the rows end with; see {@link RunsPlan}
   * @param returned takes the columns of RETURNING, and the carried ones, of the rows that count
   */
  static void write(
      SessionState session,
      CompiledPlan plan,
      Run run,
      TableWriter writer,
      int carried,
      Consumer<Rows> returned) {
    Planned.Change change = (Planned.Change) plan.planned();
    ChangeLayout layout = writer.layout(change.columns());
    if (!isBlind(change)) {
      writer.dependsOnRows();
    }
    boolean takesTurns = run.expect(sequenceCalls(plan, layout));
    if (takesTurns) {
      writer.takeTurns();
    }
    UnaryOperator<RowCursor> inTurn = takesTurns ? Cursors::singly : rows -> rows;
    if (change.verb() == Statement.Verb.MERGE) {
      MergeWriter merged = new MergeWriter(writer, layout, change.actions());
      inTurn.apply(run.start(plan)).drain(merged::write);
      return;
    }
    if (change.conflict() != Planned.Conflict.REFUSE) {
      try (Conflicts conflicts = new Conflicts(session, change, run, writer, layout, carried)) {
        inTurn
            .apply(run.start(plan))
            .drain(
                rows -> {
                  Rows written = conflicts.write(rows);
                  if (written.count() > 0 && plan.returned() != null) {
                    plan.returned().run(run.with(Planned.Change.WRITTEN, written)).drain(returned);
                  }
                });
      }
      return;
    }
    Query namedKeys = plan.namedKeys();
    Schema schema = change.table().schema();
    int named = change.columns().size();
    int width =
        named + (change.assigned().stream().anyMatch(schema::isKey) ? schema.keyIds().size() : 0);
    if (change.verb() == Statement.Verb.UPDATE) {
      writer.assignsOnly(change.assigned().stream().map(Column::id).toList());
    } else if (change.verb() == Statement.Verb.UPSERT) {
      writer.mayRepeatKeys();
    }
    long op = change.verb() == Statement.Verb.DELETE ? ColumnIds.DELETE : ColumnIds.UPSERT;
    MixedKeys drawn = new MixedKeys(writer, layout.generatesKeys() ? Set.of() : change.drawnRows());
    BiConsumer<Rows, Batch> sink =
        switch (change.verb()) {
          case INSERT -> (_, batch) -> writer.insert(batch, layout);
          case UPSERT, UPDATE, MERGE ->
              width == named
                  ? (_, batch) -> writer.upsert(batch, layout, ChangeLayout.Locator.NOWHERE)
                  : (rows, batch) ->
                      writer.update(
                          schema.keyCodec().encode(rows.columnRange(named, width).columns()),
                          batch);
          case DELETE -> (_, batch) -> writer.add(batch);
        };
    inTurn
        .apply((namedKeys == null ? plan.query() : namedKeys).run(run))
        .drain(
            rows -> {
              Rows further = rows.columnRange(width, rows.width());
              if (rows.count() > 0 && namedKeys != null) {
                returned.accept(writer.deleteNamed(layout.arrange(rows, op)).of(further));
              } else if (rows.count() > 0 && change.verb() == Statement.Verb.UPSERT) {
                Batch upserts = drawn.requireNew(layout.arrange(rows, op));
                returned.accept(
                    writer
                        .upsertUnlessLate(upserts, layout, ChangeLayout.Locator.NOWHERE)
                        .of(further));
              } else if (rows.count() > 0) {
                sink.accept(rows, layout.arrange(rows, op));
                returned.accept(further);
              }
            });
  }

  /** Those of a change's queries, and of the defaults and checks that its writer computes. */
  private static List<SequenceCall> sequenceCalls(CompiledPlan plan, ChangeLayout layout) {
    List<SequenceCall> calls = sequenceCalls(plan);
    if (((Planned.Change) plan.planned()).verb() != Statement.Verb.DELETE) {
      calls.addAll(layout.sequenceCalls(!calls.isEmpty()));
    }
    return calls;
  }

  static List<SequenceCall> sequenceCalls(CompiledPlan plan) {
    List<SequenceCall> calls = new ArrayList<>(plan.query().sequenceCalls());
    Plan merge = ((Planned.Change) plan.planned()).arbiters().merge();
    if (merge != null) {
      calls.addAll(SequenceCalls.in(merge));
    }
    if (plan.returned() != null) {
      calls.addAll(plan.returned().sequenceCalls());
    }
    return calls;
  }

  /** Whether a change does the same whatever rows its table has. */
  private static boolean isBlind(Planned.Change change) {
    return switch (change.verb()) {
      case UPSERT -> !change.currentReads().containsKey(change.table().id());
      case DELETE -> change.namedKeys() != null;
      case INSERT, UPDATE, MERGE -> false;
    };
  }

  /** Takes all the tables, or none. */
  public static Result lock(SessionState session, Statement.LockTables statement, boolean inBlock) {
    if (!inBlock && session.settings().write() == null) {
      throw SqlState.NO_ACTIVE_TRANSACTION.error(
          "LOCK TABLE can only be used in transaction blocks");
    }
    var _ =
        lock(session, session.fresh(), statement.tables(), waiting(session, statement.nowait()));
    return new Result.Completed("LOCK TABLE");
  }

  /**
   * Takes the tables whose latest rows a query reads, and then runs it.
   *
   * @param alone whether it is its whole transaction, so that the tables would be freed at once
   */
  public static Result selectLocking(
      SessionState session,
      Statement.LockingQuery statement,
      boolean alone,
      Parameters parameters,
      Function<Tables, CompiledPlan> planner) {
    Transaction.requireWritable(session.settings());
    if (!alone) {
      var _ =
          NamedTables.take(
              session,
              session.definitions().known().state(),
              _ -> latestTablesOf(session, new Snapshot(session, parameters), planner),
              ids -> {
                if (!ids.isEmpty()) {
                  session.transaction().lock(ids, waiting(session, statement.nowait()));
                }
              });
    }
    Snapshot snapshot = new Snapshot(session, parameters);
    return new Queries(session, snapshot, parameters).select(planner.apply(snapshot));
  }

  private static List<Integer> latestTablesOf(
      SessionState session, Snapshot snapshot, Function<Tables, CompiledPlan> planner) {
    List<TableName> names =
        planner.apply(snapshot).planned().resolved().entrySet().stream()
            .filter(it -> it.getKey().isLatest() && it.getValue() instanceof Tables.Stored)
            .map(it -> SearchPath.qualified(snapshot.state(), it.getValue().name()))
            .toList();
    return lockableIds(session, snapshot.state(), names);
  }

  private static Settings waiting(SessionState session, boolean nowait) {
    return nowait ? session.settings().with(Setting.LOCK_TIMEOUT, "0") : session.settings();
  }
}
