package io.isochron.cold;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.ColdRange;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works a listing out again from the files themselves. Nothing in them is trusted: a result counts
 * only if it has the digest that the catalog has, and so is the listing byte for byte.
 */
public final class LostListing {
  private static final Logger LOG = LoggerFactory.getLogger(LostListing.class);

  /** The length of Parquet's footer, and its magic number. */
  private static final int TAIL_BYTES = 8;

  /** More than a file has with the longest rows. Of a larger stray, no more is read. */
  private static final int MOST_BYTES = 8 * ColdWriter.FILE_BYTES;

  /** A file as it describes itself. Its keys are whole, and {@code range} counts the table's. */
  private record Found(ColdFile file, long range, byte[] firstKey, byte[] lastKey, long firstFrom) {
    ColdFile asInFormat1() {
      return new ColdFile(
          file.name(),
          file.shard(),
          file.rows(),
          file.bytes(),
          file.digest(),
          file.index(),
          firstKey,
          lastKey,
          file.firstFrom(),
          false);
    }
  }

  private static final Comparator<Found> IN_ORDER =
      Comparator.comparingLong(Found::range)
          .thenComparingInt(it -> it.file.shard())
          .thenComparing(Found::firstKey, Arrays::compareUnsigned)
          .thenComparing(Found::lastKey, Arrays::compareUnsigned)
          .thenComparingLong(Found::firstFrom);

  private final ColdStore store;
  private final ColdListing lost;
  private final List<ColdRange> ranges;
  private final List<Found> found = new ArrayList<>();

  /** Is given all the ranges of the listing's table. */
  public LostListing(ColdStore store, ColdListing lost, List<ColdRange> ranges) {
    this.store = store;
    this.lost = lost;
    this.ranges = ranges;
  }

  /** Reads a file that may be one of the listing's. Blocks. */
  public void consider(String name, int shard) {
    byte[] bytes;
    try {
      bytes = store.read(name, 0, Math.clamp(store.size(name), 0, MOST_BYTES));
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      LOG.debug("{} has gone: {}", name, e.getMessage());
      return;
    }
    try {
      found.add(describe(name, shard, bytes));
    } catch (RuntimeException e) {
      LOG.debug("{} is no whole cold file", name, e);
    }
  }

  private Found describe(String name, int shard, byte[] bytes) {
    int tail = bytes.length - TAIL_BYTES;
    int end = tail - new ByteSource(bytes, tail, bytes.length).readInt();
    byte[] beginning = FileIndex.beginning();
    int at = end - beginning.length;
    while (!Arrays.equals(bytes, at, at + beginning.length, beginning, 0, beginning.length)) {
      at--;
    }
    List<FileIndex.Group> groups = FileIndex.decode(new ByteSource(bytes, at, end)).groups();
    ColdFile.Extent index =
        new ColdFile.Extent(at, end - at, Extents.checksum(bytes, at, end - at));
    FileIndex.Group first = groups.getFirst();
    return new Found(
        FileBuilder.recordOf(name, shard, bytes, bytes.length, index, groups),
        ranges.stream().filter(range -> range.after() < first.lastTo()).count(),
        first.firstKey(),
        groups.getLast().lastKey(),
        first.firstFrom());
  }

  /** Its bytes, if all its files were considered and are whole, with no stray among them. */
  public Optional<byte[]> bytes() {
    found.sort(IN_ORDER);
    for (int first = 0; first + lost.files() <= found.size(); first++) {
      List<Found> some = found.subList(first, first + lost.files());
      if (some.stream().mapToLong(it -> ColdListing.hash(it.file.name())).sum() == lost.nameSum()) {
        return Stream.<Function<Found, ColdFile>>of(Found::file, Found::asInFormat1)
            .map(form -> some.stream().map(form).toList())
            .map(files -> Listings.encode(lost.name(), lost.madeIn(), lost.epoch(), files))
            .filter(it -> it.listing().digest() == lost.digest())
            .map(Listings.Encoded::bytes)
            .findFirst();
      }
    }
    return Optional.empty();
  }
}
