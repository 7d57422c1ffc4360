package io.isochron.backup;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.TableHistory;
import io.isochron.cold.ColdName;
import io.isochron.cold.Listings;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * One table's cold history in a backup, under the names that it gets in a new cluster. The nth
 * range is named after epoch n, as if each had been a move. Thread-safe.
 */
final class RenamedHistory {
  /**
   * A file for the cold store.
   *
   * @param bytes gives them, checked
   */
  record Copy(ColdFile file, Supplier<byte[]> bytes) {}

  private final BackupLocation place;
  private final TableHistory saved;
  private final UUID cluster;
  private final int table;

  RenamedHistory(BackupLocation place, TableHistory saved, UUID cluster, int table) {
    this.place = place;
    this.saved = saved;
    this.cluster = cluster;
    this.table = table;
  }

  /** Reads every listing. */
  TableHistory history() {
    List<ColdRange> ranges = new ArrayList<>();
    for (ColdRange range : saved.cold()) {
      int nth = ranges.size();
      List<ColdListing> listings =
          range.listings().stream()
              .map(it -> listing(nth, it, place.filesIn(it)).listing())
              .toList();
      ranges.add(
          new ColdRange(
              range.after(),
              range.through(),
              renamed(nth, range.files()),
              false,
              listings,
              range.thinning()));
    }
    return saved.withFiles(saved.floor(), saved.tagged(), ranges);
  }

  /** What the store needs, in parts of one file, or of one listing and its files. */
  List<Supplier<List<Copy>>> parts() {
    List<Supplier<List<Copy>>> parts = new ArrayList<>();
    for (int i = 0; i < saved.cold().size(); i++) {
      int nth = i;
      ColdRange range = saved.cold().get(nth);
      range.files().forEach(file -> parts.add(() -> List.of(copy(nth, file))));
      range.listings().forEach(listing -> parts.add(() -> copies(nth, listing)));
    }
    return parts;
  }

  private List<Copy> copies(int nth, ColdListing listing) {
    List<ColdFile> files = place.filesIn(listing);
    Listings.Encoded encoded = listing(nth, listing, files);
    return Stream.concat(
            Stream.of(new Copy(encoded.listing().asFile(), encoded::bytes)),
            files.stream().map(file -> copy(nth, file)))
        .toList();
  }

  private Copy copy(int nth, ColdFile file) {
    return new Copy(renamed(nth, file), () -> place.read(file));
  }

  private Listings.Encoded listing(int nth, ColdListing listing, List<ColdFile> files) {
    return Listings.encode(names(nth).listing(by(listing.name())), nth, nth, renamed(nth, files));
  }

  private List<ColdFile> renamed(int nth, List<ColdFile> files) {
    return files.stream().map(file -> renamed(nth, file)).toList();
  }

  private ColdFile renamed(int nth, ColdFile file) {
    return file.copiedTo(names(nth).next(file.shard(), by(file.name())));
  }

  private ColdName names(int nth) {
    return new ColdName(cluster, table, nth);
  }

  /** A new name follows from the old, so that it need not be remembered. */
  private static RandomGenerator by(String name) {
    return () -> ColdListing.hash(name);
  }
}
