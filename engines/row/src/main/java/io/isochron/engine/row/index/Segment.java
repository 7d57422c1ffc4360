package io.isochron.engine.row.index;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.packed.PackedVector;
import io.isochron.core.packed.Scratch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A file of sorted entries in small pages, with a filter of their hashes. Thread-safe. */
final class Segment {
  private static final int PAGE_BYTES = 4 << 10;
  private static final int FILTER_BITS_A_HASH = 12;

  /** The pages, and the hash with which each begins. */
  private record Footer(
      long entries, long hashes, int[] firstHashes, List<BlockRef> pages, BlockRef filter) {}

  private static final Codec<Footer> FOOTER = Codec.of(Footer.class);

  final long number;
  private final BlockReader file;
  private final Footer footer;
  private final AtomicLong filterRoom;

  /** Null if there was no room for it, and then every probe reads a page. */
  private final long @Nullable [] filter;

  /** Takes over an open file. */
  Segment(long number, BlockReader file, AtomicLong filterRoom) {
    this.number = number;
    this.file = file;
    this.filterRoom = filterRoom;
    try {
      footer = FOOTER.read(file.footer());
      filter = filterRoom.get() < footer.filter.length() ? null : words(file.read(footer.filter));
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
    filterRoom.addAndGet(-filterBytes());
  }

  private static long[] words(ByteSource in) {
    long[] words = new long[in.remaining() / Long.BYTES];
    for (int i = 0; i < words.length; i++) {
      words[i] = in.readLong();
    }
    return words;
  }

  /** Writes ascending entries, among which are at most so many different hashes. */
  static void write(BatchCursor entries, long mostHashes, BlockWriter file) {
    Writer writer = new Writer(file, mostHashes);
    entries.forEachBorrowed(batch -> writer.add(batch.keys()));
    writer.finish();
  }

  long entries() {
    return footer.entries;
  }

  long hashes() {
    return footer.hashes;
  }

  boolean mayHave(int hash) {
    return filter == null
        || (~filter[Entries.filterWord(hash, filter.length)] & Entries.filterBits(hash)) == 0;
  }

  /**
   * Appends the entries of a hash, but stops once there are more than {@code most} in all. Returns
   * false if this segment has been closed.
   */
  boolean find(int hash, int most, BytesVector found) {
    if (!file.retain()) {
      return false;
    }
    try {
      int[] firsts = footer.firstHashes;
      for (int page = Math.max(0, pagesBelow(hash) - 1);
          page < firsts.length && firsts[page] <= hash && found.size() <= most;
          page++) {
        PackedVector entries = page(page);
        int[] rows =
            IntStream.range(
                    entries.lowerBound(Entries.first(hash)),
                    entries.lowerBound(Entries.first(hash + 1)))
                .toArray();
        found.appendRange(entries.select(rows, rows.length), 0, rows.length);
      }
      return true;
    } finally {
      file.close();
    }
  }

  private int pagesBelow(int hash) {
    int low = 0;
    for (int high = footer.firstHashes.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (footer.firstHashes[middle] < hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private PackedVector page(int index) {
    ByteSource in = file.read(footer.pages.get(index));
    return PackedVector.wrap(in, (int) in.readUnsigned(), true);
  }

  /** All its entries. It must not be closed meanwhile. */
  BatchCursor read() {
    int[] next = {0};
    return () -> next[0] < footer.pages.size() ? Entries.batch(page(next[0]++).unpack()) : null;
  }

  void close() {
    filterRoom.addAndGet(filterBytes());
    file.close();
  }

  private long filterBytes() {
    return filter == null ? 0 : (long) Long.BYTES * filter.length;
  }

  private static final class Writer {
    private final BlockWriter file;
    private final long[] filter;
    private final BytesVector page = new BytesVector(0);
    private final Scratch scratch = new Scratch();
    private final ByteSink out = new ByteSink();
    private final IntStream.Builder firstHashes = IntStream.builder();
    private final List<BlockRef> pages = new ArrayList<>();
    private long entries;
    private long hashes;
    private int lastHash = -1;

    Writer(BlockWriter file, long mostHashes) {
      this.file = file;
      filter = new long[Math.toIntExact(mostHashes * FILTER_BITS_A_HASH / Long.SIZE + 1)];
    }

    void add(BytesVector sorted) {
      for (int row = 0; row < sorted.size(); row++) {
        int hash = Entries.hash(sorted, row);
        filter[Entries.filterWord(hash, filter.length)] |= Entries.filterBits(hash);
        hashes += hash == lastHash ? 0 : 1;
        lastHash = hash;
        page.append(sorted, row);
        if (page.byteSize() >= PAGE_BYTES) {
          endPage();
        }
      }
      entries += sorted.size();
    }

    private void endPage() {
      firstHashes.add(Entries.hash(page, 0));
      out.truncate(0);
      out.writeUnsigned(page.size());
      PackedVector.pack(page, scratch, out);
      pages.add(file.append(out.array(), 0, out.size()));
      page.truncate(0);
    }

    void finish() {
      if (page.size() > 0) {
        endPage();
      }
      out.truncate(0);
      for (long word : filter) {
        out.writeLong(word);
      }
      BlockRef words = file.append(out.array(), 0, out.size());
      file.finish(FOOTER, new Footer(entries, hashes, firstHashes.build().toArray(), pages, words));
    }
  }
}
