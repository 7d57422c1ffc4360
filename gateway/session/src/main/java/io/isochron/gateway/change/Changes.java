package io.isochron.gateway.change;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.Write;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.executor.Query;
import io.isochron.executor.plan.TableRef;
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
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.Transaction;
import io.isochron.gateway.settings.Setting;
import io.isochron.gateway.settings.Settings;
import io.isochron.pgwire.Result;
import io.isochron.sql.Planned;
import io.isochron.sql.Planner;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** INSERT, UPSERT, UPDATE, DELETE, TRUNCATE and LOCK TABLE. They block. */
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
    Snapshot snapshot = new Snapshot(session, parameters);
    if (session.settings().write() == null && !session.definitions().mayBePending()) {
      snapshot.knowing(locked); // A joined statement takes its table later, with its stream.
    }
    return run(session, statement, locked, snapshot, false, parameters, planner);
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
        transaction.lock(
            List.of(ReadRules.latest(catalog.state(), session.searchPath(), name).id()), settings);
        var _ = session.rights(catalog.state());
        return catalog.state();
      } catch (IsochronException e) {
        if (e.state() != SqlState.UNDEFINED_TABLE && e.state() != SqlState.NOT_PERMITTED) {
          throw e;
        }
      }
    }
    lockLatest(session, List.of(name), settings);
    return session.definitions().over(catalog.state()).state();
  }

  private static void lockLatest(SessionState session, List<TableName> names, Settings settings) {
    List<Integer> ids = latestIds(session, names);
    while (true) {
      try {
        session.transaction().lock(ids, settings);
        return;
      } catch (IsochronException e) {
        // A name may have passed to another table in the step that dropped it.
        List<Integer> successors =
            e.state() == SqlState.UNDEFINED_TABLE ? latestIds(session, names) : ids;
        if (successors.equals(ids)) {
          throw e;
        }
        ids = successors;
      }
    }
  }

  private static List<Integer> latestIds(SessionState session, List<TableName> names) {
    CatalogState state = session.fresh();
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
    Returned returned =
        new Returned(
            session.cluster().queryMemoryBytes(), session.memory().hold("the rows of RETURNING"));
    TableWriter writer = new TableWriter(session, statement.table(), known);
    try {
      Table table = writer.table();
      Tables.Reference written = Tables.Reference.written(statement.table());
      Tables.Reference read = Tables.Reference.current(statement.table());
      CompiledPlan plan =
          planner.apply(
              name -> {
                if (!name.equals(written) && !name.equals(read)) {
                  return snapshot.resolve(name);
                }
                if (name.written()) {
                  session.rights(known).requireAnyChange(table.id());
                } else {
                  snapshot.requireReadable(table);
                }
                return new Tables.Stored(table.id(), table.name(), table.schema());
              });
      for (Right right : needs(statement, (Planned.Change) plan.planned())) {
        session.rights(known).require(right, table);
      }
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
        write(
            plan,
            new Run(session, session.settings(), snapshot, parameters, own),
            writer,
            returned);
      }
      snapshot.requireRightsKept();
      long rows = writer.finish();
      if (commits && returned.isSureToBeSent()) {
        session.commitAhead();
      } else {
        transaction.takeLock();
      }
      String tag =
          switch (statement.verb()) {
            case INSERT, UPSERT -> "INSERT 0 " + rows;
            case UPDATE -> "UPDATE " + rows;
            case DELETE -> "DELETE " + rows;
          };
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

  private static List<Right> needs(Statement.Change statement, Planned.Change planned) {
    return switch (statement.verb()) {
      case INSERT ->
          planned.conflict() == Planned.Conflict.UPDATE
              ? List.of(Right.INSERT, Right.UPDATE)
              : List.of(Right.INSERT);
      case UPSERT -> List.of(Right.INSERT, Right.UPDATE);
      case UPDATE -> List.of(Right.UPDATE);
      case DELETE -> List.of(statement.truncates() ? Right.TRUNCATE : Right.DELETE);
    };
  }

  private static void write(CompiledPlan plan, Run run, TableWriter writer, Returned returned) {
    Planned.Change change = (Planned.Change) plan.planned();
    ChangeLayout layout = new ChangeLayout(writer.table(), change.columns());
    long op = change.verb() == Statement.Verb.DELETE ? ColumnIds.DELETE : ColumnIds.UPSERT;
    Function<Rows, Batch> arrange =
        rows ->
            layout.arrange(
                rows.columns(), LongVector.filled(op, rows.count()), ChangeLayout.Locator.NOWHERE);
    Query namedKeys = plan.namedKeys();
    int width = change.columns().size();
    Consumer<Batch> sink =
        switch (change.verb()) {
          case INSERT ->
              switch (change.conflict()) {
                case REFUSE -> batch -> writer.insert(batch, layout);
                case SKIP, UPDATE -> writer::add;
              };
          case UPSERT, UPDATE ->
              batch -> writer.upsert(batch, layout, ChangeLayout.Locator.NOWHERE);
          case DELETE -> namedKeys == null ? writer::add : writer::deleteNamed;
        };
    (namedKeys == null ? plan.query() : namedKeys)
        .run(run)
        .drain(
            rows -> {
              Rows kept = rows;
              if (change.conflict() != Planned.Conflict.REFUSE) {
                BytesVector keys = arrange.apply(rows).keys();
                int[] chosen =
                    change.conflict() == Planned.Conflict.SKIP
                        ? writer.claimAbsent(keys)
                        : writer.claimOnce(keys, (LongVector) rows.column(rows.width() - 1));
                kept = rows.select(chosen, chosen.length).columnRange(0, width);
              }
              if (kept.count() > 0) {
                sink.accept(arrange.apply(kept));
                if (plan.returned() == null) {
                  returned.add(kept.columnRange(width, kept.width()));
                } else {
                  plan.returned().run(run.with(Planned.Change.WRITTEN, kept)).drain(returned::add);
                }
              }
            });
  }

  /** Deletes every row, so that the history stays. */
  public static Result truncate(SessionState session, List<TableName> names) {
    lockLatest(session, names, session.settings());
    for (TableName name : names) {
      Statement.Change delete = Statement.Truncate.delete(name);
      run(
          session,
          delete,
          Parameters.NONE,
          tables ->
              CompiledPlan.of(Planner.plan(delete, List.of(), session.settings().zone(), tables)));
    }
    return new Result.Completed("TRUNCATE TABLE");
  }

  /** Takes all the tables, or none. */
  public static Result lock(SessionState session, Statement.LockTables statement, boolean inBlock) {
    if (!inBlock && session.settings().write() == null) {
      throw SqlState.NO_ACTIVE_TRANSACTION.error(
          "LOCK TABLE can only be used in transaction blocks");
    }
    lockLatest(session, statement.tables(), waiting(session, statement.nowait()));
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
    Snapshot unlocked = new Snapshot(session, parameters);
    List<TableName> names =
        planner.apply(unlocked).planned().resolved().entrySet().stream()
            .filter(it -> it.getKey().isLatest() && it.getValue() instanceof Tables.Stored)
            .map(it -> SearchPath.qualified(unlocked.state(), it.getValue().name()))
            .toList();
    if (!alone && !names.isEmpty()) {
      lockLatest(session, names, waiting(session, statement.nowait()));
    }
    Snapshot snapshot = new Snapshot(session, parameters);
    return new Queries(session, snapshot, parameters).select(planner.apply(snapshot));
  }

  private static Settings waiting(SessionState session, boolean nowait) {
    return nowait ? session.settings().with(Setting.LOCK_TIMEOUT, "0") : session.settings();
  }
}
