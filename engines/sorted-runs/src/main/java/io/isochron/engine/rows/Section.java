package io.isochron.engine.rows;

import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.BloomFilter;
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
      BloomFilter.add(filter, values[i]);
    }
    return filter;
  }

  boolean mayHold(long hash) {
    return filter.length == 0 || BloomFilter.mayHold(filter, hash);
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
}
