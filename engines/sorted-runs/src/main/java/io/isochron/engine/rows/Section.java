package io.isochron.engine.rows;

import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Since;
import io.isochron.engine.rows.packing.Frame;
import java.util.Arrays;
import java.util.List;

/**
 * The index of some consecutive pages, the frames of their rows, and a Bloom filter of their keys
 * and of those keys' first columns.
 *
 * @param filter words of 64 bits, or none. All of a key's bits lie in one, so a test is one cache
 *     miss.
 * @param frames none in format 1
 * @param firstPages where each frame's pages begin
 */
public record Section(
    BlockIndex pages, byte[] filter, @Since(2) List<Frame> frames, @Since(2) int[] firstPages) {
  static final Codec<Section> CODEC = Codec.of(Section.class);

  static byte[] filter(LongVector hashes, int bitsAKey) {
    byte[] filter = new byte[Long.BYTES * Math.ceilDiv(hashes.size() * bitsAKey, Long.SIZE)];
    long[] values = hashes.values();
    for (int i = 0; i < hashes.size(); i++) {
      int at = word(filter, values[i]);
      Bytes.setLong(filter, at, Bytes.getLong(filter, at) | bits(values[i]));
    }
    return filter;
  }

  boolean mayHold(long hash) {
    return filter.length == 0 || (~Bytes.getLong(filter, word(filter, hash)) & bits(hash)) == 0;
  }

  /** The number of the frame to which a page belongs. */
  int frameOf(int page) {
    int found = Arrays.binarySearch(firstPages, page);
    return found >= 0 ? found : -found - 2;
  }

  /** The first page after this one that has another frame. */
  int endOfFrame(int page) {
    if (frames.isEmpty()) {
      return page + 1;
    }
    int next = frameOf(page) + 1;
    return next < firstPages.length ? firstPages[next] : pages.size();
  }

  /** Roughly what it takes on the heap. */
  public long memoryBytes() {
    long bytes = 256L + filter.length + pages.keys().length + 24L * pages.size();
    for (Frame frame : frames) {
      bytes += frame.memoryBytes();
    }
    return bytes;
  }

  private static int word(byte[] filter, long hash) {
    return Long.BYTES * (int) ((hash & 0xFFF_FFFF) * (filter.length / Long.BYTES) >>> 28);
  }

  /** Leaves out the top six bits of the hash, which all keys of a shard share. */
  private static long bits(long hash) {
    return 1L << (hash >>> 28)
        | 1L << (hash >>> 34)
        | 1L << (hash >>> 40)
        | 1L << (hash >>> 46)
        | 1L << (hash >>> 52);
  }
}
