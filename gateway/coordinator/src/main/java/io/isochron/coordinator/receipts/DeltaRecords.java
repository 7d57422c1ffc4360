package io.isochron.coordinator.receipts;

import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.wire.CatalogMethods;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Finds the records of deltas that are asked for in ascending order. One thread at a time. */
final class DeltaRecords {
  private final Evidence evidence;
  private final long last;
  private final Deque<DeltaRecord> page = new ArrayDeque<>();

  /** None after {@code last} is wanted. */
  DeltaRecords(Evidence evidence, long last) {
    this.evidence = evidence;
    this.last = last;
  }

  /** The first with this number or a higher one, up to the last. */
  @Nullable DeltaRecord from(long delta) {
    while (!page.isEmpty() && page.getFirst().delta() < delta) {
      page.removeFirst();
    }
    if (page.isEmpty() && delta > 0 && delta <= last) {
      page.addAll(
          evidence.deltas(delta - 1, (int) Math.min(CatalogMethods.MOST_DELTAS, last - delta + 1)));
    }
    return page.isEmpty() || page.getFirst().delta() > last ? null : page.getFirst();
  }

  @Nullable DeltaRecord of(long delta) {
    DeltaRecord next = from(delta);
    return next != null && next.delta() == delta ? next : null;
  }
}
