package io.isochron.catalog.stream;

import io.isochron.catalog.machine.Redefinition;
import io.isochron.catalog.state.DeltaGaps;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.StreamPosition;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one entry of a catalog did, but for its rows.
 *
 * @param delta null if it took none, as a grant does
 * @param gap the numbers that were skipped before that delta, if any
 * @param events the entry's first few; the others follow as commits of their own
 * @param definitions a compressed {@code Redefinition}; empty if the entry defined nothing
 */
public record Commit(
    @Nullable DeltaRecord delta,
    DeltaGaps.@Nullable Gap gap,
    List<EventRecord> events,
    byte[] definitions) {
  /** Whether it is a delta that changed nothing but rows. */
  public boolean isPlain() {
    return delta != null && gap == null && events.isEmpty();
  }

  /** Whether it is the write with which the numbers of a restored cluster jump. */
  public boolean isFirstWriteAfterGap() {
    return gap != null
        && delta != null
        && !DeltaRecord.RECOVER.equals(delta.kind())
        && !DeltaRecord.PROMOTE.equals(delta.kind());
  }

  /** The counters that it dropped or set back, as they were before. */
  public Map<Integer, Sequences.Counter> formerCounters() {
    return definitions.length == 0
        ? Map.of()
        : Redefinition.ofCompressed(definitions).formerCounters();
  }

  public Instant stamp() {
    return delta != null ? delta.committedAt() : events.getFirst().happenedAt();
  }

  /** The place after it, given the one before. */
  public StreamPosition after(StreamPosition before) {
    return new StreamPosition(
        before.cluster(),
        delta == null ? before.delta() : delta.delta(),
        events.isEmpty() ? before.event() : events.getLast().number(),
        stamp().isAfter(before.stampedAt()) ? stamp() : before.stampedAt());
  }
}
