package io.isochron.gateway.session;

import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.executor.exchange.SavedRows;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.read.Snapshot;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.RowSource;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A whole result, for a cursor that outlives its transaction. A large one goes to scratch space.
 */
public final class SpooledRows implements RowSource {
  private static final int MOST_BYTES_IN_MEMORY = 1 << 20;

  private final Cluster cluster;
  private final Hold memory;
  private final Snapshot snapshot;
  private final Queue<Rows> first = new ArrayDeque<>();
  private long bytes;
  private @Nullable SavedRows rest;

  private SpooledRows(SessionState session, Snapshot snapshot) {
    this.snapshot = snapshot;
    cluster = session.cluster();
    memory = session.memory().hold("a held cursor");
  }

  /** Reads a result to its end, and closes it. Blocks. */
  public static Result.Rows of(Result.Rows result, SessionState session, Snapshot snapshot) {
    SpooledRows spool = new SpooledRows(session, snapshot);
    try (RowSource source = result.source()) {
      for (Block block = source.next(); block != null; block = source.next()) {
        spool.add(new Rows(block.rows(), block.columns()));
      }
    } catch (RuntimeException e) {
      spool.close();
      throw e;
    }
    return new Result.Rows(result.columns(), spool);
  }

  private void add(Rows rows) {
    bytes += rows.byteSize();
    if (bytes <= MOST_BYTES_IN_MEMORY) {
      memory.set(bytes);
      first.add(rows);
      return;
    }
    if (rest == null) {
      rest = new SavedRows(cluster.reports().lease());
    }
    rest.add(rows);
  }

  @Override
  public void requireStillAllowed() {
    snapshot.requireNoRightRevoked();
  }

  @Override
  public @Nullable Block next() {
    requireStillAllowed();
    Rows rows = first.isEmpty() && rest != null ? rest.take() : first.poll();
    return rows == null ? null : new Block(rows.count(), rows.columns());
  }

  @Override
  public boolean blocks() {
    return true;
  }

  @Override
  public void close() {
    memory.close();
    if (rest != null) {
      rest.close();
    }
  }
}
