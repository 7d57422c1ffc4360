package io.isochron.cold;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.ColdRange;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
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

  /** Enough for 30 pairs of twins, and some seconds' work. */
  private static final int MOST_CHOICES = 1 << 30;

  /** A file as it describes itself. Its keys are whole, and {@code range} counts the table's. */
  private record Found(
      ColdFile file,
      ColdName.Origin origin,
      long nameHash,
      long range,
      byte[] firstKey,
      byte[] lastKey,
      long firstFrom) {
    boolean supersedes(Found other) {
      return origin.attempt() > other.origin.attempt()
          && file.shard() == other.file.shard()
          && Arrays.compareUnsigned(firstKey, other.lastKey) <= 0
          && Arrays.compareUnsigned(other.firstKey, lastKey) <= 0;
    }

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
        ColdName.Origin.of(name),
        ColdListing.hash(name),
        ranges.stream().filter(range -> range.after() < first.lastTo()).count(),
        first.firstKey(),
        groups.getLast().lastKey(),
        first.firstFrom());
  }

  /**
   * Its bytes, if all its files were considered and are whole. Their names tell them from strays.
   * Among the files of format 1, the only strays that may lie are twins of theirs.
   */
  public Optional<byte[]> bytes() {
    found.sort(IN_ORDER);
    Collection<List<Found>> moves =
        found.stream().collect(groupingBy(it -> it.origin().move())).values();
    return Stream.concat(moves.stream().map(LostListing::lastAttempts), Stream.of(found))
        .distinct()
        .flatMap(files -> bytesFrom(files).stream())
        .findFirst();
  }

  /** A move's pieces share no key, and it records the last attempt at each. */
  private static List<Found> lastAttempts(List<Found> move) {
    List<Found> repeated = move.stream().filter(it -> it.origin.attempt() > 0).toList();
    return move.stream()
        .filter(one -> repeated.stream().noneMatch(other -> other.supersedes(one)))
        .toList();
  }

  private Optional<byte[]> bytesFrom(List<Found> sorted) {
    List<List<Found>> places =
        List.copyOf(
            sorted.stream()
                .collect(groupingBy(it -> it.file.digest(), LinkedHashMap::new, toList()))
                .values());
    return IntStream.rangeClosed(0, places.size() - lost.files())
        .mapToObj(first -> places.subList(first, first + lost.files()))
        .filter(
            some ->
                some.stream().mapToLong(it -> it.getFirst().file.bytes()).sum() == lost.fileBytes())
        .flatMap(some -> chooseAmongTwins(some).stream())
        .flatMap(
            files -> Stream.concat(encode(files, Found::file), encode(files, Found::asInFormat1)))
        .filter(it -> it.listing().digest() == lost.digest())
        .map(Listings.Encoded::bytes)
        .findFirst();
  }

  private Stream<Listings.Encoded> encode(List<Found> files, Function<Found, ColdFile> form) {
    List<ColdFile> records = files.stream().map(form).toList();
    return IntStream.rangeClosed(Listings.FIRST_FORMAT, Format.CURRENT)
        .mapToObj(
            format -> Listings.encode(format, lost.name(), lost.madeIn(), lost.epoch(), records));
  }

  /** One file for each place, such that their names have the catalog's sum. */
  private Optional<List<Found>> chooseAmongTwins(List<List<Found>> places) {
    int[] open =
        IntStream.range(0, places.size()).filter(at -> places.get(at).size() > 1).toArray();
    int[] chosen = new int[places.size()];
    long sum = places.stream().mapToLong(twins -> twins.getFirst().nameHash).sum();
    for (int tries = 0; sum != lost.nameSum(); tries++) {
      // The next choice, as an odometer turns.
      boolean carries = true;
      for (int i = 0; i < open.length && carries; i++) {
        List<Found> twins = places.get(open[i]);
        int old = chosen[open[i]];
        int next = (old + 1) % twins.size();
        chosen[open[i]] = next;
        sum += twins.get(next).nameHash - twins.get(old).nameHash;
        carries = next == 0;
      }
      if (carries || tries == MOST_CHOICES) {
        return Optional.empty();
      }
    }
    return Optional.of(
        IntStream.range(0, chosen.length).mapToObj(at -> places.get(at).get(chosen[at])).toList());
  }
}
