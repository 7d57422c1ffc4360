package io.isochron.executor.window;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.Rows;

/** Pays for the results of one batch as they grow, and checks for a cancellation now and then. */
final class Growth implements AutoCloseable {
  private static final int STEP = 64 << 10;

  private final Task task;
  private final Memory.Share share;
  private final Memory.Share states;
  private long unpaidBytes;
  private long uncheckedRows;

  Growth(Task task) {
    this.task = task;
    share = task.memory().share("a window");
    states = task.memory().share("a window");
  }

  /** Counts a vector's last value. */
  void appended(Vector out) {
    if (out instanceof BytesVector) {
      grew(Rows.byteSize(out, out.size() - 1));
    }
  }

  private void grew(long bytes) {
    unpaidBytes += bytes;
    if (unpaidBytes > STEP) {
      task.checkCancelled();
      share.add(unpaidBytes);
      unpaidBytes = 0;
    }
  }

  /** Counts rows that have been added to an aggregate. */
  void read(int rows) {
    uncheckedRows += rows;
    if (uncheckedRows > STEP) {
      task.checkCancelled();
      uncheckedRows = 0;
    }
  }

  /** Pays for what is kept from one batch to the next. */
  Memory.Share states() {
    return states;
  }

  /** The results so far have been handed on. */
  void beginBatch() {
    unpaidBytes = 0;
    share.close();
  }

  @Override
  public void close() {
    share.close();
    states.close();
  }
}
