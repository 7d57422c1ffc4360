package io.isochron.gateway.session;

import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.executor.exchange.SavedRows;
import io.isochron.executor.rows.Rows;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Batches that are all added, and then taken in order. Beyond the first few they go to scratch
 * space. One thread at a time.
 */
public final class RowQueue implements AutoCloseable {
  private static final int MOST_BYTES_IN_MEMORY = 1 << 20;

  private final Cluster cluster;
  private final Hold memory;
  private final Queue<Rows> first = new ArrayDeque<>();
  private long bytes;
  private @Nullable SavedRows rest;

  public RowQueue(SessionState session, String purpose) {
    cluster = session.cluster();
    memory = session.memory().hold(purpose);
  }

  public void add(Rows rows) {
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

  /** Null after the last. */
  public @Nullable Rows take() {
    return first.isEmpty() && rest != null ? rest.take() : first.poll();
  }

  @Override
  public void close() {
    memory.close();
    if (rest != null) {
      rest.close();
    }
  }
}
