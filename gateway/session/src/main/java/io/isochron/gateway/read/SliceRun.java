package io.isochron.gateway.read;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.executor.Query;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.exchange.Resources;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.session.Cancellation;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.slice.SliceCalls;
import io.isochron.gateway.slice.SliceServer;
import io.isochron.pgwire.Client;
import java.time.Duration;
import java.time.ZoneId;
import java.util.function.Function;

/**
 * A slice of another gateway's report, as the executor sees it. That gateway has checked the rights
 * and fixed the deltas.
 */
public final class SliceRun extends SessionContext {
  private static final Duration CATALOG_PATIENCE = Duration.ofSeconds(1);

  private final SliceCalls.Start start;
  private final Cancellation cancellation;
  private final ZoneId zone;

  /** A session with no connection has only memory. */
  private record NoClient(Account memory) implements Client {
    @Override
    public int processId() {
      return 0;
    }

    @Override
    public void warn(IsochronException warning) {}

    @Override
    public void terminate(IsochronException reason) {}

    @Override
    public void onClose(Runnable action) {}
  }

  private SliceRun(SliceCalls.Start start, SessionState session) {
    super(session);
    this.start = start;
    cancellation = session.cancellation();
    zone = ZoneId.of(start.slice().zone());
  }

  /**
   * Takes over the memory.
   *
   * @param sessions makes one of the administrator that has no timeout
   */
  public static SliceServer.Computation of(
      SliceCalls.Start start, Account memory, Function<Client, SessionState> sessions) {
    SliceRun run = new SliceRun(start, sessions.apply(new NoClient(memory)));
    return new SliceServer.Computation(
        Cursors.lazy(() -> Query.prepare(start.slice()).run(run)).onClose(memory::close),
        () -> run.cancellation.cancel(SqlState.CANCELLED.error("the slice is no longer wanted")));
  }

  /** The asking gateway has held the report to its user's limits. */
  @Override
  public Resources newResources() {
    return session.cluster().reports().lease(start::user);
  }

  @Override
  public OpenTable open(TableRef reference, long[] arguments) {
    Catalog catalog = session.cluster().catalog();
    CatalogState state =
        catalog.state().index() >= start.index()
            ? catalog.state()
            : cancellation.await(catalog.fresh(CATALOG_PATIENCE));
    Table table = state.tables().get(reference.id());
    if (table == null) {
      throw ReadRules.undefined(reference.name());
    }
    long delta = arguments[0];
    state.requireCommitted(delta);
    table.requireRetained(delta);
    ReadOptions options = new ReadOptions(start.engine(), Duration.ofMillis(start.maxWaitMillis()));
    return new TableAccess(session, table, delta, delta, options);
  }

  @Override
  public RowCursor systemView(String name) {
    throw new IllegalArgumentException("a slice reads no system view");
  }

  @Override
  public Vector call(Expr.SessionCall function, Rows arguments) {
    throw new IllegalArgumentException("a slice asks no session");
  }

  @Override
  public Vector parameter(int index) {
    throw new IllegalArgumentException("a slice has no parameter");
  }

  @Override
  public ZoneId timeZone() {
    return zone;
  }

  @Override
  public void checkCancelled() {
    cancellation.check();
  }
}
