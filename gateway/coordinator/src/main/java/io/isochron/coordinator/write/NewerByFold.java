package io.isochron.coordinator.write;

import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.Vector;
import io.isochron.nodeapi.ChangeFold;
import io.isochron.nodeapi.NewerBy;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Finds the upserts of a shared write that would lower their table's {@code newer_by}. No chunk can
 * be taken back, as a later owner may need it. So a shard that has any is stated anew without them.
 * Thread-safe.
 */
final class NewerByFold {
  private final Table table;
  private final int column;
  private final WholeRows rules;
  private final StagedChanges staged;

  NewerByFold(Table table, WholeRows rules, StagedChanges staged) {
    this.table = table;
    this.rules = rules;
    this.staged = staged;
    column = table.schema().newerBy();
  }

  /** Reads back only the keys and that column. */
  boolean hasLateUpsert(int shard) {
    return staged.anyPage(shard, new int[] {column}, (_, fold) -> leaveOut(shard, fold) > 0);
  }

  /** How many of a shard's {@link Superseded} upserts were late. They affect no other change. */
  long countLateSuperseded(int shard) {
    LongAdder late = new LongAdder();
    NewerBy.Order order = rules.newerByOrder();
    staged.forEachPageWithSuperseded(
        shard,
        new int[] {column},
        (without, with) -> {
          Vector committed = rules.committedNewerBy(shard, with.keys());
          late.add(
              with.leaveOutLate(column, committed, order)
                  - without.leaveOutLate(column, committed, order));
        });
    return late.sum();
  }

  /** Gives every final row of a shard, and returns how many upserts are left out. */
  long restate(int shard, Consumer<Batch> sink) {
    LongAdder leftOut = new LongAdder();
    staged.forEachPage(
        shard,
        table.schema().valueIds(),
        (_, fold) -> {
          leftOut.add(leaveOut(shard, fold));
          Batch rows = fold.all();
          if (rows.rows() > 0) {
            sink.accept(rows);
          }
        });
    return leftOut.sum();
  }

  private int leaveOut(int shard, ChangeFold fold) {
    return fold.leaveOutLate(
        column, rules.committedNewerBy(shard, fold.keys()), rules.newerByOrder());
  }
}
