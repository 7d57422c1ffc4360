package io.isochron.gateway.change;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.executor.context.SequenceCall;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.scan.RowsOfKeys;
import io.isochron.gateway.constraint.Expressions;
import io.isochron.gateway.read.CompiledPlan;
import io.isochron.gateway.read.OwnChanges;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.Run;
import io.isochron.gateway.read.Snapshot;
import io.isochron.gateway.session.Attempt;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.Transaction;
import io.isochron.pgwire.Result;
import io.isochron.sql.ManyRuns;
import io.isochron.sql.Planned;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Queued runs of one change, as one statement. It succeeds only where they would have, one by one,
 * and with their results. Otherwise it is undone, and the caller tries fewer; so every error about
 * a run comes from that run alone. See journal/batches.md. It blocks.
 */
public final class RunsTogether {
  /**
   * Some runs.
   *
   * @param parameters gives a row for each
   */
  public record Runs(RunsPlan plan, Function<Run, Rows> parameters) {}

  /** Gives runs whose plan holds for these tables, if there is such a plan. */
  @FunctionalInterface
  public interface Planning {
    @Nullable Runs plan(Tables tables);
  }

  private final SessionState session;
  private final Statement.Change statement;
  private final String text;

  /**
   * @param statement that of the first run
   * @param text as for {@link Transaction#mayRunTogether}
   */
  public RunsTogether(SessionState session, Statement.Change statement, String text) {
    this.session = session;
    this.statement = statement;
    this.text = text;
  }

  /**
   * The results of the first few runs, which may be none. What it throws is the first one's error.
   */
  public List<Result> run(Planning planner) {
    Transaction.requireWritable(session.settings());
    CatalogState locked = Changes.take(session, statement.table());
    Snapshot snapshot = Changes.snapshot(session, locked, Parameters.NONE);
    Table table = ReadRules.toChange(session, locked, statement.table());
    Runs runs = planner.plan(Changes.tables(session, statement, locked, table, snapshot));
    if (runs == null || !mayGoTogether(runs.plan, table, locked)) {
      session.transaction().runSingly(text);
      return List.of();
    }
    Changes.requireRights(session, statement, runs.plan.single(), locked, table);
    Attempt attempt = new Attempt(session);
    try {
      List<Result> results = write(runs, locked, snapshot, attempt);
      session.cluster().traffic().runsTogether().add(results.size());
      return results;
    } catch (IsochronException e) {
      boolean hasTimedOut = session.watchdog().hasTimedOut();
      if (e.state() == SqlState.UNAVAILABLE || e.state() == SqlState.CANCELLED && !hasTimedOut) {
        throw e;
      }
      attempt.undo();
      if (hasTimedOut || e.state() == SqlState.TABLE_BUSY) {
        session.transaction().runSingly(text); // Fewer would wait again.
      }
      return List.of();
    } finally {
      attempt.end();
    }
  }

  private boolean mayGoTogether(RunsPlan plan, Table table, CatalogState state) {
    Planned.Change change = plan.runs().rest();
    List<SequenceCall> calls = new ArrayList<>(plan.first().sequenceCalls());
    List<SequenceCall> later = Changes.sequenceCalls(plan.rest());
    calls.addAll(later);
    // Only some runs make those, so lastval would not be that of the last.
    if (change.conflict() != Planned.Conflict.REFUSE && !later.isEmpty() && calls.size() > 1) {
      return false;
    }
    if (change.verb() != Statement.Verb.DELETE) {
      if (RunOrder.showsInClock(change, table)) {
        return false;
      }
      calls.addAll(new ChangeLayout(table, change.columns(), session).sequenceCalls(true));
    }
    return !RunOrder.showsInNumbers(calls) && !RunOrder.showsInForeignKeys(change, table, state);
  }

