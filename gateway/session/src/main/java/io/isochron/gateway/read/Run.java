package io.isochron.gateway.read;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.executor.Query;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.context.Peer;
import io.isochron.executor.context.SequenceCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.settings.Settings;
import io.isochron.sql.Tables;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One run of one statement, as the executor sees it. */
public class Run extends SessionContext {
  /** A query that ends sooner than this would gain little from other gateways. */
  private static final Duration SHORT = Duration.ofMillis(50);

  private final Settings settings;
  private final Snapshot snapshot;
  private final Parameters parameters;
  private final SessionCalls calls;
  private final Answerers answerers = new Answerers();
  private final OwnChanges own;
  private @Nullable SequenceTurns turns;
  private @Nullable Deadline provesLong;
  private @Nullable List<Peer> peers;

  public Run(
      SessionState session,
      Settings settings,
      Snapshot snapshot,
      Parameters parameters,
      OwnChanges own) {
    super(session);
    this.settings = settings;
    this.snapshot = snapshot;
    this.parameters = parameters;
    this.own = own;
    calls = new SessionCalls(session, snapshot);
  }

  /** A run like this one, in which the system view of a name has these rows. */
  public Run with(String view, Rows rows) {
    Run like =
        new Run(session, settings, snapshot, parameters, own) {
          @Override
          public RowCursor systemView(String name, Map<Integer, Vector> wanted) {
            return name.equals(view) ? RowCursor.of(rows) : super.systemView(name, wanted);
          }
        };
    like.turns = turns;
    return like;
  }

  /**
   * Notes all of the statement's calls of sequences' functions, before its first query starts.
   * Returns whether its rows must take turns.
   */
  public boolean expect(List<SequenceCall> all) {
    turns = all.isEmpty() ? null : new SequenceTurns(session, all, this::valueOf);
    return turns != null && turns.areNeeded();
  }

  private Vector valueOf(Expr constant) {
    Plan row = new Plan.Values(List.of(constant.type()), List.of(List.of(constant)));
    try (RowCursor rows = Query.prepare(row).run(this)) {
      return requireNonNull(rows.next()).column(0);
    }
  }

  /** A query that the statement has not told of is taken by itself. */
  @Override
  public boolean takesTurns(List<SequenceCall> ofQuery) {
    return turns == null ? expect(ofQuery) : turns.areNeeded();
  }

  /** Starts a plan's query. */
  public RowCursor start(CompiledPlan plan) {
    List<Tables.Reference> ofHistory =
        plan.planned().resolved().entrySet().stream()
            .filter(it -> it.getValue() instanceof Tables.Stored)
            .map(Map.Entry::getKey)
            .filter(it -> it.period() == TableRef.Period.HISTORY)
            .toList();
    return ofHistory.isEmpty()
        ? plan.query().run(this)
        : new HistoryRead(() -> plan.query().run(this), () -> snapshot.followFloors(ofHistory));
  }

  Answerers answerers() {
    return answerers;
  }

  @Override
  public OpenTable open(TableRef reference, long[] arguments) {
    Snapshot.Span span = snapshot.span(reference, arguments);
    if (span.table().id() != reference.id()
        || !span.table().schemaAt(span.last()).equals(reference.schema())) {
      throw SqlState.NOT_SUPPORTED.error(
          "\"%s\" had other columns at delta %d; name that delta by a literal or a parameter"
              .formatted(reference.name(), span.last()));
    }
    snapshot.noteRead();
    TableAccess table =
        new TableAccess(
            session, span.table(), span.first(), span.last(), settings.readOptions(), answerers);
    return switch (reference.period()) {
      case CURRENT, HISTORY -> own.over(table, reference.period());
      case AS_OF_DELTA, AS_OF_TIME, CHANGES, EACH_CHANGE -> table;
    };
  }

  @Override
  public RowCursor systemView(String name) {
    return systemView(name, Map.of());
  }

  @Override
  public RowCursor systemView(String name, Map<Integer, Vector> wanted) {
    return CatalogTable.find(name)
        .map(table -> table.rows(calls, settings))
        .orElseGet(
            () -> SysView.find(name).orElseThrow().rows(session, snapshot, wanted, Set.of()));
  }

  @Override
  public RowCursor systemView(String name, Map<Integer, Vector> wanted, Set<Integer> unread) {
    SysView view =
        unread.isEmpty() || !name.startsWith("sys.") ? null : SysView.find(name).orElse(null);
    return view == null ? systemView(name, wanted) : view.rows(session, snapshot, wanted, unread);
  }

  @Override
  public Vector call(Expr.SessionCall function, Rows arguments) {
    if (turns == null || !SequenceCall.is(function)) {
      return calls.answer(function, arguments, null);
    }
    turns.requireInTurn(function, arguments.count());
    return calls.answer(function, arguments, turns.sequenceOf(function));
  }

  @Override
  public Vector parameter(int index) {
    return parameters.get(index);
  }

  @Override
  public ZoneId timeZone() {
    return settings.zone();
  }

  @Override
  public void checkCancelled() {
    session.cancellation().check();
    snapshot.requireRightsKept();
  }

  /**
   * Other gateways know nothing of a write's rows and definitions, or of what a change has read.
   */
  @Override
  public List<Peer> peers() {
    if (provesLong == null) {
      provesLong = session.cluster().scheduler().deadline(SHORT);
    }
    if (peers == null && provesLong.hasPassed()) {
      peers =
          readsOnlyCommitted()
              ? session
                  .cluster()
                  .otherGateways()
                  .free(session.login().name(), settings.readOptions(), this::checkCancelled)
              : List.of();
    }
    return requireNonNullElse(peers, List.of());
  }

  private boolean readsOnlyCommitted() {
    return own.isEmpty() && session.readSet() == null && !snapshot.hasDefinitions();
  }
}
