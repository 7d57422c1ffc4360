package io.isochron.backup;

import io.isochron.catalog.state.Actor;
import io.isochron.coordinator.receipts.Effort;
import io.isochron.coordinator.receipts.Verifier;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import java.util.List;

/** Verifies a sealed tag from a backup and its increments, with no cluster. */
public final class OfflineCheck {
  private OfflineCheck() {}

  /**
   * Gives a line for each table. Fails with {@code DAMAGED} unless the place is whole, and has the
   * rows that were sealed.
   *
   * @param fromDelta sealed history may be gone before it
   * @param scratch holds the increments' rows meanwhile
   */
  public static List<String> verify(
      BackupLocation place,
      String tag,
      String receipt,
      long fromDelta,
      Scheduler scheduler,
      Disk scratch) {
    String wanted = Verifier.normalized(receipt);
    RestorePoint point = RestorePoint.latestIn(place);
    try (BackupEvidence evidence = new BackupEvidence(point.chain(), point.way(), scratch)) {
      if (!evidence.state().tags().containsKey(tag)) {
        throw SqlState.UNDEFINED_OBJECT.error(
            "the backup in %s, which ends at delta %d, has no tag \"%s\""
                .formatted(place, point.delta(), tag));
      }
      return new Verifier(
              evidence.state(), tag, wanted, new Effort(scheduler.forRequests(), () -> {}))
          .verify(fromDelta, _ -> List.of(evidence)).stream().map(OfflineCheck::words).toList();
    }
  }

  private static String words(Verifier.Verified it) {
    return "%s: deltas %d to %d, %,d versions"
        .formatted(Actor.printable(it.table()), it.since(), it.delta(), it.versions());
  }
}
