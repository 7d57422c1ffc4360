package io.isochron.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.gateway.change.Alterations;
import io.isochron.gateway.change.Changes;
import io.isochron.gateway.change.CommentDefinitions;
import io.isochron.gateway.change.CopyLoad;
import io.isochron.gateway.change.Definitions;
import io.isochron.gateway.change.Granting;
import io.isochron.gateway.change.IndexDefinitions;
import io.isochron.gateway.change.LoneChange;
import io.isochron.gateway.change.MaterializedViewDefinitions;
import io.isochron.gateway.change.NamingStrings;
import io.isochron.gateway.change.RunsTogether;
import io.isochron.gateway.change.SchemaDefinitions;
import io.isochron.gateway.change.SequenceDefinitions;
import io.isochron.gateway.change.TablesFromQueries;
import io.isochron.gateway.change.Tags;
import io.isochron.gateway.change.TemporaryTables;
import io.isochron.gateway.change.Truncation;
import io.isochron.gateway.change.TypeDefinitions;
import io.isochron.gateway.change.Undo;
import io.isochron.gateway.change.UserDefinitions;
import io.isochron.gateway.change.ViewDefinitions;
import io.isochron.gateway.constraint.Checks;
import io.isochron.gateway.consumer.ConsumerCommands;
import io.isochron.gateway.consumer.Peek;
import io.isochron.gateway.read.CompiledPlan;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.PlanCache;
import io.isochron.gateway.read.Queries;
import io.isochron.gateway.read.Receipts;
import io.isochron.gateway.read.Snapshot;
import io.isochron.gateway.session.OwnDefinitions;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgvalues.CopyOptions;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ResultColumn;
import io.isochron.pgwire.Session;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TypeStatement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends each statement to the code that runs it, on a virtual thread if it may wait. */
final class Dispatch {
  /** Gives a plan for a statement that holds for these tables. */
  @FunctionalInterface
  interface Planning {
    CompiledPlan plan(Statement.Plannable statement, Tables tables);
  }

  private final SessionState session;
  private final SessionControl control;
  private final NamedStatements named;
  private final PlanCache plans;

  Dispatch(SessionState session, PlanCache plans) {
    this.plans = plans;
    named = new NamedStatements(session, plans);
    this.session = session;
    control = new SessionControl(session);
  }

  /** Null if it gives no rows. */
  @Nullable List<ResultColumn> columns(Statement.Execute execute) {
    List<ResultColumn> columns = named.get(execute.name()).columns();
    return columns.isEmpty() ? null : columns;
  }

  /** Refuses a statement that a failed transaction cannot run. */
  void requireUsable(Statement statement) {
    if (session.transaction().hasFailed()
        && !(statement instanceof Statement.Commit
            || statement instanceof Statement.Rollback
            || statement instanceof Statement.RollbackTo)) {
      throw Session.aborted();
    }
  }

  /**
   * Starts a statement.
   *
   * @param amongOthers whether it shares a simple query, and so a transaction, with others
   * @param endsQuery whether it is the last of a simple query
   */
  CompletableFuture<Result> run(
      Statement statement,
      boolean amongOthers,
      boolean endsQuery,
      Parameters parameters,
      Planning planning) {
    requireUsable(statement);
    session.startStatement();
    if (!(statement instanceof Statement.Change)) {
      session.forgetProof();
    }
    boolean inBlock = amongOthers || session.transaction().isExplicit();
    return run(
        statement, inBlock, !inBlock && session.syncsNext(), endsQuery, parameters, planning);
  }

