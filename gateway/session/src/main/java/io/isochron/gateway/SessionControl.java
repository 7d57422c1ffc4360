package io.isochron.gateway;

import static java.util.Objects.requireNonNull;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.schema.DataType;
import io.isochron.gateway.change.TemporarySweeper;
import io.isochron.gateway.read.Cells;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.Snapshot;
import io.isochron.gateway.session.Cursors;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.SpooledRows;
import io.isochron.gateway.session.Transaction;
import io.isochron.gateway.settings.Setting;
import io.isochron.gateway.settings.Settings;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ResultColumn;
import io.isochron.sql.statement.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statements about transactions, cursors and settings. {@link Dispatch} knows which of them
 * block.
 */
record SessionControl(SessionState session) {
  Result begin(Statement.Begin begin) {
    setModes(begin.modes(), Setting.ISOLATION, Setting.READ_ONLY);
    if (session.transaction().isExplicit()) {
      return new Result.Completed(
          "BEGIN", SqlState.ACTIVE_TRANSACTION.error("there is already a transaction in progress"));
    }
    session.transaction().makeExplicit();
    return new Result.Completed("BEGIN");
  }

  /** COMMIT or ROLLBACK. The tag tells which of them happened. */
  CompletableFuture<Result> end(boolean commit) {
    Transaction transaction = session.transaction();
    Result result =
        new Result.Completed(
            commit && !transaction.hasFailed() ? "COMMIT" : "ROLLBACK",
            transaction.isExplicit()
                ? null
                : SqlState.NO_ACTIVE_TRANSACTION.error("there is no transaction in progress"));
    IsochronException lost = commit ? transaction.lostWork() : null;
    return session
        .endTransaction(commit)
        .thenApply(
            _ -> {
              if (lost != null) {
                throw lost;
              }
              return new Result.Ended(result);
            });
  }

  Result savepoint(Statement.Savepoint set) {
    session.transaction().savepoints().set(set.name(), session.heldCursors());
    return new Result.Completed("SAVEPOINT");
  }

  Result release(Statement.Release release) {
    session.transaction().savepoints().release(release.name());
    return new Result.Completed("RELEASE");
  }

  Result rollBackTo(Statement.RollbackTo back) {
    session.transaction().savepoints().rollBackTo(back.name());
    session.advisoryLocks().releaseSince(session.latestSavepoint());
    return new Result.WentBack(new Result.Completed("ROLLBACK"));
  }

  Result declare(
      Statement.Declare declare, boolean inBlock, Snapshot snapshot, Supplier<Result.Rows> query) {
    if (!inBlock && !declare.held()) {
      throw SqlState.NO_ACTIVE_TRANSACTION.error(
          "DECLARE CURSOR can only be used in transaction blocks");
    }
    session.cursorsWith(declare.cursor()).requireFree(declare.cursor());
    if (declare.held()) {
      session
          .heldCursors()
          .declare(declare.cursor(), () -> SpooledRows.of(query.get(), session, snapshot));
    } else {
      session.transaction().cursors().declare(declare.cursor(), query);
    }
    return new Result.Completed("DECLARE CURSOR");
  }

  Result fetch(Statement.Fetch fetch) {
    Cursors cursors = session.cursorsWith(fetch.cursor());
    return fetch.gives()
        ? cursors.fetch(fetch.cursor(), fetch.rows())
        : new Result.Completed("MOVE " + cursors.move(fetch.cursor(), fetch.rows()));
  }

  Result close(Statement.Close close) {
    if (close.cursor() == null) {
      session.transaction().cursors().closeAll();
      session.heldCursors().closeAll();
      return new Result.Completed("CLOSE CURSOR ALL");
    }
    session.cursorsWith(close.cursor()).close(close.cursor());
    return new Result.Completed("CLOSE CURSOR");
  }

