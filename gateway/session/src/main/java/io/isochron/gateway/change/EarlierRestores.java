package io.isochron.gateway.change;

import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.EventRecord;
import io.isochron.gateway.read.PastEvents;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The deltas that have already restored a table to the same delta, oldest first. What they drew
 * from defaults is not drawn again. It blocks when it is first asked.
 */
final class EarlierRestores implements Supplier<List<Long>> {
  private final PastEvents events;
  private final OldRows old;
  private @Nullable List<Long> deltas;

  EarlierRestores(PastEvents events, OldRows old) {
    this.events = events;
    this.old = old;
  }

  static AuditEvent event(String table, long delta) {
    return AuditEvent.of("restore_table", table, "to delta " + delta);
  }

  @Override
  public List<Long> get() {
    if (deltas == null) {
      deltas =
          events
              .from(old.delta() + 1)
              .filter(
                  it ->
                      it.action().equals(event(old.whole().nameAt(it.latestDelta()), old.delta())))
              .map(EventRecord::latestDelta)
              .toList();
    }
    return deltas;
  }
}