  private CompletableFuture<Result> run(
      Statement statement,
      boolean inBlock,
      boolean last,
      boolean endsQuery,
      Parameters parameters,
      Planning planning) {
    Snapshot snapshot = new Snapshot(session, parameters);
    Queries queries = new Queries(session, snapshot, parameters);
    return switch (statement) {
      case Statement.Query query ->
          blocking(
              () -> {
                CompiledPlan plan = planning.plan(query, snapshot.forQuery());
                return last || endsQuery ? queries.selectLast(plan) : queries.select(plan);
              });
      case Statement.Explain explain ->
          blocking(
              () ->
                  queries.explain(
                      planning.plan(
                          explain.statement(),
                          explain.statement() instanceof Statement.Query
                              ? snapshot.forQuery()
                              : snapshot),
                      explain.analyze()));
      case Statement.CopyOut copy ->
          blocking(
              () ->
                  queries.copyOut(
                      planning.plan(copy.query(), snapshot.forQuery()),
                      CopyOptions.of(copy.options())));
      case Statement.CheckTable check -> blocking(() -> queries.check(check));
      case Statement.VerifyTag verify -> blocking(() -> Receipts.verify(session, verify));
      case Statement.Change change when !inBlock -> {
        LoneChange lone =
            new LoneChange(session, change, parameters, it -> planning.plan(change, it));
        yield writing(last ? lone::run : lone::runAheadOfSync);
      }
      case Statement.Change change ->
          writing(() -> Changes.run(session, change, parameters, it -> planning.plan(change, it)));
      case Statement.Truncate truncate -> writing(() -> Truncation.run(session, truncate));
      case Statement.CopyIn copy -> writing(() -> CopyLoad.start(session, copy));
      case Statement.LockTables lock -> writing(() -> Changes.lock(session, lock, inBlock));
      case Statement.LockingQuery locking ->
          writing(
              () ->
                  Changes.selectLocking(
                      session,
                      locking,
                      last,
                      parameters,
                      it -> planning.plan(locking.query(), it)));
      case Statement.Unlisten _ -> done(new Result.Completed("UNLISTEN"));
      case Statement.CreateTable create -> define(last, () -> Definitions.create(session, create));
      case Statement.CreateTableAs create ->
          writing(
              () ->
                  TablesFromQueries.create(
                      session, create, planning.plan(create.query(), snapshot), parameters, plans));
      case Statement.DropTable drop ->
          drop(last, drop.cascade(), () -> Definitions.drop(session, drop));
      case Statement.AlterTable alter -> writing(() -> Alterations.run(session, alter, last));
      case Statement.CreateView create ->
          define(last, () -> ViewDefinitions.create(session, create));
      case Statement.CreateMaterializedView create ->
          define(last, () -> MaterializedViewDefinitions.create(session, create));
      case Statement.RefreshView refresh ->
          blocking(() -> MaterializedViewDefinitions.refresh(session, refresh));
      case Statement.DropView drop ->
          drop(last, drop.cascade(), () -> ViewDefinitions.drop(session, drop));
      case Statement.CreateSchema it -> define(last, () -> SchemaDefinitions.create(session, it));
      case Statement.SetSchemaOwner it -> define(last, () -> SchemaDefinitions.give(session, it));
      case Statement.DropSchemas it ->
          drop(last, it.cascade(), () -> SchemaDefinitions.drop(session, it));
      case Statement.CreateTag create -> define(last, () -> Tags.create(session, create));
      case Statement.CreateIndex create ->
          define(last, () -> IndexDefinitions.create(session, create));
      case Statement.CreateUniqueIndex create ->
          define(last, () -> IndexDefinitions.create(session, create));
      case Statement.OfTypes(TypeStatement.Drop it) ->
          drop(last, it.cascade(), () -> TypeDefinitions.run(session, it));
      case Statement.OfTypes(var definition) ->
          define(last, () -> TypeDefinitions.run(session, definition));
      case Statement.OfSequences(var definition) ->
          define(last, () -> SequenceDefinitions.run(session, definition));
      case Statement.SetConstraints set -> blocking(() -> Checks.setModes(session, set, inBlock));
      case Statement.RenameIndex rename ->
          define(last, () -> IndexDefinitions.rename(session, rename));
      case Statement.DropIndexes drop ->
          drop(last, drop.cascade(), () -> IndexDefinitions.drop(session, drop));
      case Statement.DropTag drop -> define(last, () -> Tags.drop(session, drop));
      case Statement.OfConsumers(var it) ->
          blocking(() -> ConsumerCommands.run(session, it, inBlock));
      case Statement.PeekConsumer peek -> blocking(() -> Peek.run(session, peek));
      case Statement.Restore restore -> writing(() -> Undo.restore(session, restore));
      case Statement.Revert revert -> writing(() -> Undo.revert(session, revert));
      case Statement.Savepoint set -> blocking(() -> control.savepoint(set));
      case Statement.Release release -> done(control.release(release));
      case Statement.RollbackTo back -> blocking(() -> control.rollBackTo(back));
      case Statement.Declare declare ->
          blocking(
              () ->
                  control.declare(
                      declare,
                      inBlock,
                      snapshot,
                      () -> queries.declare(planning.plan(declare.query(), snapshot.forQuery()))));
      case Statement.Fetch fetch -> blocking(() -> control.fetch(fetch));
      case Statement.Close close -> blocking(() -> control.close(close));
      case Statement.Commit _ -> control.end(true);
      case Statement.Rollback _ -> control.end(false);
      case Statement.Begin begin -> done(control.begin(begin));
      case Statement.SetTransaction set -> done(control.setTransaction(set, inBlock));
      case Statement.SetSetting set when SessionControl.namesTag(set) ->
          blocking(() -> control.setToTag(set, inBlock));
      case Statement.SetSetting set when SessionControl.namesRole(set) ->
          blocking(() -> control.setRole(set, inBlock));
      case Statement.SetSetting set -> done(control.set(set, inBlock));
      case Statement.Reset reset -> done(control.reset(reset));
      case Statement.Show show -> done(control.show(show));
      case Statement.Discard discard -> blocking(() -> control.discard(discard, named));
      case Statement.DiscardSequences _ -> blocking(control::discardSequences);
      case Statement.DiscardTemporary _ ->
          session.temporary().name() == null
              ? done(new Result.Completed("DISCARD TEMP"))
              : drop(last, true, () -> TemporaryTables.discard(session));
      case Statement.Deallocate(String name) -> done(named.deallocate(name));
      case Statement.Prepare prepare ->
          blocking(
              () ->
                  named.prepare(
                      prepare,
                      prepare.statement() instanceof Statement.Query
                          ? snapshot.forQuery()
                          : snapshot));
      case Statement.Execute execute -> {
        NamedStatements.Named it = named.get(execute.name());
        // Only the event loop may ask whether a Sync comes next.
        yield session
            .cluster()
            .scheduler()
            .spawn(() -> named.arguments(execute))
            .thenCompose(
                values ->
                    run(
                        it.statement(),
                        inBlock,
                        last,
                        endsQuery,
                        values,
                        (_, tables) -> named.plan(it, tables)));
      }
      case Statement.Vacuum vacuum ->
          blocking(() -> new UtilityControl(session, snapshot).vacuum(vacuum));
      case Statement.ShareTables share ->
          blocking(() -> new UtilityControl(session, snapshot).share(share, inBlock));
      case Statement.CreateExtension create -> done(UtilityControl.createExtension(create));
      case Statement.GrantConnect grant ->
          blocking(() -> new UtilityControl(session, snapshot).grantConnect(grant));
      case Statement.SetSnapshot set ->
          blocking(() -> new UtilityControl(session, snapshot).setSnapshot(set));
      case Statement.SetComment set -> define(last, () -> CommentDefinitions.set(session, set));
      case Statement.SetUserDefault set ->
          define(last, () -> UserDefinitions.setDefault(session, set));
      case Statement.GrantRoles grant ->
          define(last, () -> UserDefinitions.grantRoles(session, grant));
      case Statement.GrantByDefault grant ->
          define(last, () -> UserDefinitions.grantByDefault(session, grant));

      case Statement.CreateUser create ->
          define(last, () -> UserDefinitions.create(session, create));
      case Statement.AlterUser alter -> define(last, () -> UserDefinitions.alter(session, alter));
      case Statement.DropUser drop -> define(last, () -> UserDefinitions.drop(session, drop));
      case Statement.Grant grant -> define(last, () -> Granting.grant(session, grant));
      case Statement.SetOwner set -> define(last, () -> Granting.setOwner(session, set));
    };
  }