  Result setTransaction(Statement.SetTransaction set, boolean inBlock) {
    if (set.forSession()) {
      setModes(set.modes(), Setting.DEFAULT_ISOLATION, Setting.DEFAULT_READ_ONLY);
    } else {
      setModes(set.modes(), Setting.ISOLATION, Setting.READ_ONLY);
    }
    return setDone("SET TRANSACTION", inBlock || set.forSession());
  }

  private void setModes(Statement.Modes modes, Setting isolation, Setting readOnly) {
    if (modes.isolation() != null) {
      session.settingScopes().set(isolation, modes.isolation(), false);
    }
    if (modes.readOnly() != null) {
      session.settingScopes().set(readOnly, modes.readOnly().toString(), false);
    }
  }

  Result set(Statement.SetSetting set, boolean inBlock) {
    assign(set.name(), set.value(), set.local());
    return setDone("SET LOCAL", inBlock || !set.local());
  }

  /** A session's user never changes, so going back to it, as pools do, only leaves the role. */
  private void assign(String name, @Nullable String value, boolean local) {
    if (value == null && name.equals("session_authorization")) {
      session.settingScopes().set(Setting.ROLE, null, local);
    } else {
      session.settingScopes().set(name, value, local);
    }
  }

  static boolean namesTag(Statement.SetSetting set) {
    return set.name().equals(Setting.DELTA.sqlName())
        && set.value() != null
        && Setting.namesTag(set.value());
  }

  Result setToTag(Statement.SetSetting set, boolean inBlock) {
    // The tag may have just been made, here or through another gateway.
    var _ =
        new Snapshot(session, Parameters.NONE).forQuery().taggedDelta(requireNonNull(set.value()));
    return set(set, inBlock);
  }

  static boolean namesRole(Statement.SetSetting set) {
    return set.name().equals(Setting.ROLE.sqlName()) && set.value() != null;
  }

  Result setRole(Statement.SetSetting set, boolean inBlock) {
    // The role may have just been granted through another gateway.
    var _ = session.cancellation().await(session.cluster().fresh(session.settings()));
    return set(set, inBlock);
  }

  private static Result setDone(String what, boolean lasts) {
    return new Result.Completed(
        "SET",
        lasts
            ? null
            : SqlState.NO_ACTIVE_TRANSACTION.error(
                what + " can only be used in transaction blocks"));
  }

  Result reset(Statement.Reset reset) {
    if (reset.name() == null) {
      session.settingScopes().resetAll();
    } else {
      assign(reset.name(), null, false);
    }
    return new Result.Completed("RESET");
  }

  static List<ResultColumn> columns(Statement.Show show) {
    return (show.name() == null
            ? Stream.of("name", "setting")
            : Stream.of(Setting.nameOf(show.name())))
        .map(name -> new ResultColumn(name, DataType.TEXT))
        .toList();
  }

  Result show(Statement.Show show) {
    Settings settings = session.settings();
    return Cells.result(
        columns(show),
        show.name() == null
            ? Stream.of(Setting.values())
                .map(it -> Cells.row(it.sqlName(), settings.get(it)))
                .toList()
            : List.of(Cells.row(settings.get(show.name()))));
  }

  Result discardSequences() {
    session.sequences().discard();
    return new Result.Completed("DISCARD SEQUENCES");
  }

  /** DISCARD ALL commits at once, so that no later error brings anything back. */
  Result discard(Statement.Discard discard, NamedStatements named) {
    if (!discard.all()) {
      return new Result.Completed("DISCARD");
    }
    if (session.transaction().isExplicit() || session.transaction().holdsWrite()) {
      throw SqlState.ACTIVE_TRANSACTION.error("DISCARD ALL cannot run inside a transaction block");
    }
    session.settingScopes().resetAll();
    session.settingScopes().set(Setting.ROLE, null, false);
    session.advisoryLocks().unlockAll();
    session.heldCursors().closeAll();
    named.clear();
    session.sequences().discard();
    TemporarySweeper.dropAll(session.cluster(), session.temporary());
    Futures.join(session.endTransaction(true));
    session.forgetDeltas();
    return new Result.Ended(new Result.Deallocate(null, "DISCARD ALL"));
  }
}
