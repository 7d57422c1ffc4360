package io.isochron.gateway.read;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.coordinator.read.Reads;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.schema.DataType;
import io.isochron.executor.Checksums;
import io.isochron.executor.Query;
import io.isochron.executor.context.SequenceCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.Transaction;
import io.isochron.gateway.settings.Setting;
import io.isochron.gateway.settings.Settings;
import io.isochron.nodeapi.FamilyVotes;
import io.isochron.nodeapi.HistoryHolds;
import io.isochron.pgvalues.CopyOptions;
import io.isochron.pgvalues.CopyWriter;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ResultColumn;
import io.isochron.pgwire.RowSource;
import io.isochron.sql.Planned;
import io.isochron.sql.SessionFunction;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The statements that read tables through the executor. They block. */
public final class Queries {
  public static final List<ResultColumn> EXPLAIN_COLUMNS =
      List.of(new ResultColumn("QUERY PLAN", DataType.TEXT));

  public static final List<ResultColumn> CHECK_COLUMNS =
      List.of(
          new ResultColumn("engine", DataType.TEXT),
          new ResultColumn("delta", DataType.BIGINT),
          new ResultColumn("row_count", DataType.BIGINT),
          new ResultColumn("checksum", DataType.TEXT),
          new ResultColumn("agrees", DataType.BOOLEAN));

  /** After an earlier delta than this, that of the next commit can be cast to INTEGER. */
  private static final long SURE_TO_FIT_INTEGER = 2_000_000_000;

  private final SessionState session;
  private final Snapshot snapshot;
  private final Parameters parameters;
  private boolean isOfCursor;

  /** For one statement. */
  public Queries(SessionState session, Snapshot snapshot, Parameters parameters) {
    this.session = session;
    this.snapshot = snapshot;
    this.parameters = parameters;
  }

  public Result.Rows select(CompiledPlan plan) {
    isOfCursor |= session.limitsRows();
    return result(session, plan.columns(), start(plan));
  }

  /** The same for a cursor, whose rows draw and read numbers only as they are fetched. */
  public Result.Rows declare(CompiledPlan plan) {
    isOfCursor = true;
    return select(plan);
  }

  /**
   * The same for the last statement of an implicit transaction. One that asks only for deltas
   * commits the transaction first, and then answers in a way that cannot fail.
   */
  public Result selectLast(CompiledPlan plan) {
    if (!commitsAhead(session, plan)) {
      return select(plan);
    }
    List<SessionFunction> asked = plan.askedDeltas();
    Transaction transaction = session.transaction();
    boolean reads = asked.contains(SessionFunction.READ_DELTA);
    Long fixed =
        reads && (transaction.changesRows() || session.fixedDelta() != null)
            ? Long.valueOf(snapshot.delta())
            : null;
    session.commitAhead();
    long read = fixed != null ? fixed : session.cluster().catalog().state().lastDelta();
    if (reads) {
      session.noteRead(read);
    }
    @Nullable Object[] row = new Object[asked.size()];
    for (int i = 0; i < row.length; i++) {
      Long delta =
          asked.get(i) == SessionFunction.READ_DELTA
              ? Long.valueOf(read)
              : session.lastCommitDelta();
      boolean asText = delta != null && plan.columns().get(i).type().equals(DataType.TEXT);
      row[i] = asText ? String.valueOf(delta) : delta;
    }
    return Cells.result(plan.columns(), List.of(Cells.row(row)));
  }

  /** Whether a query would commit its transaction first, if it ran now as the last statement. */
  public static boolean commitsAhead(SessionState session, CompiledPlan plan) {
    Transaction transaction = session.transaction();
    List<SessionFunction> asked = plan.askedDeltas();
    boolean fits =
        session.cluster().catalog().state().lastDelta() < SURE_TO_FIT_INTEGER
            || plan.columns().stream().noneMatch(it -> it.type().equals(DataType.INTEGER));
    return fits
        && !transaction.isExplicit()
        && transaction.ownsWrite()
        && (asked.contains(SessionFunction.LAST_COMMIT_DELTA)
            || !asked.isEmpty()
                && !transaction.changesRows()
                && session.definitions().mayBePending());
  }

  /** Rows that are read only as the client takes them. */
  public static Result.Rows result(
      SessionState session, List<ResultColumn> columns, RowCursor cursor) {
    return new Result.Rows(
        columns,
        new RowSource() {
          @Override
          public @Nullable Block next() {
            Rows rows = fetch(session, cursor);
            return rows == null ? null : new Block(rows.count(), rows.columns());
          }

          @Override
          public boolean blocks() {
            return true;
          }

          @Override
          public void close() {
            cursor.close();
          }
        });
  }

  /** Runs a query, and only counts its rows. */
  public long count(CompiledPlan plan) {
    long[] count = {0};
    start(plan).drain(rows -> count[0] += rows.count());
    return count[0];
  }

