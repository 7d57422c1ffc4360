package io.isochron.engine.memory;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.run.BufferPool;
import io.isochron.engine.rows.BlockIndex;
import io.isochron.engine.rows.Footer;
import io.isochron.engine.rows.Paging;
import io.isochron.engine.rows.Run;
import io.isochron.engine.rows.RunWriter;
import io.isochron.engine.rows.Section;
import io.isochron.engine.rows.packing.PackedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A run in native memory. Lookups go by {@link HashIndex}, and ranges of keys by its small pages.
 */
final class ResidentRun extends Run {
  private static final int PAGE_BYTES = 4 << 10;
  private static final int OBJECT_BYTES = 768;

  final Blocks bytes;

  /** As in the footer, which a lookup would have to fetch. */
  final long minFrom;

  private final List<Section> sections;

  /** The first key of each index, and the {@link #prefix} of each. */
  private final BlockIndex ranges;

  private final long[] prefixes;
  private final HashIndex[] indexes;

  private ResidentRun(Footer footer, Builder built) {
    super(footer);
    bytes = built.bytes;
    minFrom = footer.minFrom();
    sections = built.sections;
    ranges = built.ranges.take();
    indexes = built.indexes.toArray(HashIndex[]::new);
    prefixes = new long[indexes.length];
    Arrays.setAll(prefixes, i -> prefix(ranges.key(i)));
  }

  long memoryBytes() {
    return bytes.memoryBytes();
  }

  /** A key's first 63 bits, so that the sign of a difference compares two. */
  static long prefix(byte[] key) {
    return Bytes.prefix(key, 0, key.length) >>> 1;
  }

  /** The index that has a key's last entry at or before a delta, if any has. */
  HashIndex indexOf(byte[] key, long prefix, long delta) {
    int found = 0;
    for (int left = prefixes.length; left > 1; left -= left / 2) {
      found += left / 2 & ~(int) (prefix - prefixes[found + left / 2] >> 63);
    }
    boolean sure = found == 0 || prefixes[found] != prefix;
    return indexes[sure ? found : Math.max(0, ranges.floor(key, delta))];
  }

  @Override
  protected boolean filtersKeys() {
    return false;
  }

  @Override
  protected Section section(int index, boolean worthKeeping) {
    return sections.get(index);
  }

  @Override
  protected void read(BlockRef first, BlockRef last, byte[] into) {
    bytes.read(
        first.position(),
        into,
        LEAD_BYTES,
        (int) (last.position() + last.length() - first.position()));
  }

  @Override
  protected void free() {
    bytes.free();
  }

  /** Any call may throw {@code OUT_OF_MEMORY}. Unless it has finished, its bytes must be freed. */
  static final class Builder implements RunWriter.Sink {
    private final Blocks bytes;
    private final RunWriter writer;
    private final List<Section> sections = new ArrayList<>(1);
    private final BlockIndex.Builder ranges = new BlockIndex.Builder();
    private final List<HashIndex> indexes = new ArrayList<>(1);
    private final BufferPool<HashIndex.Builder> spares;
    private final HashIndex.Builder index;

    Builder(Blocks bytes, @Nullable Integer firstWidth, BufferPool<HashIndex.Builder> spares) {
      this.spares = spares;
      index = Objects.requireNonNullElseGet(spares.take(), HashIndex.Builder::new);
      writer = new RunWriter(this, new Paging(PAGE_BYTES, 0, firstWidth));
      this.bytes = bytes;
    }

    void add(PackedRows rows) {
      if (!index.hasRoomFor(rows)) {
        endIndex();
      }
      if (index.isEmpty()) {
        ranges.begin(rows, 0);
      }
      index.add(rows, bytes.size());
      writer.add(rows);
    }

    private void endIndex() {
      HashIndex ended = index.finish(bytes);
      indexes.add(ended);
      ranges.add(new BlockRef(ended.rowsAt(), 0));
    }

    @Override
    public BlockRef addPage(byte[] rows, int from, int length) {
      bytes.append(rows, from, length);
      return new BlockRef(bytes.size() - length, length);
    }

    @Override
    public BlockRef addSection(Section section) {
      bytes.charge(section.memoryBytes());
      sections.add(section);
      return new BlockRef(0, 0);
    }

    ResidentRun finish() {
      if (!index.isEmpty()) {
        endIndex();
      }
      bytes.charge(OBJECT_BYTES);
      Footer footer = writer.finish();
      bytes.finish();
      spares.give(index, index.memoryBytes());
      return new ResidentRun(footer, this);
    }
  }
}
