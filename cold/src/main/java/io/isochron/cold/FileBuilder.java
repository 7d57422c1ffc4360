package io.isochron.cold;

import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.isochron.catalog.state.ColdFile;
import io.isochron.cold.store.FileSink;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Hash;
import io.isochron.core.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;

/** One cold file, built in memory a row group at a time. */
final class FileBuilder {
  /** Compressing is the largest cost of a move, and the usual level 3 saves few bytes more. */
  private static final int ZSTD_LEVEL = 1;

  private final List<Field> fields;
  private final Schema schema;
  private final ParquetMetadata metadata;
  private final List<FileIndex.Group> groups = new ArrayList<>();
  private final DeltaIndex deltas = new DeltaIndex();
  private final ZstdCompressor zstd = ZstdCompressor.create(ZSTD_LEVEL);
  private final ByteSink file = new ByteSink();
  private final ByteSink plain = new ByteSink();
  private final ByteSink packed = new ByteSink();

  FileBuilder(Schema schema) {
    this.schema = schema;
    fields = Field.of(schema);
    metadata = new ParquetMetadata(fields);
    file.write(ParquetMetadata.MAGIC);
  }

  int bytes() {
    return file.size();
  }

  void addGroup(Batch versions) {
    BytesVector keys = versions.keys();
    Vector[] keyColumns = schema.keyCodec().decode(keys);
    List<ColdFile.Extent> pages = new ArrayList<>();
    int[] plainBytes = new int[fields.size()];
    for (int place = 0; place < fields.size(); place++) {
      Field field = fields.get(place);
      int inKey = schema.keyIds().indexOf(field.id());
      pages.add(addPage(field, inKey >= 0 ? keyColumns[inKey] : versions.column(field.id())));
      plainBytes[place] = plain.size();
    }

    deltas.add(groups.size(), versions.longs(ColumnIds.SYS_FROM));
    deltas.add(groups.size(), versions.longs(ColumnIds.SYS_TO));
    groups.add(
        new FileIndex.Group(
            versions.rows(),
            keys.get(0),
            keys.get(versions.rows() - 1),
            span(versions, ColumnIds.SYS_FROM).getMin(),
            span(versions, ColumnIds.SYS_TO).getMax(),
            pages,
            plainBytes));
  }

  /** Ends a file of at least one group, and stores it. */
  ColdFile finish(FileSink store, String name, int shard) {
    List<DeltaIndex.Page> deltaPages = deltas.write(file);
    int indexAt = file.size();
    file.write(new FileIndex(fields, schema.keyIds().size(), groups, deltaPages).encode());
    ColdFile.Extent place = Extents.since(indexAt, file);
    metadata.writeFooter(file);
    store.put(name, file.array(), file.size());
    return new ColdFile(
        name,
        shard,
        groups.stream().mapToLong(FileIndex.Group::rows).sum(),
        file.size(),
        Hash.of(file.array(), 0, file.size()),
        place,
        groups.getFirst().firstKey(),
        groups.getLast().lastKey(),
        groups.stream().mapToLong(FileIndex.Group::firstFrom).min().orElseThrow(),
        false);
  }

  private ColdFile.Extent addPage(Field field, Vector values) {
    plain.truncate(0);
    PlainPages.write(field, values, plain);
    packed.truncate(0);
    packed.extend(zstd.maxCompressedLength(plain.size()));
    int length = zstd.compress(plain.array(), 0, plain.size(), packed.array(), 0, packed.size());
    int checksum = Extents.checksum(packed.array(), 0, length);
    metadata.beginPage(values, plain.size(), length, checksum, file);
    ColdFile.Extent body = new ColdFile.Extent(file.size(), length, checksum);
    file.write(packed.array(), 0, length);
    return body;
  }

  private static LongSummaryStatistics span(Batch versions, int id) {
    return Arrays.stream(versions.longs(id).values(), 0, versions.rows()).summaryStatistics();
  }
}
