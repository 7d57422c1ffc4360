package io.isochron.backup;

import io.isochron.backup.BackupMethods.Wanted;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.bytes.Since;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The files that a backup has saved, noted beside them so that it can resume. A request's answer at
 * the backup's delta holds for good, so whichever run noted it, any other may use it. Thread-safe.
 */
final class Receipts {
  private static final int MOST_UNWRITTEN = 32;
  private static final Duration LONGEST_UNWRITTEN = Duration.ofSeconds(5);

  /**
   * What a backup is of.
   *
   * @param lastDelta the record of the state's last delta, unless it has none
   */
  record Start(CatalogState state, List<DeltaRecord> lastDelta, @Since(4) long serial) {}

  /** What became of one request; as {@link BackupMethods.Encoded}, with the file saved. */
  record Receipt(@Nullable ColdFile file, long floor, @Nullable Wanted rest) {}

  /** Some receipts, by their requests. */
  record Page(Map<String, Receipt> receipts) {}

  private final BackupLocation place;
  private final Scheduler clock;
  private final Map<String, Receipt> earlier = new HashMap<>();

  // Guarded by this.
  private Map<String, Receipt> unwritten = new HashMap<>();
  private Deadline due;

  /** Reads those that earlier runs have left. */
  Receipts(BackupLocation place, Scheduler clock) {
    this.place = place;
    this.clock = clock;
    place.pages().forEach(page -> earlier.putAll(page.receipts));
    due = clock.deadline(LONGEST_UNWRITTEN);
  }

  /** The receipt for the copy of a cold file, which is made now unless it has been. */
  Receipt of(ColdFile file, Supplier<Receipt> save) {
    return of(file.name(), save);
  }

  Receipt of(Wanted wanted, Supplier<Receipt> save) {
    return of(
        HexFormat.of()
            .formatHex(Codec.of(Wanted.class).inFormat(Format.OLDEST_WRITTEN).encode(wanted)),
        save);
  }

  private Receipt of(String request, Supplier<Receipt> save) {
    Receipt receipt = earlier.get(request);
    if (receipt == null) {
      receipt = save.get();
      Page full = add(request, receipt);
      if (full != null) {
        place.putPage(full);
      }
    }
    return receipt;
  }

  private synchronized @Nullable Page add(String request, Receipt receipt) {
    unwritten.put(request, receipt);
    if (unwritten.size() < MOST_UNWRITTEN && !due.hasPassed()) {
      return null;
    }
    Page full = new Page(unwritten);
    unwritten = new HashMap<>();
    due = clock.deadline(LONGEST_UNWRITTEN);
    return full;
  }
}
