package io.isochron.cold;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.isochron.catalog.state.ColdFile;
import io.isochron.cold.store.FileSink;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Hash;
import io.isochron.core.schema.Schema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One cold file, built in memory a row group at a time. It is laid out only at the end, when it is
 * known which dropped columns have no value in it.
 */
final class FileBuilder {
  /** Every node keeps each file's range of keys on its heap, so no more of a key goes there. */
  private static final int LISTED_KEY_BYTES = 64;

  /** Compressing is the largest cost of a move, and the usual level 3 saves few bytes more. */
  private static final int ZSTD_LEVEL = 1;

  /** For a page's header, and its entries in the index and the footer. */
  private static final int PAGE_OVERHEAD = 96;

  /** A page's body, and the range of its values if it has numbers that are never NULL. */
  private record Page(byte[] packed, int plainBytes, @Nullable LongSummaryStatistics span) {}

  /** A row group, with a page for each column that has a value in it. */
  private record Group(int rows, byte[] firstKey, byte[] lastKey, Map<Integer, Page> pages) {
    LongSummaryStatistics span(int id) {
      return requireNonNull(requireNonNull(pages.get(id)).span);
    }
  }

  private final List<Field> everyField;
  private final Schema schema;
  private final Set<Integer> kept = new HashSet<>();
  private final Deque<Group> unwritten = new ArrayDeque<>();
  private final DeltaIndex deltas = new DeltaIndex();
  private final ZstdCompressor zstd = ZstdCompressor.create(ZSTD_LEVEL);
  private final ByteSink plain = new ByteSink();
  private final ByteSink packed = new ByteSink();
  private int bytes;

  FileBuilder(Schema schema, int[] liveIds) {
    this.schema = schema;
    everyField = Field.of(schema);
    Arrays.stream(liveIds).forEach(kept::add);
  }

  /** About the size that the file would have now. */
  int bytes() {
    return bytes + PAGE_OVERHEAD * unwritten.size() * kept.size();
  }

  void addGroup(Batch versions) {
    BytesVector keys = versions.keys();
    Vector[] keyColumns = schema.keyCodec().decode(keys);
    Map<Integer, Page> pages = new HashMap<>();
    for (Field field : everyField) {
      int inKey = schema.keyIds().indexOf(field.id());
      if (inKey >= 0 || versions.has(field.id()) && !versions.column(field.id()).isAllNull()) {
        Page page = page(field, inKey >= 0 ? keyColumns[inKey] : versions.column(field.id()));
        pages.put(field.id(), page);
        bytes += page.packed.length;
      }
    }
    kept.addAll(pages.keySet());
    deltas.add(unwritten.size(), versions.longs(ColumnIds.SYS_FROM));
    deltas.add(unwritten.size(), versions.longs(ColumnIds.SYS_TO));
    unwritten.add(new Group(versions.rows(), keys.get(0), keys.get(versions.rows() - 1), pages));
  }

  /** Ends a file of at least one group, and stores it. */
  ColdFile finish(FileSink store, String name, int shard) {
    List<Field> fields = everyField.stream().filter(field -> kept.contains(field.id())).toList();
    ParquetMetadata metadata = new ParquetMetadata(fields);
    ByteSink file = new ByteSink(bytes() + bytes() / 16);
    file.write(ParquetMetadata.MAGIC);
    List<FileIndex.Group> groups = new ArrayList<>();
    while (!unwritten.isEmpty()) {
      groups.add(write(unwritten.remove(), fields, metadata, file));
    }
    List<DeltaIndex.Page> deltaPages = deltas.write(file);
    int indexAt = file.size();
    file.write(new FileIndex(fields, schema.keyIds().size(), groups, deltaPages).encode());
    ColdFile.Extent place = Extents.since(indexAt, file);
    metadata.writeFooter(file);
    store.put(name, file.array(), file.size());
    return recordOf(name, shard, file.array(), file.size(), place, groups);
  }

  static ColdFile recordOf(
      String name,
      int shard,
      byte[] bytes,
      int size,
      ColdFile.Extent index,
      List<FileIndex.Group> groups) {
    return new ColdFile(
        name,
        shard,
        groups.stream().mapToLong(FileIndex.Group::rows).sum(),
        size,
        Hash.of(bytes, 0, size),
        index,
        shortened(groups.getFirst().firstKey()),
        shortBoundAbove(groups.getLast().lastKey()),
        groups.stream().mapToLong(FileIndex.Group::firstFrom).min().orElseThrow(),
        false);
  }

  private static byte[] shortened(byte[] key) {
    return Arrays.copyOf(key, Math.min(key.length, LISTED_KEY_BYTES));
  }

  private static byte[] shortBoundAbove(byte[] key) {
    return key.length <= LISTED_KEY_BYTES
        ? key
        : requireNonNullElse(KeyRange.startingWith(shortened(key)).to(), key);
  }

  private FileIndex.Group write(
      Group group, List<Field> fields, ParquetMetadata metadata, ByteSink file) {
    List<ColdFile.Extent> bodies = new ArrayList<>();
    int[] plainBytes = new int[fields.size()];
    for (Field field : fields) {
      Page page = group.pages.get(field.id());
      if (page == null) {
        Vector nulls = ColumnIds.newVector(field.id(), 0);
        nulls.appendNulls(group.rows);
        page = page(field, nulls);
      }
      int length = page.packed.length;
      int checksum = Extents.checksum(page.packed, 0, length);
      metadata.beginPage(group.rows, page.plainBytes, length, checksum, page.span, file);
      plainBytes[bodies.size()] = page.plainBytes;
      bodies.add(new ColdFile.Extent(file.size(), length, checksum));
      file.write(page.packed);
    }
    return new FileIndex.Group(
        group.rows,
        group.firstKey,
        group.lastKey,
        group.span(ColumnIds.SYS_FROM).getMin(),
        group.span(ColumnIds.SYS_TO).getMax(),
        bodies,
        plainBytes);
  }

  private Page page(Field field, Vector values) {
    plain.truncate(0);
    PlainPages.write(field, values, plain);
    packed.truncate(0);
    packed.extend(zstd.maxCompressedLength(plain.size()));
    int length = zstd.compress(plain.array(), 0, plain.size(), packed.array(), 0, packed.size());
    LongSummaryStatistics span =
        field.required() && values instanceof LongVector longs
            ? Arrays.stream(longs.values(), 0, longs.size()).summaryStatistics()
            : null;
    return new Page(Arrays.copyOf(packed.array(), length), plain.size(), span);
  }
}