  private List<Result> write(Runs runs, CatalogState locked, Snapshot snapshot, Attempt attempt) {
    RunsPlan plan = runs.plan;
    TableWriter writer = new TableWriter(session, statement.table(), locked);
    RunResults results = new RunResults(session, statement.verb(), plan.single().columns());
    try (OwnChanges own = snapshot.ownChanges(plan.single());
        Hold memory = session.memory().hold("the rows of a batch")) {
      Run run = new Run(session, session.settings(), snapshot, Parameters.NONE, own);
      Rows parameters = runs.parameters.apply(run);
      int count = parameters.count();
      Rows rows = propose(plan, run, parameters, memory);
      int repeat = mayRepeat(plan.rest(), writer) ? rows.count() : firstRepeat(plan.runs(), rows);
      if (repeat < rows.count()) {
        count = (int) numbers(plan.runs(), rows).get(repeat);
        rows = rows.slice(0, repeat);
        if (!plan.first().sequenceCalls().isEmpty()) {
          attempt.returnNumbers();
          rows = propose(plan, run, parameters.slice(0, count), memory);
          if (firstRepeat(plan.runs(), rows) < rows.count()) {
            throw TableWriter.affectedTwice();
          }
        }
      }
      writer.standsForMany();
      Run rest = run.with(ManyRuns.GIVEN, lookUp(plan.runs(), rows, run, writer.table(), memory));
      Changes.write(
          session, plan.rest(), rest, writer, plan.runs().runTypes().size(), results::add);
      snapshot.requireRightsKept();
      var _ = writer.finish();
      return results.ofEach(count);
    } catch (IsochronException e) {
      results.drop();
      throw e;
    } finally {
      writer.fail();
    }
  }

  private Rows propose(RunsPlan plan, Run run, Rows parameters, Hold memory) {
    int count = parameters.count();
    Rows runs =
        new Rows(count, new LongVector(LongStream.range(0, count).toArray(), count))
            .beside(parameters);
    var _ = run.expect(plan.first().sequenceCalls());
    RowCursor proposed = plan.first().run(run.with(ManyRuns.GIVEN, runs));
    return Expressions.gather(
        plan.first().types(),
        sink ->
            proposed.drain(
                rows -> {
                  count(rows, memory);
                  sink.accept(rows);
                }));
  }

  /** One by one, the runs would have needed no more than a row. */
  private void count(Rows rows, Hold memory) {
    memory.add(rows.byteSize());
    if (memory.bytes() > session.cluster().queryMemoryBytes()) {
      throw SqlState.OUT_OF_MEMORY.error("the rows of a batch do not fit in a query's memory");
    }
  }

  /** Whether a key may come twice, since it is drawn, or its later row just replaces the other. */
  private static boolean mayRepeat(CompiledPlan rest, TableWriter writer) {
    Planned.Change change = (Planned.Change) rest.planned();
    if (change.verb() != Statement.Verb.UPSERT) {
      return false;
    }
    ChangeLayout layout = writer.layout(change.columns());
    return layout.generatesKeys() || !layout.isPartial() && !writer.checksRows();
  }

  /** The place of the first row that names the same as an earlier one, or else their number. */
  private static int firstRepeat(ManyRuns runs, Rows rows) {
    List<Integer> distinct = runs.distinct();
    if (distinct == null || distinct.isEmpty()) {
      return distinct == null ? rows.count() : Math.min(1, rows.count());
    }
    int[] numbers =
        new KeyTable(distinct.stream().map(runs.first().types()::get).toList())
            .add(pick(rows, distinct));
    BitSet met = new BitSet();
    int row = 0;
    while (row < rows.count() && !met.get(numbers[row])) {
      met.set(numbers[row++]);
    }
    return row;
  }

  private static Rows pick(Rows rows, List<Integer> places) {
    return rows.pick(places.stream().mapToInt(it -> it).toArray());
  }

  private static LongVector numbers(ManyRuns runs, Rows rows) {
    return (LongVector) rows.column(rows.width() - runs.runTypes().size());
  }

  private Rows lookUp(ManyRuns runs, Rows rows, Run run, Table table, Hold memory) {
    ManyRuns.Lookup lookup = runs.lookup();
    if (lookup == null) {
      return rows;
    }
    Rows keyParts = pick(rows, requireNonNull(runs.distinct()));
    if (Expressions.withoutNulls(keyParts).size() < rows.count()) {
      throw SqlState.NOT_NULL_VIOLATION.error("a key of a batch is NULL");
    }
    BytesVector keys = table.schema().keyCodec().encode(keyParts.columns());
    RowsOfKeys found =
        RowsOfKeys.find(
            run.open(lookup.scan().table(), new long[0]), lookup.scan(), table.sharding(), keys);
    count(found.rows(), memory);
    int width = rows.width() - runs.runTypes().size();
    Rows asked = lookup.keepsAbsent() ? rows : found.present().of(rows);
    return asked
        .columnRange(0, width)
        .beside(lookup.keepsAbsent() ? found.orNulls() : found.rows())
        .beside(asked.columnRange(width, rows.width()));
  }
}
