package io.isochron.gateway.constraint;

import io.isochron.catalog.state.Reference;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.FinalRows;
import io.isochron.coordinator.write.StagedRows;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.run.Futures;
import io.isochron.core.schema.Constraint;
import io.isochron.gateway.session.SessionState;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads back what all the connections of a shared write have staged, for its constraints. */
public final class SharedRows {
  private static final int SHARDS_AT_ONCE = 8;

  private SharedRows() {}

  /** The sink takes over what the frozen write's rows have taken from foreign keys' parents. */
  public static void watchAll(SessionState session, Consumer<Departures> sink) {
    FinalRows rows = session.transaction().finalRows();
    try (LatestRows latest = new LatestRows(session)) {
      for (int id : rows.tables()) {
        Table table = latest.state().tables().get(id);
        if (table != null && table.droppedAt() == 0 && latest.state().checksRowsOf(table)) {
          watch(session, latest, table, rows.isPatched(id), sink);
        }
      }
    }
  }

  /**
   * Each stream has tested its own whole rows.
   *
   * @param isPatched whether any stream named only some columns, whose rows are whole only now
   */
  private static void watch(
      SessionState session,
      LatestRows latest,
      Table table,
      boolean isPatched,
      Consumer<Departures> sink) {
    Set<Integer> ids = new TreeSet<>();
    for (Constraint constraint : table.schema().enforced()) {
      if (constraint instanceof Constraint.Check && isPatched) {
        table.schema().columns().forEach(column -> ids.add(column.id()));
      } else if (constraint instanceof Constraint.Unique
          || constraint instanceof Constraint.ForeignKey) {
        ids.addAll(constraint.usedColumns());
      }
    }
    Reference.to(table.id(), latest.state().tables().values())
        .forEach(it -> ids.addAll(it.key().parentColumns()));
    StagedRows staged = ids.isEmpty() ? null : latest.staged(table);
    if (staged == null) {
      return;
    }
    int[] valueIds =
        ids.stream()
            .filter(id -> !table.schema().keyIds().contains(id))
            .mapToInt(id -> id)
            .toArray();
    try (RowWatch watch = new RowWatch(session, latest.state(), table, true)) {
      watch.seesWholeWrite();
      boolean testsRows = isPatched && !table.schema().enforced(Constraint.Check.class).isEmpty();
      BooleanSupplier isDone = () -> !testsRows && watch.hasSeenEnough();
      Futures.inParallel(
          session.cluster().scheduler(),
          IntStream.range(0, table.shards().size()).boxed().toList(),
          SHARDS_AT_ONCE,
          shard -> {
            if (!isDone.getAsBoolean()) {
              try (BatchCursor rows = staged.changes(shard, KeyRange.ALL, valueIds)) {
                for (Batch changes; !isDone.getAsBoolean() && (changes = rows.next()) != null; ) {
                  session.cancellation().check();
                  if (isPatched) {
                    watch.test(changes, (error, _) -> error);
                  }
                  watch.noteChanged(changes, null, latest.committed(table)::lookup);
                }
              }
            }
          });
      watch.finish().forEach(sink);
    }
  }
}
