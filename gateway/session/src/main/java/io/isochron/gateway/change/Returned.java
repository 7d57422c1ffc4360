package io.isochron.gateway.change;

import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.RowSource;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The rows of a RETURNING, which wait in memory until their statement has succeeded. */
final class Returned {
  private final Deque<Rows> batches = new ArrayDeque<>();
  private final Hold memory;
  private final long maxBytes;
  private long bytes;

  Returned(SessionState session) {
    memory = session.memory().hold("the rows of RETURNING");
    maxBytes = session.cluster().queryMemoryBytes();
  }

  void add(Rows rows) {
    if (rows.width() == 0) {
      return;
    }
    bytes += rows.byteSize();
    if (bytes > maxBytes) {
      throw SqlState.OUT_OF_MEMORY.error(
          "the rows of RETURNING do not fit in a query's memory; return fewer, or read changes() afterwards");
    }
    memory.add(rows.byteSize());
    batches.add(rows);
  }

  /** Whether they are too few for sending to be refused, so that a commit may come first. */
  boolean isSureToBeSent() {
    return 2 * bytes < RowSource.COUNTED_BYTES;
  }

  /** The statement has failed. */
  void drop() {
    memory.close();
  }

  RowSource source(String tag) {
    return new RowSource() {
      @Override
      public @Nullable Block next() {
        Rows rows = batches.poll();
        return rows == null ? null : new Block(rows.count(), rows.columns());
      }

      @Override
      public boolean blocks() {
        return true; // There may be more than a client takes at once.
      }

      @Override
      public String tag(long rows) {
        return tag;
      }

      @Override
      public void close() {
        batches.clear();
        memory.close();
      }
    };
  }
}
