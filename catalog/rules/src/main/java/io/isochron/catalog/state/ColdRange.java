package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that hold every version of a table with {@code after < sys_to <= through}, except
 * perhaps those below what it keeps. If the two deltas are equal, it is a <i>snapshot</i>: the
 * versions that were valid at that delta, with no {@code sys_to}.
 *
 * @param files by shard, and within a shard in the order of their rows; none once it has listings
 * @param unwitnessed whether the copies that should have compared the files with their own versions
 *     were away, and must each do so before they drop those
 * @param listings where the records of its files are, in the same order, once they have left the
 *     catalog
 * @param thinning null unless versions that no tag sees were left out
 */
public record ColdRange(
    long after,
    long through,
    List<ColdFile> files,
    @Since(2) boolean unwitnessed,
    @Since(2) List<ColdListing> listings,
    @Since(3) @Nullable Thinning thinning) {

  public ColdRange(long after, long through, List<ColdFile> files) {
    this(after, through, files, false, List.of(), null);
  }

  public boolean isSnapshot() {
    return after == through;
  }

  public ColdRange withFiles(List<ColdFile> others) {
    return new ColdRange(after, through, others, unwitnessed, listings, thinning);
  }

  /** This range with the records of its files in these listings. */
  public ColdRange listedIn(List<ColdListing> others) {
    return new ColdRange(after, through, List.of(), unwitnessed, others, thinning);
  }

  public ColdRange withUnwitnessed(boolean isUnwitnessed) {
    return new ColdRange(after, through, files, isUnwitnessed, listings, thinning);
  }

  /**
   * The files of a shard that may have a version which began by a delta, in their order.
   *
   * @param reader gives a listing's files, or throws
   */
  public List<ColdFile> filesOf(
      int shard, long last, Function<ColdListing, List<ColdFile>> reader) {
    List<ColdFile> all = new ArrayList<>(files);
    for (ColdListing listing : listings) {
      if (listing.mayHold(shard, last)) {
        all.addAll(reader.apply(listing));
      }
    }
    all.removeIf(file -> file.shard() != shard || file.firstFrom() > last);
    return all;
  }

  /** Whether listings would take less of the catalog. A damaged file stays where it is seen. */
  public boolean isListable() {
    return files.size() > 1 && damagedFiles() == 0;
  }

  /** The names that the catalog itself has: those of its files, or of its listings. */
  public Stream<String> names() {
    return Stream.concat(
        files.stream().map(ColdFile::name), listings.stream().map(ColdListing::name));
  }

  public long fileCount() {
    return sum(_ -> 1, ColdListing::files);
  }

  public long rows() {
    return sum(ColdFile::rows, ColdListing::rows);
  }

  public long bytes() {
    return sum(ColdFile::bytes, ColdListing::fileBytes);
  }

  public long nameSum() {
    return sum(file -> ColdListing.hash(file.name()), ColdListing::nameSum);
  }

  public long damagedFiles() {
    return sum(file -> file.damaged() ? 1 : 0, ColdListing::damagedFiles);
  }

  /** Roughly what its records take on a heap. */
  public long weight() {
    return sum(ColdFile::weight, ColdListing::weight);
  }

  private long sum(ToLongFunction<ColdFile> ofFile, ToLongFunction<ColdListing> ofListing) {
    return files.stream().mapToLong(ofFile).sum() + listings.stream().mapToLong(ofListing).sum();
  }
}
