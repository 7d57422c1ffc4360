package io.isochron.gateway.read;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.capacity.SizeSurvey;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.coordinator.read.RowCounts;
import io.isochron.coordinator.write.StagedRows;
import io.isochron.core.batch.LongVector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.executor.Query;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.rows.RowCursor;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How large tables are, which only the engine nodes know. For one statement; it blocks. */
final class TableSizes {
  private static final int TABLES_AT_ONCE = 8;

  /** A view of the cluster is wanted most when it is in trouble, so it does not wait long. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final SessionState session;
  private final CatalogState state;
  private @Nullable SizeSurvey survey;

  /** The state is a committed one. */
  TableSizes(SessionState session, CatalogState state) {
    this.session = session;
    this.state = state;
  }

  /**
   * By id, the rows of those tables that the user may read, and whose copies answer. They are the
   * committed ones, or those that the session's prepared write would leave.
   */
  Map<Integer, Long> rowsOf(List<Table> tables, Rights rights) {
    Map<Integer, Long> counts = new ConcurrentHashMap<>();
    List<Table> readable =
        tables.stream()
            .flatMap(it -> Stream.ofNullable(state.tables().get(it.id())))
            .filter(it -> rights.has(Right.SELECT, Securable.table(it.id())))
            .toList();
    Transaction transaction = session.transaction();
    for (Table table : readable) {
      if (transaction.isPrepared() && transaction.hasOwnChanges(table.id())) {
        // A check would pass on a NULL, so this count waits and fails as any query does.
        try (StagedRows staged = session.stagedRows(table)) {
          TableAccess committed = access(table, session.settings().maxWait());
          counts.put(table.id(), count(table, new OverlaidTable(committed, staged)));
        }
      }
    }
    Predicate<Table> isWorthAsking = _ -> true;
    int failedRounds = 0;
    for (List<Table> some :
        readable.stream()
            .filter(it -> !counts.containsKey(it.id()))
            .gather(Gatherers.windowFixed(TABLES_AT_ONCE))
            .toList()) {
      if (!countCommitted(some, isWorthAsking, counts)) {
        // Each round may wait for silent nodes, and there may be thousands of tables.
        isWorthAsking = ++failedRounds == 1 ? survey()::hasHeardOfEveryShard : _ -> false;
      }
    }
    return counts;
  }

  /** Returns whether all that it asked for have answered. */
  private boolean countCommitted(
      List<Table> tables, Predicate<Table> isWorthAsking, Map<Integer, Long> counts) {
    RowCounts known = session.cluster().progress().rowCounts();
    AtomicBoolean haveAnswered = new AtomicBoolean(true);
    Futures.inParallel(
        session.cluster().scheduler(),
        tables,
        TABLES_AT_ONCE,
        table -> {
          try {
            Long rows = known.of(table);
            if (rows == null && isWorthAsking.test(table)) {
              rows = count(table, access(table, PATIENCE));
              known.note(table, rows, state);
            }
            if (rows != null) {
              counts.put(table.id(), rows);
            }
          } catch (IsochronException e) {
            if (e.state() != SqlState.UNAVAILABLE) {
              throw e;
            }
            haveAnswered.set(false);
          }
        });
    return haveAnswered.get();
  }

  private TableAccess access(Table table, Duration wait) {
    return new TableAccess(
        session, table, state.lastDelta(), state.lastDelta(), new ReadOptions(null, wait));
  }

  private long count(Table table, OpenTable opened) {
    Plan scan =
        new Plan.TableScan(TableRef.current(table.id(), table.name(), table.schema()), List.of());
    AggregateCall count = Functions.aggregate("count", List.of(), false, Expr.Literal.TRUE);
    Run run =
        new Run(
            session,
            session.settings(),
            new Snapshot(session, Parameters.NONE),
            Parameters.NONE,
            OwnChanges.none(session)) {
          @Override
          public OpenTable open(TableRef reference, long[] arguments) {
            return opened;
          }
        };
    try (RowCursor rows =
        Query.prepare(new Plan.Aggregate(scan, List.of(), List.of(count))).run(run)) {
      return ((LongVector) requireNonNull(rows.next()).column(0)).get(0);
    }
  }

  /** What all its copies take, with their hot history, on the nodes that answer. */
  long hotBytesOf(LogicalTable table) {
    SizeSurvey sizes = survey();
    return table.generations().stream().mapToLong(it -> sizes.bytesOfAllCopies(it.id())).sum();
  }

  private SizeSurvey survey() {
    survey = survey == null ? session.cluster().progress().sizes(state) : survey;
    return survey;
  }
}
