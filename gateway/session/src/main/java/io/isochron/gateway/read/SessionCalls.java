package io.isochron.gateway.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.locks.LockCalls;
import io.isochron.gateway.session.Cancellation;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.Cluster;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.settings.Setting;
import io.isochron.gateway.settings.Settings;
import io.isochron.sql.CatalogFunction;
import io.isochron.sql.LockFunction;
import io.isochron.sql.SessionFunction;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.lex.Lexer;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.statement.Statements;
import io.isochron.sql.statement.TableName;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that ask about the session or act on the cluster, for one statement. */
final class SessionCalls {
  private final SessionState session;
  private final Snapshot snapshot;
  private final @Nullable Long previousReadDelta;

  /** As the statement began, since a cursor may be read under another. */
  private final SearchPath searchPath;

  private @Nullable CatalogObjects objects;
  private @Nullable ActivityRows activity;

  SessionCalls(SessionState session, Snapshot snapshot) {
    this.session = session;
    this.snapshot = snapshot;
    previousReadDelta = session.lastReadDelta();
    searchPath = session.searchPath();
  }

  /** Made once, so that all of a statement sees the same. */
  SessionState session() {
    return session;
  }

  CatalogObjects objects() {
    if (objects == null) {
      objects = new CatalogObjects(snapshot.state(), snapshot.rights(), searchPath);
    }
    return objects;
  }

  /** Likewise. */
  ActivityRows activity() {
    if (activity == null) {
      activity = new ActivityRows(session, snapshot.committed(), snapshot.rights());
    }
    return activity;
  }

  /** The sequence is the one that a call is known to name. */
  Vector answer(Expr.SessionCall call, Rows arguments, @Nullable Sequence named) {
    if (session.hasPreparedWrite() && acts(call.name())) {
      throw SqlState.ACTIVE_TRANSACTION.error(
          "%s() cannot be called in a load's check or after prepare_write(), where a query may only read"
              .formatted(call.name()));
    }
    VolatileFunction changing = VolatileFunction.named(call.name()).orElse(null);
    if (changing != null) {
      return new VolatileCalls(session, named).answer(changing, arguments);
    }
    LockFunction ofLocks = LockFunction.named(call.name()).orElse(null);
    CatalogFunction ofCatalog = CatalogFunction.named(call.name()).orElse(null);
    IntFunction<@Nullable Object> function =
        ofLocks != null
            ? row -> LockCalls.answer(session, ofLocks, arguments, row)
            : ofCatalog == null
                ? row -> answer(SessionFunction.of(call), arguments, row)
                : row -> new CatalogCalls(session, this::objects).answer(ofCatalog, arguments, row);
    Vector values = call.type().newVector(arguments.count());
    for (int row = 0; row < arguments.count(); row++) {
      boolean nullIn = arguments.width() > 0 && arguments.column(0).isNull(row);
      Cells.append(values, nullIn ? null : function.apply(row));
    }
    return values;
  }

  private static boolean acts(String function) {
    return VolatileFunction.named(function).filter(VolatileFunction.DRAWING::contains).isPresent()
        || LockFunction.named(function).isPresent()
        || SessionFunction.named(function).filter(SessionFunction::acts).isPresent();
  }

  private @Nullable Object answer(SessionFunction function, Rows in, int row) {
    Settings settings = session.settings();
    return switch (function) {
      case READ_DELTA -> {
        snapshot.followTransaction();
        snapshot.noteRead();
        yield snapshot.delta();
      }
      case LAST_READ_DELTA -> previousReadDelta;
      case LAST_COMMIT_DELTA -> session.lastCommitDelta();
      case TAGGED_DELTA -> snapshot.taggedDelta(requireNonNull(text(in, 0, row)));
      case WRITE_ID -> session.transaction().share(settings);
      case PREPARE_WRITE -> session.prepareWrite();
      case AWAIT_APPLIED -> awaitApplied(number(in, 0, row), settings);
      case AWAIT_DELTA_AFTER -> awaitDeltaAfter(number(in, 0, row), settings);
      case TABLE_ORIGIN -> origin(requireNonNull(text(in, 0, row)));
      case RESUME_WRITE -> session.transaction().takeOver(number(in, 0, row), settings);
      case REPORT_FEED ->
          reportFeed(requireNonNull(text(in, 0, row)), requireNonNullElse(text(in, 1, row), ""));
      case CANCEL_WRITE -> cancelWrite(number(in, 0, row), settings);
      case VERSION -> "PostgreSQL " + settings.get(Setting.SERVER_VERSION) + " (Isochron)";
      case CURRENT_SETTING -> {
        String name = requireNonNull(text(in, 0, row));
        boolean lenient = number(in, 1, row) == 1;
        yield lenient ? settings.find(name).orElse(null) : settings.get(name);
      }
      case SET_CONFIG -> {
        String setting = Setting.nameOf(requireNonNull(text(in, 0, row)));
        String value = text(in, 1, row);
        if (setting.equals(Setting.DELTA.sqlName()) && value != null && Setting.namesTag(value)) {
          var _ =
              snapshot.taggedDelta(
                  value); // It may have just been made, here or through another gateway.
        }
        session.settingScopes().set(setting, value, number(in, 2, row) == 1);
        yield session.settings().get(setting);
      }
      case NOW -> session.transaction().now();
      case CURRENT_USER -> session.user();
      case CURRENT_DATABASE -> session.database();
      case CURRENT_SCHEMA -> schemas(false).findFirst().orElse(null);
      case CURRENT_SCHEMAS -> Cells.array(schemas(number(in, 0, row) == 1));
      case PG_BACKEND_PID -> session.processId();
      case SESSION_USER -> session.login().name();
      case PG_CANCEL_BACKEND -> interrupt((int) number(in, 0, row), false);
      case PG_TERMINATE_BACKEND -> interrupt((int) number(in, 0, row), true);
      case PG_BLOCKING_PIDS -> Cells.array(activity().blockers((int) number(in, 0, row)).stream());
      case PG_MY_TEMP_SCHEMA -> session.temporary().name() == null ? 0L : CatalogObjects.TEMPORARY;
      case PG_IS_OTHER_TEMP_SCHEMA -> false;
      case PG_IS_IN_RECOVERY -> session.settings().isInHotStandby();
      case PG_SLEEP -> sleep(Double.longBitsToDouble(number(in, 0, row)));
      case PG_ADVISORY_UNLOCK_ALL -> {
        session.advisoryLocks().unlockAll();
        yield "";
      }
    };
  }