  public Result copyOut(CompiledPlan plan, CopyOptions options) {
    CopyWriter writer =
        new CopyWriter(
            options,
            plan.columns().stream().map(ResultColumn::name).toList(),
            plan.query().types(),
            session.settings().zone());
    return new Result.CopyOut(
        options.isBinary(),
        plan.columns().size(),
        out -> {
          try (RowCursor cursor = start(plan)) {
            long count = 0;
            if (options.isBinary()) {
              out.writeAhead(writer::begin);
            } else {
              out.write(writer::begin);
            }
            for (Rows rows = fetch(session, cursor); rows != null; rows = fetch(session, cursor)) {
              for (int row = 0; row < rows.count(); row++) {
                writer.row(rows.columns(), row, out.beginRow());
                out.endRow();
              }
              count += rows.count();
            }
            out.write(writer::end);
            return count;
          }
        });
  }

  /** The plan, the delta and the engines; with {@code analyze}, also what running it took. */
  public Result explain(CompiledPlan plan, boolean analyze) {
    List<String> lines =
        analyze
            ? analyze(plan)
            : Stream.concat(
                    plan.query().explain().stream(),
                    tables(plan, table -> firstChoices(table, plan.pointRead() != null)))
                .toList();
    return Cells.result(EXPLAIN_COLUMNS, lines.stream().map(line -> Cells.row(line)).toList());
  }

  private List<String> analyze(CompiledPlan plan) {
    if (plan.planned() instanceof Planned.Change) {
      throw SqlState.NOT_SUPPORTED.error("EXPLAIN ANALYZE of a change is not supported");
    }
    if (plan.planned().resolved().values().stream()
        .anyMatch(it -> it instanceof Tables.View view && view.barrier())) {
      snapshot
          .rights()
          .requireSuperuser(
              "EXPLAIN ANALYZE another user's view, as that counts the rows it leaves out");
    }
    LongSupplier clock = session.cluster().scheduler()::nanoTime;
    long began = clock.getAsLong();
    OwnChanges own = begin(plan);
    Run run = run(session.settings(), own);
    List<String> lines;
    try (own;
        var _ = holdHistory(session, snapshot, plan)) {
      lines = new ArrayList<>(plan.query().analyze(run, clock));
    }
    double millis = (clock.getAsLong() - began) / 1e6;
    tables(plan, table -> run.answerers().engines(table.id())).forEach(lines::add);
    lines.addAll(run.answerers().lines());
    lines.add(String.format(Locale.ROOT, "Execution Time: %.3f ms", millis));
    return lines;
  }

  /** A line for each table that a plan reads. */
  private Stream<String> tables(CompiledPlan plan, Function<Table, String> engines) {
    return plan.planned().resolved().entrySet().stream()
        .filter(name -> name.getValue() instanceof Tables.Stored)
        .map(name -> snapshot.span(name.getKey()))
        .map(
            span ->
                "Table %s at delta %d, engine: %s"
                    .formatted(span.table().name(), span.last(), engines.apply(span.table())))
        .sorted()
        .distinct();
  }

  private String firstChoices(Table table, boolean byKey) {
    ReadOptions options = session.settings().readOptions();
    String forKeys = Reads.engineForLookup(table, options);
    String forScans = Reads.engineForScan(table, KeyRange.ALL, options);
    String forRanges = Reads.engineForScan(table, KeyRange.startingWith(new byte[1]), options);
    return byKey || forKeys.equals(forScans) && forKeys.equals(forRanges)
        ? forKeys
        : "%s for scans, %s for key ranges, %s for keys".formatted(forScans, forRanges, forKeys);
  }

  public Result check(Statement.CheckTable statement) {
    if (statement.delta() != null || session.fixedDelta() != null) {
      snapshot.forQuery().fetchForPast();
    }
    long delta = statement.delta() == null ? snapshot.delta() : snapshot.deltaOf(statement.delta());
    boolean isNamed = statement.delta() != null || session.settings().delta() != null;
    Predicate<String> isOwn = it -> statement.delta() == null && snapshot.readsAltered(it);
    String found =
        session.searchPath().findAt(snapshot.state(), statement.table(), delta, isNamed, isOwn);
    String name =
        !isOwn.test(found) && snapshot.state().table(found, delta).isPresent()
            ? found
            : tableUnder(found, delta);
    if (statement.delta() == null && snapshot.readsAltered(name) || snapshot.changesEngines(name)) {
      throw CatalogView.uncommitted(
          "CHECK TABLE compares the engines, but \"%s\" has changes of this transaction"
              .formatted(name));
    }
    Table table = snapshot.stored(name, delta);
    snapshot.requireReadable(table);
    if (statement.delta() == null) {
      snapshot.requireUnchanged(
          Tables.Reference.current(statement.table()),
          new Tables.Stored(table.id(), table.name(), table.schemaAt(delta)));
    }
    Query checksum =
        Query.prepare(
            Checksums.ofShards(
                new TableRef(
                    table.id(),
                    name,
                    table.schemaAt(delta),
                    TableRef.Period.AS_OF_DELTA,
                    List.of(Expr.Literal.of(DataType.BIGINT, delta)))));
    FamilyVotes votes = session.cluster().reads().votes();
    TableCheck check = new TableCheck(table.shardCount());
    Map<String, CompletableFuture<Map<Integer, TableCheck.Totals>>> sums = new LinkedHashMap<>();
    snapshot.noteRead();
    try (var _ = session.cluster().reads().holdHistory(Stream.of(table))) {
      for (String engine : table.engines()) {
        RowCursor shards =
            checksum.run(
                run(session.settings().with(Setting.ENGINE, engine), OwnChanges.none(session)));
        sums.put(engine, session.cluster().scheduler().spawn(() -> TableCheck.byShard(shards)));
      }
      // Every engine's read ends before the statement does, also when one fails.
      Futures.join(CompletableFuture.allOf(sums.values().toArray(CompletableFuture<?>[]::new)));
    }
    sums.forEach((engine, sum) -> check.add(engine, Futures.join(sum)));
    check.limitVotes((engine, shard) -> votes.hasVote(engine, table, shard));
    if (snapshot.state().views().values().stream().anyMatch(it -> it.summarizes(table.id()))) {
      session
          .cluster()
          .reads()
          .summaries()
          .check(table, delta, session.settings().maxWait(), session.cancellation()::await)
          .forEach(check::add);
    }
    session.cluster().progress().scrub(table.id(), check.disputed());
    Rows rows = Cells.rows(CHECK_COLUMNS, check.rows(delta));
    return new Result.Rows(
        CHECK_COLUMNS, RowSource.of(rows.count(), rows.columns()), check.warning(table.name()));
  }

