package io.isochron.catalog.member;

import io.isochron.catalog.machine.Step;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.MapChanges;
import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.RecentChanges;
import java.util.Arrays;

/**
 * Keeps how far a replica has got, for its probes and its beacon alike. Nobody has heard of a later
 * entry from it. One thread at a time publishes; any may read.
 */
final class Publisher {
  /**
   * A place in the log.
   *
   * @param entry the last that has been applied or skipped
   * @param stateIndex that of the state there
   * @param readIndex that of the last state that changed what a read of a table gives
   * @param changedAt the same for each bit of {@link RecentChanges#tables}
   */
  record Published(long entry, long stateIndex, long readIndex, long lastDelta, long[] changedAt) {
    RecentChanges changesAfter(long index) {
      long tables = 0;
      for (int bit = 0; index < readIndex && bit < Long.SIZE; bit++) {
        tables |= changedAt[bit] > index ? 1L << bit : 0;
      }
      return new RecentChanges(lastDelta, tables);
    }

    long lastChangeOf(int table) {
      return changedAt[Math.floorMod(table, Long.SIZE)];
    }

    Published readingAlikeAt(long laterEntry, long laterState) {
      return new Published(laterEntry, laterState, readIndex, lastDelta, changedAt);
    }
  }

  private volatile Published latest = new Published(0, 0, 0, 0, new long[Long.SIZE]);
  private volatile Beacon beacon = Beacon.NONE;

  Beacon beacon() {
    return beacon;
  }

  void showOn(Beacon own, CatalogState state) {
    beacon = own;
    publishWhole(latest.entry, state);
  }

  /** A node may act on this at once, so the beacon must not be behind it even for a moment. */
  Published published() {
    Published now = latest;
    beacon.showApplied(now.entry, now.stateIndex, now.readIndex);
    return now;
  }

  void skip(long entry) {
    publish(latest.readingAlikeAt(entry, latest.stateIndex));
  }

  /** Publishes a state in which anything may have changed. */
  void publishWhole(long entry, CatalogState state) {
    beacon.beginChange(state.index(), state.lastDelta());
    beacon.showAllChanged(state.index());
    long[] changedAt = new long[Long.SIZE];
    Arrays.fill(changedAt, state.index());
    publish(new Published(entry, state.index(), state.index(), state.lastDelta(), changedAt));
  }

  @SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
  void publish(long entry, CatalogState before, Step step) {
    CatalogState next = step.state();
    if (next.readsAs(before)) {
      publish(latest.readingAlikeAt(entry, next.index()));
    } else if (changesOnlyRows(before, step)) {
      beacon.beginChange(next.index(), next.lastDelta());
      long[] changedAt = latest.changedAt.clone();
      MapChanges.visit(
          before.tables(),
          next.tables(),
          (table, _, _) -> {
            beacon.showChanged(table, next.index());
            changedAt[Math.floorMod(table, Long.SIZE)] = next.index();
          });
      publish(new Published(entry, next.index(), next.index(), next.lastDelta(), changedAt));
    } else {
      publishWhole(entry, next);
    }
  }

  private void publish(Published next) {
    latest = next;
    beacon.showApplied(next.entry, next.stateIndex, next.readIndex);
  }

  /** Every definition is recorded as an event. */
  @SuppressWarnings("ReferenceEquality")
  static boolean changesOnlyRows(CatalogState before, Step step) {
    CatalogState next = step.state();
    return step.events().isEmpty()
        && !step.deltas().isEmpty()
        && step.deltas().stream().allMatch(it -> DeltaRecord.WRITE.equals(it.kind()))
        && next.access() == before.access()
        && next.tableIds() == before.tableIds()
        && next.tables().size() == before.tables().size();
  }
}
