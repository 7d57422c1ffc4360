package io.isochron.gateway.read;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.executor.context.FewRows;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.context.QueryContext;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.session.SessionState;
import io.isochron.nodeapi.RangeCalls;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A light query's run over the rows that were fetched for it. Whatever would wait, take long or
 * need much memory is refused, which sends the query down the general path. A read by key has that
 * key's row, whether or not it exists.
 */
record RowsAtHand(
    SessionState session, Parameters parameters, long statementDelta, List<KeyedRow> rows)
    implements QueryContext, OpenTable {
  /** Room to sort or group the most rows that are fetched. No client's account is charged. */
  private static final long MOST_MEMORY = 16L * RangeCalls.MOST_BYTES;

  @Override
  public OpenTable open(TableRef table, long[] arguments) {
    return this;
  }

  @Override
  public Optional<List<KeyedRow>> fewRows(FewRows wanted) {
    return Optional.of(rows);
  }

  @Override
  public long first() {
    return statementDelta;
  }

  @Override
  public long last() {
    return statementDelta;
  }

  /** The only call that a light query makes is {@code read_delta()}. */
  @Override
  public Vector call(Expr.SessionCall function, Rows arguments) {
    return LongVector.filled(statementDelta, arguments.count());
  }

  @Override
  public Vector parameter(int index) {
    return parameters.get(index);
  }

  @Override
  public ZoneId timeZone() {
    return session.settings().zone();
  }

  @Override
  public void checkCancelled() {}

  /** A plan does not show what its values will cost, and nothing could cancel it here. */
  @Override
  public void noteLongWork() {
    throw notAtHand();
  }

  @Override
  public long memoryLimit() {
    return Math.min(MOST_MEMORY, session.cluster().queryMemoryBytes());
  }

  @Override
  public List<StoredRow> lookup(BytesVector keys) {
    if (keys.size() == 1 && rows.size() == 1 && Arrays.equals(keys.get(0), rows.getFirst().key())) {
      return List.of(rows.getFirst().row());
    }
    throw notAtHand();
  }

  @Override
  public PageCursor scan(int shard, Scan scan, byte[] program) {
    throw notAtHand();
  }

  @Override
  public RowCursor systemView(String name) {
    throw notAtHand();
  }

  private static RuntimeException notAtHand() {
    return SqlState.UNAVAILABLE.error("the query needs more than the rows at hand");
  }
}