  /** As {@link RunsTogether#run}. */
  CompletableFuture<List<Result>> runTogether(
      Statement.Change change, String text, RunsTogether.Planning planner) {
    session.countStep();
    session.startStatement();
    return writing(() -> new RunsTogether(session, change, text).run(planner));
  }

  private CompletableFuture<Result> define(boolean last, Supplier<Result> statement) {
    OwnDefinitions definitions = session.definitions();
    return writing(() -> definitions.runWhole(() -> definitions.run(statement, last), last));
  }

  private CompletableFuture<Result> drop(
      boolean last, boolean cascade, Supplier<Result> statement) {
    return define(last, () -> NamingStrings.dropping(session, cascade, statement));
  }

  /** Runs a part of a write. */
  <T> CompletableFuture<T> writing(Supplier<T> work) {
    var transaction = session.transaction();
    transaction.beginsWriting();
    return blocking(
        () -> {
          session.readFloor().awaitMinDelta(session.settings());
          T result = work.get();
          transaction.endsWriting();
          return result;
        });
  }

  <T> CompletableFuture<T> blocking(Supplier<T> work) {
    return session
        .cluster()
        .scheduler()
        .spawn(
            () -> {
              T result = work.get();
              session.awaitClient();
              return result;
            });
  }

  private CompletableFuture<Result> done(Result result) {
    session.awaitClient();
    return completedFuture(result);
  }
}
