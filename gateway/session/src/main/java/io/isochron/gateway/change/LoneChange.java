package io.isochron.gateway.change;

import io.isochron.catalog.machine.NameLocks;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.AutocommitWrite;
import io.isochron.coordinator.write.KeyQueues;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.schema.Column;
import io.isochron.executor.plan.Plan;
import io.isochron.gateway.read.CompiledPlan;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.Snapshot;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.Transaction;
import io.isochron.gateway.settings.Setting;
import io.isochron.gateway.settings.Settings;
import io.isochron.pgwire.Result;
import io.isochron.sql.Planned;
import io.isochron.sql.Tables;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.statement.Statement;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A change that is a whole transaction. It runs without its table's lock and commits at once, so
 * that any number of them pass each other. One that is overtaken runs again in its key's turn, and
 * at last with the lock.
 */
public final class LoneChange {
  private static final int MOST_TRIES = 6;
  private static final int TRIES_BEFORE_HOLDING = 2;

  /** These say nothing of the state that a statement ran on. */
  private static final Set<SqlState> FINAL =
      EnumSet.of(SqlState.OUTCOME_UNKNOWN, SqlState.UNAVAILABLE, SqlState.CANCELLED);

  private final SessionState session;
  private final Statement.Change statement;
  private final Parameters parameters;
  private final Function<Tables, CompiledPlan> planner;
  private @Nullable AutocommitWrite write;
  private Planned.@Nullable Change planned;

  /** As for {@link Changes#run}, of a statement outside a block that the client's Sync follows. */
  public LoneChange(
      SessionState session,
      Statement.Change statement,
      Parameters parameters,
      Function<Tables, CompiledPlan> planner) {
    this.session = session;
    this.statement = statement;
    this.parameters = parameters;
    this.planner =
        tables -> {
          CompiledPlan plan = planner.apply(tables);
          planned = (Planned.Change) plan.planned();
          return plan;
        };
  }

  public Result run() {
    Settings settings = session.settings();
    Transaction.requireWritable(settings);
    if (!session.transaction().isBlank(settings) || session.temporary().actsOnCommit()) {
      return Changes.run(session, statement, parameters, planner);
    }
    return session.sequences().repeatable(() -> runUntilSaved(settings));
  }

  private Result runUntilSaved(Settings settings) {
    Result result;
    try (KeyQueues.Turns turns = session.cluster().writes().keyQueues().turns()) {
      result = runPassing(settings, turns);
    }
    return result != null ? result : runLocked(settings);
  }

  /** Returns null if it needs the lock. */
  private @Nullable Result runPassing(Settings settings, KeyQueues.Turns turns) {
    // A labelled write is opened anyway, and a repeat must hear of its label before all else.
    boolean passes = settings.ifSet(Setting.LABEL) == null;
    for (int tries = 0; passes && tries < MOST_TRIES; tries++) {
      boolean guessing = tries == 0 && mayGuess();
      write = null;
      turns.awaitWanted(session.patience());
      try {
        return runUnlocked(guessing, turns);
      } catch (IsochronException e) {
        boolean mayBeMisled =
            guessing && !FINAL.contains(e.state()) && (write == null || !write.hasOpened());
        // The name of a table that has gone may have passed to another in the same step.
        boolean mayBeReplaced = e.state() == SqlState.UNDEFINED_TABLE && write != null;
        if (e.state() != SqlState.TABLE_BUSY && !mayBeMisled && !mayBeReplaced) {
          throw e;
        }
        beginAgain(settings, e);
        passes = write == null || !write.neededLock();
      }
    }
    return null;
  }

  /**
   * Runs it before the client has said whether its transaction has more. If not, the commit is
   * refused where {@link #run} would have run again.
   */
  public Result runAheadOfSync() {
    Settings settings = session.settings();
    Transaction.requireWritable(settings);
    if (session.transaction().isBlank(settings)) {
      CatalogState locked = Changes.take(session, statement.table());
      session
          .transaction()
          .watchReads(ReadRules.latest(locked, session.searchPath(), statement.table()));
      return Changes.runHolding(session, statement, locked, parameters, planner);
    }
    return Changes.run(session, statement, parameters, planner);
  }

