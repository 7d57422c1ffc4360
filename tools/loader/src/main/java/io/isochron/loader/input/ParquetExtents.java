package io.isochron.loader.input;

import dev.hardwood.InputFile;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.BloomFilterHeaderReader;
import dev.hardwood.internal.thrift.OffsetIndexReader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.PageLocation;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetReadException;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a Parquet file's footer accounts for all its bytes, and agrees with its pages. The
 * library reads only what the footer points at, and may spin where a page reaches beyond that.
 */
final class ParquetExtents {
  private static final int MAGIC_BYTES = 4;
  private static final int MOST_HEADER_BYTES = 32 << 20;

  /** A page's header begins with two integers. No description of a column does. */
  private static final byte INTEGER_FIELD = 0x15;

  private record Extent(long start, long end) {}

  private final Source source;
  private final InputFile file;
  private final long footerStart;
  private final List<Extent> extents = new ArrayList<>();

  private ParquetExtents(Source source, InputFile file) throws IOException {
    this.source = source;
    this.file = file;
    long trailer = file.length() - MAGIC_BYTES - Integer.BYTES;
    footerStart =
        trailer - file.readRange(trailer, Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).getInt();
  }

  /**
   * @param loaded the places among a row group's chunks of those whose pages will be read
   */
  static void requireWhole(Source source, FileMetaData footer, List<Integer> loaded)
      throws IOException {
    try (InputFile file = InputFile.of(source.path())) {
      file.open();
      new ParquetExtents(source, file).check(footer, loaded);
    }
  }

  private void check(FileMetaData footer, List<Integer> loaded) throws IOException {
    long rows = 0;
    for (RowGroup group : footer.rowGroups()) {
      rows += group.numRows();
      for (ColumnChunk chunk : group.columns()) {
        add(chunk);
      }
    }
    requireNoGaps();
    if (rows != footer.numRows()) {
      throw damaged(
          "its footer counts %d rows, and its row groups %d".formatted(footer.numRows(), rows));
    }
    for (RowGroup group : footer.rowGroups()) {
      for (int column : loaded) {
        requirePages(group.columns().get(column), group.numRows());
      }
    }
  }

  private void add(ColumnChunk chunk) throws IOException {
    chunk.requireSameFile();
    ColumnMetaData column = chunk.metaData();
    add(chunk.chunkStartOffset(), column.totalCompressedSize());
    addIndex(chunk.columnIndexOffset(), chunk.columnIndexLength());
    addIndex(chunk.offsetIndexOffset(), chunk.offsetIndexLength());
    Long filter = column.bloomFilterOffset();
    if (filter != null && filter > 0) {
      ThriftCompactReader header = thrift(filter, footerStart);
      long bytes = BloomFilterHeaderReader.read(header).numBytes();
      add(filter, header.getBytesRead() + bytes);
    }
  }

  private void addIndex(@Nullable Long start, @Nullable Integer bytes) {
    if (start != null && bytes != null) {
      add(start, bytes);
    }
  }

  private void add(long start, long bytes) {
    if (bytes == 0) {
      return;
    }
    if (start < MAGIC_BYTES || bytes < 0 || bytes > footerStart - start) {
      throw damaged("its footer points outside its data");
    }
    extents.add(new Extent(start, start + bytes));
  }

  private void requireNoGaps() throws IOException {
    extents.add(new Extent(footerStart, footerStart));
    extents.sort(Comparator.comparingLong(Extent::start));
    long covered = MAGIC_BYTES;
    for (Extent extent : extents) {
      if (extent.start < covered) {
        throw damaged("its footer names the bytes at %d twice".formatted(extent.start));
      }
      if (extent.start > covered && !isFiller(covered, extent.start)) {
        throw SqlState.BAD_COPY_FORMAT.error(
            "%s has %d bytes at %d that its footer does not account for; if it is several Parquet files that were joined, load those, and else write it again"
                .formatted(source.name(), extent.start - covered, covered));
      }
      covered = extent.end;
    }
  }

  /** Some writers describe a column again after its pages, and some pad a row group with zeros. */
  private boolean isFiller(long start, long end) throws IOException {
    long at = start;
    ByteBuffer first = file.readRange(start, 3);
    if (first.get(0) != 0 && !(first.get(0) == INTEGER_FIELD && first.get(2) == INTEGER_FIELD)) {
      try {
        ThriftCompactReader description = thrift(start, end);
        description.skipStruct();
        at += description.getBytesRead();
      } catch (ParquetReadException _) {
        return false;
      }
    }
    while (at < end) {
      ByteBuffer padding = window(at, end);
      at += padding.remaining();
      while (padding.hasRemaining()) {
        if (padding.get() != 0) {
          return false;
        }
      }
    }
    return true;
  }

  /** The column is flat, so it has a value for each row. */
  private void requirePages(ColumnChunk chunk, long rows) throws IOException {
    ColumnMetaData column = chunk.metaData();
    long end = chunk.chunkStartOffset() + column.totalCompressedSize();
    List<PageLocation> pages = new ArrayList<>();
    long values = 0;
    for (long at = chunk.chunkStartOffset(); at < end; ) {
      ThriftCompactReader thrift = thrift(at, end);
      PageHeader page = PageHeaderReader.read(thrift);
      long bytes = (long) thrift.getBytesRead() + page.compressedPageSize();
      if (page.compressedPageSize() < 0 || bytes > end - at) {
        throw damaged(
            "a page of column %s ends beyond the size that the footer gives"
                .formatted(column.pathInSchema()));
      }
      int count =
          switch (page.type()) {
            case DATA_PAGE -> page.dataPageHeader().numValues();
            case DATA_PAGE_V2 -> page.dataPageHeaderV2().numValues();
            case DICTIONARY_PAGE, INDEX_PAGE, UNKNOWN -> -1;
          };
      if (count >= 0) {
        pages.add(new PageLocation(at, (int) bytes, values));
        values += count;
      }
      at += bytes;
    }
    if (values != rows || column.numValues() != rows) {
      throw damaged(
          "in a row group of %d rows, column %s has %d values by the footer and %d in its pages"
              .formatted(rows, column.pathInSchema(), column.numValues(), values));
    }
    Long index = chunk.offsetIndexOffset();
    if (index != null
        && rows > 0
        && !OffsetIndexReader.read(thrift(index, footerStart)).pageLocations().equals(pages)) {
      throw damaged(
          "the index of column %s does not list its pages".formatted(column.pathInSchema()));
    }
  }

  private ThriftCompactReader thrift(long start, long end) throws IOException {
    return new ThriftCompactReader(window(start, end));
  }

  /** The file is mapped, so only what is looked at is read. */
  private ByteBuffer window(long start, long end) throws IOException {
    return file.readRange(start, Math.clamp(end - start, 0, MOST_HEADER_BYTES));
  }

  private IsochronException damaged(String problem) {
    return SqlState.BAD_COPY_FORMAT.error(
        source.name() + " is damaged: " + problem + "; write it again");
  }
}