  /** The table of a materialized view; any other name as it is. */
  private String tableUnder(String name, long delta) {
    View view = snapshot.state().views().get(name);
    if (view != null && view.materialized()) {
      snapshot.rights().require(Right.SELECT, Securable.view(view.id()));
    }
    return snapshot.state().tables().values().stream()
        .filter(it -> view != null && view.summarizes(it.id()))
        .map(
            it ->
                LogicalTable.of(snapshot.state(), it)
                    .at(delta)
                    .map(then -> then.nameAt(delta))
                    .orElse(it.name()))
        .findAny()
        .orElse(name);
  }

  private RowCursor start(CompiledPlan plan) {
    OwnChanges own = begin(plan);
    HistoryHolds.Held history = holdHistory(session, snapshot, plan);
    RowCursor rows;
    try {
      Run run = run(session.settings(), own);
      var _ = run.expect(plan.query().sequenceCalls());
      rows = session.limits().limited(run.start(plan));
    } catch (RuntimeException e) {
      own.close();
      history.close();
      throw e;
    }
    // A client may fetch for hours, and a revoke must not wait for that.
    return new RowCursor() {
      @Override
      public @Nullable Rows next() {
        snapshot.requireRightsKept();
        return rows.next();
      }

      @Override
      public void close() {
        history.close();
        rows.close();
        own.close();
      }
    };
  }

  /** Keeps a policy from deleting what a plan reads, until the result is closed. */
  public static HistoryHolds.Held holdHistory(
      SessionState session, Snapshot snapshot, CompiledPlan plan) {
    // A change that reads no table need not wait for a fresh state.
    Supplier<CatalogState> state =
        plan.planned().resolved().keySet().stream().allMatch(Tables.Reference::written)
            ? session.cluster().catalog()::state
            : snapshot::state;
    Stream<Table> tables =
        plan.planned().resolved().values().stream()
            .flatMap(
                relation ->
                    relation instanceof Tables.Stored stored
                        ? Stream.concat(
                                Stream.of(stored.id()),
                                stored.generations().stream().map(Tables.Generation::id))
                            .distinct()
                            .flatMap(id -> Stream.ofNullable(state.get().tables().get(id)))
                        : Stream.empty());
    return session.cluster().reads().holdHistory(tables);
  }

  private OwnChanges begin(CompiledPlan plan) {
    plan.planned().resolved().forEach(snapshot::requireVisible);
    if (plan.readsTables()) {
      snapshot.noteRead();
    }
    return snapshot.ownChanges(plan);
  }

  private Run run(Settings settings, OwnChanges own) {
    boolean uncommitted = session.transaction().makesDelta() && !session.transaction().isExplicit();
    return new Run(session, settings, snapshot, parameters, own) {
      @Override
      public boolean takesTurns(List<SequenceCall> calls) {
        return super.takesTurns(calls) || isOfCursor;
      }

      @Override
      public Vector call(Expr.SessionCall function, Rows arguments) {
        if (uncommitted && function.name().equals(SessionFunction.LAST_COMMIT_DELTA.sqlName())) {
          throw SqlState.ACTIVE_TRANSACTION
              .error(
                  "last_commit_delta() cannot give the delta of the changes before it, since they have not committed yet")
              .with(
                  IsochronException.Field.HINT,
                  "Put COMMIT before it, or end the query with a plain SELECT last_commit_delta().");
        }
        return super.call(function, arguments);
      }
    };
  }

  /** Between fetches it is the client's turn, since sending rows waits for it. */
  private static @Nullable Rows fetch(SessionState session, RowCursor cursor) {
    session.watchdog().stopIdling();
    session.cancellation().check();
    Rows rows = cursor.next();
    session.awaitClient();
    return rows;
  }
}
