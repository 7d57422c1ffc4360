package io.isochron.catalog.state;

/**
 * A file in the cold store: some of one shard's ended versions, by key and then by {@code
 * sys_from}.
 *
 * @param digest of all its bytes
 * @param index where its index lies, which in turn holds the checksum of every page
 * @param firstKey no key in it is less, and none is greater than {@code lastKey}
 * @param firstFrom its least {@code sys_from}
 * @param damaged whether it was damaged or missing when last scrubbed; reads try it all the same
 */
public record ColdFile(
    String name,
    int shard,
    long rows,
    int bytes,
    long digest,
    Extent index,
    byte[] firstKey,
    byte[] lastKey,
    long firstFrom,
    boolean damaged) {
  /** Roughly what its record takes on a heap, which is more than it takes in an entry. */
  public long weight() {
    return 200L + name.length() + firstKey.length + lastKey.length;
  }

  public ColdFile marked(boolean isDamaged) {
    return new ColdFile(
        name, shard, rows, bytes, digest, index, firstKey, lastKey, firstFrom, isDamaged);
  }

  /** A verified copy of this file under another name. */
  public ColdFile copiedTo(String copy) {
    return new ColdFile(
        copy, shard, rows, bytes, digest, index, firstKey, lastKey, firstFrom, false);
  }

  /** Some bytes of a file, and their CRC-32. */
  public record Extent(int offset, int length, int checksum) {
    public int end() {
      return offset + length;
    }
  }
}
