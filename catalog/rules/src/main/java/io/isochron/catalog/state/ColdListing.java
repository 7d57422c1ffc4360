package io.isochron.catalog.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Hash;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A file in the cold store that holds the records of some of a range's files, in their order.
 *
 * @param madeIn the epoch that it is itself named after
 * @param digest of all its bytes
 * @param epoch the one that those files are named after
 * @param firstFrom their least {@code sys_from}
 * @param files how many they are
 * @param fileBytes their size together
 * @param nameSum the sum of {@link #hash} over their names
 * @param damaged whether it was itself damaged or missing when last scrubbed
 * @param marks a bit for each of the files, set if that one was
 */
public record ColdListing(
    String name,
    long madeIn,
    int bytes,
    long digest,
    long epoch,
    int firstShard,
    int lastShard,
    long firstFrom,
    int files,
    long rows,
    long fileBytes,
    long nameSum,
    boolean damaged,
    long[] marks) {
  private static final long[] NO_MARKS = {};

  /** The record of a listing with these bytes, of at least one file. */
  public static ColdListing of(
      String name, long madeIn, byte[] bytes, long epoch, List<ColdFile> files) {
    return new ColdListing(
        name,
        madeIn,
        bytes.length,
        Hash.of(bytes),
        epoch,
        files.stream().mapToInt(ColdFile::shard).min().orElseThrow(),
        files.stream().mapToInt(ColdFile::shard).max().orElseThrow(),
        files.stream().mapToLong(ColdFile::firstFrom).min().orElseThrow(),
        files.size(),
        files.stream().mapToLong(ColdFile::rows).sum(),
        files.stream().mapToLong(ColdFile::bytes).sum(),
        files.stream().mapToLong(file -> hash(file.name())).sum(),
        false,
        NO_MARKS);
  }

  public static long hash(String name) {
    return Hash.of(name.getBytes(UTF_8));
  }

  /** Roughly what its record takes on a heap. */
  public long weight() {
    return 200L + name.length() + (long) Long.BYTES * marks.length;
  }

  /** Itself, for those who only fetch, check or copy a file's bytes. */
  public ColdFile asFile() {
    ColdFile.Extent none = new ColdFile.Extent(0, 0, 0);
    return new ColdFile(
        name, firstShard, rows, bytes, digest, none, Bytes.EMPTY, Bytes.EMPTY, firstFrom, damaged);
  }

  /** Whether one of its files may have a version of a shard that began by a delta. */
  public boolean mayHold(int shard, long last) {
    return firstShard <= shard && shard <= lastShard && firstFrom <= last;
  }

  /** While it is damaged itself, it stands for all its files. */
  public int damagedFiles() {
    return damaged ? 1 : BitSet.valueOf(marks).cardinality();
  }

  /** Its files as they were stored, with what the scrub has since found of them. */
  public List<ColdFile> withMarks(List<ColdFile> stored) {
    BitSet bits = BitSet.valueOf(marks);
    return IntStream.range(0, stored.size())
        .mapToObj(place -> stored.get(place).marked(bits.get(place)))
        .toList();
  }

  public ColdListing marked(boolean isDamaged) {
    return with(isDamaged, marks);
  }

  public ColdListing marked(int place, boolean isDamaged) {
    BitSet bits = BitSet.valueOf(marks);
    bits.set(place, isDamaged);
    return with(damaged, bits.toLongArray());
  }

  private ColdListing with(boolean isDamaged, long[] newMarks) {
    return new ColdListing(
        name,
        madeIn,
        bytes,
        digest,
        epoch,
        firstShard,
        lastShard,
        firstFrom,
        files,
        rows,
        fileBytes,
        nameSum,
        isDamaged,
        newMarks);
  }
}
