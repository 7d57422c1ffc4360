package io.isochron.host.summary;

import io.isochron.catalog.Catalog;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.Scheduler;
import io.isochron.host.copy.Copies;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * What all the views on a node share.
 *
 * @param working counts the cursors and the long values of summaries in the making
 * @param turns one for each of those, which bounds the memory of their groups
 * @param mostGroupBytes what the groups of one shard may take in a turn
 */
record SummaryServices(
    Catalog catalog,
    Scheduler scheduler,
    Copies copies,
    SummaryMemory memory,
    MemoryBudget working,
    Semaphore turns,
    long mostGroupBytes) {

  /** Does some work on a query thread, once it has a turn. */
  <T> T inTurn(Supplier<T> work) {
    turns.acquireUninterruptibly();
    try {
      return scheduler.call(Scheduler.Pool.QUERY, work);
    } finally {
      turns.release();
    }
  }

  int threads() {
    return scheduler.threads(Scheduler.Pool.QUERY);
  }
}