  /**
   * The lock does not keep other tables from changing, so it may still have to run again. At last
   * their writers wait for it.
   */
  private Result runLocked(Settings settings) {
    Deadline deadline = session.cluster().deadline(settings);
    Supplier<List<Integer>> others = List::of;
    for (int tries = 0; ; tries++) {
      CatalogState locked = Changes.take(session, statement.table());
      Runnable letGo = () -> {};
      if (tries >= TRIES_BEFORE_HOLDING && !others.get().isEmpty()) {
        letGo =
            session.cluster().writes().holdStill(session.user(), others.get(), settings.maxWait());
        locked = session.cluster().catalog().state();
      }
      try {
        others =
            session
                    .transaction()
                    .expectByKey(
                        ReadRules.latest(locked, session.searchPath(), statement.table()),
                        tries < 2 * MOST_TRIES)
                ::quicklyRead;
        Snapshot snapshot = new Snapshot(session, parameters).knowing(locked);
        return Changes.runAndCommit(session, statement, locked, snapshot, parameters, planner);
      } catch (IsochronException e) {
        // A refusal that names a table or a write is for what a longer write holds.
        if (e.state() != SqlState.TABLE_BUSY
            || NameLocks.holder(e).isPresent()
            || e.fields().containsKey(IsochronException.Field.TABLE)) {
          throw e;
        }
        if (deadline.hasPassed()) {
          throw SqlState.UNAVAILABLE.error(
              "other writes kept changing the rows that the statement reads for all of max_wait, and nothing was saved; run it after BEGIN",
              e);
        }
        beginAgain(settings, e);
      } finally {
        letGo.run();
      }
    }
  }

  /**
   * Whether to run on the state at hand, and spare the wait for a fresh one. The commit checks all
   * that is taken from it, and whatever else the statement reads waits for a fresh state after all.
   */
  private boolean mayGuess() {
    // Before version 4, the commit checks neither the user's role nor what the name means.
    return mayOnlyAddKeys() && Format.written() >= 4 && session.cluster().writes().isInTouch();
  }

  /** Returns null if a longer write holds the table, or the user has only some of WRITE. */
  private @Nullable Result runUnlocked(boolean guessing, KeyQueues.Turns turns) {
    CatalogState known = guessing ? session.cluster().catalog().state() : session.fresh();
    Table table = ReadRules.latest(known, session.searchPath(), statement.table());
    if (session.cluster().writes().queues().isHeldForLong(table.id())
        || !known.rights(session.user()).has(Right.WRITE, Securable.table(table.id()))) {
      return null;
    }
    write = session.transaction().beginUnlocked(table, known, session.settings());
    write.takeTurnsBy(turns);
    write.hasPassedOver(session.searchPath().before(known, statement.table(), table));
    Snapshot snapshot = new Snapshot(session, parameters);
    return Changes.runAndCommit(
        session,
        statement,
        known,
        guessing ? snapshot : snapshot.knowing(known),
        parameters,
        planner);
  }

  private boolean mayOnlyAddKeys() {
    return statement.verb() == Statement.Verb.INSERT || statement.verb() == Statement.Verb.UPSERT;
  }

  private void beginAgain(Settings settings, IsochronException cause) {
    session.transaction().release(settings);
    session.transaction().forgetSnapshot();
    // Other numbers could hide an error about the data, which is only being confirmed.
    boolean confirms = cause.state().code().matches("2[23]...");
    session.sequences().repeat(confirms || planned != null && numbersOnlyNewRows(planned));
  }

  /** Whether no row that a change numbers can have been given a later number meanwhile. */
  private static boolean numbersOnlyNewRows(Planned.Change change) {
    return switch (change.verb()) {
      case INSERT -> change.conflict() != Planned.Conflict.UPDATE || drawsKeys(change);
      case UPSERT -> drawsKeys(change) || drawsOnlyWithKeys(change);
      case UPDATE, DELETE, MERGE -> false;
    };
  }

  /** Whether some rows of an UPSERT draw their keys, and the others draw nothing. */
  private static boolean drawsOnlyWithKeys(Planned.Change change) {
    return change.plan() instanceof Plan.Values values
        && change.columns().stream()
            .map(Column::id)
            .toList()
            .containsAll(change.table().schema().defaults().keySet())
        && IntStream.range(0, values.rows().size())
            .filter(row -> values.rows().get(row).stream().anyMatch(VolatileFunction::isCalledBy))
            .allMatch(change.drawnRows()::contains);
  }

  private static boolean drawsKeys(Planned.Change change) {
    return change.arbiters().equals(Planned.Arbiters.KEY)
        && change.table().schema().keyColumns().stream()
            .mapToInt(change.columns()::indexOf)
            .anyMatch(
                place ->
                    place < 0
                        || change.plan() instanceof Plan.Values values
                            && values.rows().stream()
                                .allMatch(row -> VolatileFunction.isCalledBy(row.get(place))));
  }
}