  private Stream<String> schemas(boolean withImplicit) {
    SearchPath path = session.searchPath();
    boolean withCatalog = withImplicit || path.listed().indexOf("pg_catalog") == 0;
    return Stream.concat(
        Stream.of("pg_catalog").filter(_ -> withCatalog),
        (withImplicit ? path.searched(snapshot.state()) : path.schemas(snapshot.state())).stream());
  }

  private boolean interrupt(int pid, boolean terminates) {
    boolean found =
        session
            .cluster()
            .connections()
            .interrupt(snapshot.committed(), snapshot.rights(), pid, terminates);
    if (!found) {
      session.warn(SqlState.WARNING.error("PID " + pid + " is not a PostgreSQL backend process"));
    }
    return found;
  }

  private String sleep(double seconds) {
    CompletableFuture<String> woken = new CompletableFuture<>();
    Scheduler.Timer timer =
        session
            .cluster()
            .scheduler()
            .after(
                Duration.ofMillis((int) Math.ceil(Math.max(0, 1000 * seconds))),
                () -> woken.complete(""));
    try {
      return session.cancellation().await(woken);
    } finally {
      timer.cancel();
    }
  }

  private boolean cancelWrite(long id, Settings settings) {
    OpenWrite write = snapshot.committed().writes().get(id);
    if (write != null && !snapshot.rights().controls(write.user(), write.openedAt())) {
      snapshot.rights().requireSuperuser("cancel another user's write");
    }
    return write != null && session.cluster().writes().cancel(id, settings.maxWait());
  }

  private long awaitApplied(long delta, Settings settings) {
    Cluster cluster = session.cluster();

    CatalogState state = stateWith(delta, settings);
    state.requireCommitted(delta);
    Cancellation cancellation = session.cancellation();
    Runnable wait =
        () ->
            cluster.progress().awaitApplied(state, delta, settings.maxWait(), cancellation::check);
    cancellation.await(cluster.scheduler().spawn(Futures.asSupplier(wait)));
    return delta;
  }

  /** On a standby, a delta that the primary has acknowledged may be yet to come. */
  private CatalogState stateWith(long delta, Settings settings) {
    if (snapshot.committed().site().upstream() == null) {
      return snapshot.committed();
    } else if (awaitDeltaAfter(delta - 1, settings) < delta) {
      throw SqlState.UNAVAILABLE.error(
          "delta %d has not reached this standby within max_wait; see sys.replication"
              .formatted(delta));
    }
    return session.cluster().catalog().state();
  }

  private long awaitDeltaAfter(long delta, Settings settings) {
    Catalog catalog = session.cluster().catalog();
    long latest = snapshot.committed().lastDelta();
    if (latest > delta) {
      return latest;
    }
    CompletableFuture<Boolean> next =
        catalog
            .changed()
            .when(
                () -> catalog.state().lastDelta() > delta,
                session.cluster().scheduler().deadline(settings.maxWait()));
    try {
      return session.cancellation().await(next) ? catalog.state().lastDelta() : latest;
    } finally {
      next.complete(false);
    }
  }

  private boolean reportFeed(String name, String trouble) {
    Table table = ReadRules.latest(snapshot.state(), session.searchPath(), tableName(name));
    snapshot.rights().requireAnyChange(table.id());
    session.activity().reportFeed(table.id(), trouble);
    return !trouble.isEmpty();
  }

  private static TableName tableName(String text) {
    Tokens tokens = new Tokens(new Lexer(text, 0));
    TableName written = Statements.tableName(tokens);
    tokens.expect(Token.Kind.END);
    return written;
  }

  private String origin(String name) {
    long latest = snapshot.committed().lastDelta();
    CatalogState state = snapshot.state();
    TableName written = tableName(name);
    Long delta = session.settings().delta();
    Table table =
        delta == null
            ? ReadRules.latest(state, session.searchPath(), written)
            : state
                .table(session.searchPath().findAt(state, written, delta, true, _ -> false), delta)
                .orElseThrow(() -> ReadRules.undefined(name));
    if (!snapshot.rights().sees(table)) {
      snapshot.rights().require(Right.SELECT, table);
    }
    LogicalTable whole = LogicalTable.of(state, table);
    if (whole.createdAt() > latest) {
      throw CatalogView.uncommitted(
          "the origin of \"%s\" is the delta of this transaction".formatted(table.name()));
    }
    return ConsumerRows.origin(whole);
  }

  private static long number(Rows in, int column, int row) {
    return ((LongVector) in.column(column)).get(row);
  }

  private static @Nullable String text(Rows in, int column, int row) {
    BytesVector strings = (BytesVector) in.column(column);
    return strings.isNull(row) ? null : new String(strings.get(row), UTF_8);
  }
}
