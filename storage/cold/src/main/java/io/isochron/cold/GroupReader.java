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
    Pages pages = new Pages(group, places, aheadBytes);
    List<Vector> keyColumns = new ArrayList<>();
    for (int place : places) {
      Vector values = PlainPages.read(index.fields().get(place), group.rows(), pages.plain(place));
      if (isInKey(place)) {
        keyColumns.add(values);
      } else if (!values.isAllNull()) {
        columns.put(index.fields().get(place).id(), values);
      }
    }
    if (withKey) {
      columns.put(ColumnIds.KEY, keyCodec.encode(keyColumns.toArray(Vector[]::new)));
    }
    return batchOf(group.rows(), columns);
  }

  /** The columns outside the key of one row of a group. One that is NULL is left out. */
  Batch readValues(FileIndex.Group group, int row) {
    int[] places = IntStream.range(index.firstValuePlace(), index.fields().size()).toArray();
    Pages pages = new Pages(group, places, 0);
    SortedMap<Integer, Vector> columns = new TreeMap<>();
    for (int place : places) {
      Field field = index.fields().get(place);
      Vector value = PlainPages.readRow(field, group.rows(), pages.plain(place), row);
      if (!value.isAllNull()) {
        columns.put(field.id(), value);
      }
    }
    return batchOf(1, columns);
  }

  private static Batch batchOf(int rows, SortedMap<Integer, Vector> columns) {
    return new Batch(
        rows,
        columns.keySet().stream().mapToInt(id -> id).toArray(),
        columns.values().toArray(Vector[]::new));
  }

  private boolean isInKey(int place) {
    return place >= Field.FIRST_KEY_PLACE && place < index.firstValuePlace();
  }

  /** Decompresses some pages of a group, one after another, into the same buffer. */
  private final class Pages {
    /** Its tables take more than a small group does, so an open reader keeps none. */
    private final ZstdDecompressor zstd = ZstdDecompressor.create();

    private final FileIndex.Group group;
    private final byte[] buffer;
    private final int aheadTo;

    Pages(FileIndex.Group group, int[] places, int aheadBytes) {
      this.group = group;
      buffer = new byte[IntStream.of(places).map(at -> group.plainBytes()[at]).max().orElse(0)];
      aheadTo =
          places.length == 0 ? 0 : group.pages().get(places[places.length - 1]).end() + aheadBytes;
    }

    /** A page's body, which is valid until the next call. */
    ByteSource plain(int place) {
      ByteSource packed = extents.read(group.pages().get(place), aheadTo);
      int length = group.plainBytes()[place];
      zstd.decompress(packed.array(), packed.position(), packed.remaining(), buffer, 0, length);
      return new ByteSource(buffer, 0, length);
    }
  }
}
