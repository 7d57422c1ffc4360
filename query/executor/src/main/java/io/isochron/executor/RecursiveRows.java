package io.isochron.executor;

import io.isochron.executor.exchange.ChunkStore;
import io.isochron.executor.exchange.Spool;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Plan.Recursive}, a round at a time and no further than its rows are read. */
final class RecursiveRows implements RowCursor {
  private final Plan.Recursive plan;
  private final Step next;
  private final Run run;

  /** Every row so far, unless repeats are kept. */
  private final KeyTable seen;

  private final Memory.Share share;
  private RowCursor round;

  // The rows that this round has given, and where they and those of the last round lie.
  private Spool given = new Spool();
  private ChunkStore store;
  private ChunkStore lastStore;

  RecursiveRows(Plan.Recursive plan, Step first, Step next, Run run) {
    this.plan = plan;
    this.next = next;
    this.run = run;
    seen = new KeyTable(plan.types());
    share = run.memory().share("WITH RECURSIVE ... UNION");
    store = new ChunkStore(run);
    lastStore = new ChunkStore(run);
    round = run.open(first);
  }

  @Override
  public @Nullable Rows next() {
    while (true) {
      Rows rows = round.next();
      if (rows == null && given.rows() == 0) {
        return null;
      } else if (rows == null) {
        beginRound();
      } else {
        Rows fresh = plan.all() ? rows : seen.addNew(rows).of(rows);
        share.set(seen.byteSize());
        if (fresh.count() > 0) {
          given.add(fresh, store);
          return fresh;
        }
      }
    }
  }

  private void beginRound() {
    round.close();
    lastStore.close();
    lastStore = store;
    store = new ChunkStore(run);
    round = run.openOver(next, plan.id(), given);
    given = new Spool();
  }

  @Override
  public void close() {
    round.close();
    store.close();
    lastStore.close();
    share.close();
  }
}
