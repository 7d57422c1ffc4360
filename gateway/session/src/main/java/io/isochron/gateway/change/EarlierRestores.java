package io.isochron.gateway.change;

import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.gateway.read.PastEvents;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The deltas that have already restored a table to the same delta, oldest first. What they drew
 * from defaults is not drawn again. It blocks when it is first asked.
 */
final class EarlierRestores implements Supplier<List<EarlierRestores.Restore>> {
  /**
   * One of them.
   *
   * @param wasAlone whether the rows that the delta wrote are certainly the restore's
   */
  record Restore(long delta, boolean wasAlone) {}

  private final PastEvents events;
  private final OldRows old;
  private @Nullable List<Restore> found;

  EarlierRestores(PastEvents events, OldRows old) {
    this.events = events;
    this.old = old;
  }

  static AuditEvent event(String table, long delta) {
    return AuditEvent.of("restore_table", table, "to delta " + delta);
  }

  /** Says that a restore's write went on to change the table, or let other connections do so. */
  static AuditEvent sequel(String table) {
    return AuditEvent.of("restore_table", table, "followed by changes in the same write");
  }

  @Override
  public List<Restore> get() {
    if (found == null) {
      LogicalTable whole = old.whole();
      Set<Long> deltas = new TreeSet<>();
      Set<Long> unclear = new HashSet<>();
      events
          .from(old.delta() + 1)
          .forEach(
              it -> {
                // An event has the name of its moment, and the same write may have changed that.
                long delta = it.latestDelta();
                List<String> names = List.of(whole.nameAt(delta), whole.nameAt(delta - 1));
                for (String name : names) {
                  if (it.action().says(event(name, old.delta()))) {
                    deltas.add(delta);
                  }
                }
                if (it.action().says(sequel(names.getFirst()))
                    || !names.getFirst().equals(names.getLast())) {
                  unclear.add(delta);
                }
              });
      found =
          deltas.stream()
              .map(it -> new Restore(it, !unclear.contains(it) && !whole.wasRebuiltBy(it)))
              .toList();
    }
    return found;
  }
}
