package io.isochron.engine.memory;

import io.isochron.core.bytes.Format;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.run.BufferPool;
import io.isochron.engine.rows.BlockIndex;
import io.isochron.engine.rows.Footer;
import io.isochron.engine.rows.Paging;
import io.isochron.engine.rows.Run;
import io.isochron.engine.rows.RunWriter;
import io.isochron.engine.rows.Section;
import io.isochron.engine.rows.packing.FlatFrame;
import io.isochron.engine.rows.packing.PackedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A run in native memory. Lookups go by {@link HashIndex}, and ranges of keys by its small pages.
 */
final class ResidentRun extends Run implements HashedRun {
  private static final int PAGE_BYTES = 4 << 10;
  private static final int OBJECT_BYTES = 768;

  final Blocks bytes;

  private final List<Section> sections;
  private final RunIndex index;

  private ResidentRun(Footer footer, Builder built) {
    super(footer);
    bytes = built.bytes;
    sections = built.sections;
    index =
        RunIndex.of(
            footer.minFrom(), built.ranges.take(), built.indexes, built.hashedWidth != null);
  }

  long memoryBytes() {
    return bytes.memoryBytes();
  }

  @Override
  public RunIndex index() {
    return index;
  }

  @Override
  public long word(long position) {
    return bytes.word(position);
  }

  @Override
  public FlatFrame frame(HashIndex of, int number) {
    return of.frame(number);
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
  public void read(long position, byte[] into, int length) {
    bytes.read(position, into, 0, length);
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

    /** Only other processes find a first column by its hash, since they lack the pages' index. */
    private final @Nullable Integer hashedWidth;

    Builder(Blocks bytes, @Nullable Integer firstWidth, BufferPool<HashIndex.Builder> spares) {
      this.spares = spares;
      index = Objects.requireNonNullElseGet(spares.take(), HashIndex.Builder::new);
      writer = new RunWriter(this, new Paging(PAGE_BYTES, 0, firstWidth));
      this.bytes = bytes;
      hashedWidth = bytes.haveReaders() && Format.written() >= 4 ? firstWidth : null;
    }

    void add(PackedRows rows) {
      if (!index.hasRoomFor(rows)) {
        endIndex();
      }
      if (index.isEmpty()) {
        ranges.begin(rows, 0);
      }
      index.add(rows, bytes.size(), hashedWidth);
      writer.add(rows);
    }

    private void endIndex() {
      HashIndex ended = index.finish(bytes, hashedWidth != null);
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
