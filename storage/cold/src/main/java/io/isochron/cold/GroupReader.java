package io.isochron.cold;

import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.schema.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Reads the row groups of one cold file. One thread at a time. */
final class GroupReader {
  private final Extents extents;
  private final FileIndex index;
  private final KeyCodec keyCodec;

  GroupReader(Extents extents, FileIndex index) {
    this.extents = extents;
    this.index = index;
    keyCodec = index.keyCodec();
  }

  List<FileIndex.Group> groups() {
    return index.groups();
  }

  GroupReader narrowedTo(List<FileIndex.Group> groups, int[] ids) {
    return new GroupReader(extents, index.narrowedTo(groups, ids));
  }

  long heapBytes() {
    return index.heapBytes() + extents.windowBytes();
  }

  /** Lets go of the bytes that were fetched last. */
  void dropWindow() {
    extents.dropWindow();
  }

  /** The groups with a version that began or ended after one delta, up to another. */
  List<FileIndex.Group> changedGroups(long after, long through) {
    return DeltaIndex.changedGroups(index.deltas(), extents, after, through).stream()
        .mapToObj(index.groups()::get)
        .toList();
  }

  /** The ids of the file's columns outside the key. */
  int[] valueIds() {
    return index.fields().stream().skip(index.firstValuePlace()).mapToInt(Field::id).toArray();
  }

  /**
   * Some columns of a group. One that the file lacks, or that is all NULL, is left out.
   *
   * @param ids ascending
   * @param aheadBytes how far to read past the last of them, for the groups that follow
   */
  Batch read(FileIndex.Group group, int[] ids, int aheadBytes) {
    boolean withKey = Arrays.binarySearch(ids, ColumnIds.KEY) >= 0;
    int[] places =
        IntStream.range(0, index.fields().size())
            .filter(
                place ->
                    isInKey(place)
                        ? withKey
                        : Arrays.binarySearch(ids, index.fields().get(place).id()) >= 0)
            .toArray();
    SortedMap<Integer, Vector> columns = new TreeMap<>();
    // Its tables take more than a small group does, so an open reader keeps none.
    ZstdDecompressor zstd = ZstdDecompressor.create();
    List<Vector> keyColumns = new ArrayList<>();
    for (int place : places) {
      Vector values =
          page(zstd, group, place, group.pages().get(places[places.length - 1]).end() + aheadBytes);
      if (isInKey(place)) {
        keyColumns.add(values);
      } else if (!values.isAllNull()) {
        columns.put(index.fields().get(place).id(), values);
      }
    }
    if (withKey) {
      columns.put(ColumnIds.KEY, keyCodec.encode(keyColumns.toArray(Vector[]::new)));
    }
    return new Batch(
        group.rows(),
        columns.keySet().stream().mapToInt(id -> id).toArray(),
        columns.values().toArray(Vector[]::new));
  }

  private boolean isInKey(int place) {
    return place >= Field.FIRST_KEY_PLACE && place < index.firstValuePlace();
  }

  private Vector page(ZstdDecompressor zstd, FileIndex.Group group, int place, int aheadTo) {
    ByteSource packed = extents.read(group.pages().get(place), aheadTo);
    byte[] plain = new byte[group.plainBytes()[place]];
    zstd.decompress(packed.array(), packed.position(), packed.remaining(), plain, 0, plain.length);
    return PlainPages.read(index.fields().get(place), group.rows(), plain);
  }
}
