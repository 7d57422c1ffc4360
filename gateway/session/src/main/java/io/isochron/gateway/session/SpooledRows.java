package io.isochron.gateway.session;

import io.isochron.executor.rows.Rows;
import io.isochron.gateway.read.Snapshot;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.RowSource;
import org.jspecify.annotations.Nullable;

/**
 * A whole result, for a cursor that outlives its transaction. A large one goes to scratch space.
 */
public final class SpooledRows implements RowSource {
  private final Snapshot snapshot;
  private final RowQueue queue;

  private SpooledRows(SessionState session, Snapshot snapshot) {
    this.snapshot = snapshot;
    queue = new RowQueue(session, "a held cursor");
  }

  /** Reads a result to its end, and closes it. Blocks. */
  public static Result.Rows of(Result.Rows result, SessionState session, Snapshot snapshot) {
    SpooledRows spool = new SpooledRows(session, snapshot);
    try (RowSource source = result.source()) {
      for (Block block = source.next(); block != null; block = source.next()) {
        spool.queue.add(new Rows(block.rows(), block.columns()));
      }
    } catch (RuntimeException e) {
      spool.close();
      throw e;
    }
    return new Result.Rows(result.columns(), spool);
  }

  @Override
  public void requireStillAllowed() {
    snapshot.requireNoRightRevoked();
  }

  @Override
  public @Nullable Block next() {
    requireStillAllowed();
    Rows rows = queue.take();
    return rows == null ? null : new Block(rows.count(), rows.columns());
  }

  @Override
  public boolean blocks() {
    return true;
  }

  @Override
  public void close() {
    queue.close();
  }
}
