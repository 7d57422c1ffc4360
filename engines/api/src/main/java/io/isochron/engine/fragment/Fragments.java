package io.isochron.engine.fragment;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.engine.Aggregation;
import java.util.Optional;
import java.util.function.Function;

/** Runs the programs that the executor sends along with a scan. Hosts only carry their bytes. */
@FunctionalInterface
public interface Fragments {
  /**
   * Starts a program over one shard's rows. Closing the result closes the rows and the memory.
   *
   * @param memory counts what the program keeps beyond a batch
   * @param check throws once the scan is closed; a program that is slow over one batch runs it
   */
  PageCursor run(byte[] program, BatchCursor rows, Hold memory, Runnable check);

  /**
   * What an engine can compute in place of running a program.
   *
   * @param page makes the program's one page of groups, of which there is at least one
   */
  record Pushdown(Aggregation wanted, Function<Aggregation.Totals, Page> page) {}

  /** Empty unless the program is just an {@link Aggregation}. */
  default Optional<Pushdown> pushdown(byte[] program) {
    return Optional.empty();
  }

  /** The arithmetic for a program that is the GROUP BY of a materialized view. */
  default Summarizer summarizer(byte[] program) {
    throw SqlState.NOT_SUPPORTED.error("this node keeps no materialized views");
  }
}
