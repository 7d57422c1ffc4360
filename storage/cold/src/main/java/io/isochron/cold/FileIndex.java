package io.isochron.cold;

import io.isochron.catalog.state.ColdFile;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.KeyCodec;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a reader needs of a cold file. It lies between the last page and Parquet's own footer, where
 * other readers do not look.
 *
 * @param keyFields how many fields make the key
 */
record FileIndex(
    List<Field> fields, int keyFields, List<Group> groups, List<DeltaIndex.Page> deltas) {
  private static final String KIND = "ISOCCOLD";

  private static final long OBJECT_BYTES = 40;
  private static final Codec<FileIndex> CODEC = Codec.of(FileIndex.class);

  /**
   * A row group, which has one page for each field.
   *
   * @param pages their compressed bodies
   * @param plainBytes the size of each before compression
   */
  record Group(
      int rows,
      byte[] firstKey,
      byte[] lastKey,
      long firstFrom,
      long lastTo,
      List<ColdFile.Extent> pages,
      int[] plainBytes) {

    private Group narrowedTo(int[] places) {
      return new Group(
          rows,
          firstKey,
          lastKey,
          firstFrom,
          lastTo,
          IntStream.of(places).mapToObj(pages::get).toList(),
          IntStream.of(places).map(place -> plainBytes[place]).toArray());
    }
  }

  /** The bytes with which every index begins. */
  static byte[] beginning() {
    ByteSink out = new ByteSink();
    out.writeString(KIND);
    return out.toArray();
  }

  byte[] encode() {
    ByteSink out = new ByteSink().inFormat(Format.written());
    out.writeString(KIND);
    out.writeInt(out.format());
    CODEC.write(this, out);
    return out.toArray();
  }

  static FileIndex decode(ByteSource in) {
    if (!in.readString().equals(KIND)) {
      throw SqlState.DAMAGED.error("it has no index");
    }
    return CODEC.read(in.inFormat(Format.requireKnown(in.readInt(), "a cold file")));
  }

  /** About what it takes once decoded. */
  long heapBytes() {
    long bytes = OBJECT_BYTES * (4 + deltas.size() * 2L);
    for (Field field : fields) {
      bytes += 4 * OBJECT_BYTES + field.name().length();
    }
    for (Group group : groups) {
      bytes += OBJECT_BYTES * (6L + fields.size()) + group.firstKey.length + group.lastKey.length;
    }
    return bytes;
  }

  /** An index of only some groups, with the deltas, the key and those of some columns it has. */
  FileIndex narrowedTo(List<Group> wanted, int[] ids) {
    int[] places =
        IntStream.range(0, fields.size())
            .filter(
                at -> at < firstValuePlace() || Arrays.binarySearch(ids, fields.get(at).id()) >= 0)
            .toArray();
    if (places.length == fields.size()) {
      return new FileIndex(fields, keyFields, wanted, List.of());
    }
    List<Group> narrow = wanted.stream().map(group -> group.narrowedTo(places)).toList();
    return new FileIndex(
        IntStream.of(places).mapToObj(fields::get).toList(), keyFields, narrow, List.of());
  }

  KeyCodec keyCodec() {
    return new KeyCodec(
        fields.stream().skip(Field.FIRST_KEY_PLACE).limit(keyFields).map(Field::type).toList());
  }

  /** The places of the two deltas and of the key's fields end here. */
  int firstValuePlace() {
    return Field.FIRST_KEY_PLACE + keyFields;
  }
}
