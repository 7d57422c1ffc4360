package io.isochron.cold;

import io.isochron.catalog.state.ColdFile;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.KeyCodec;
import java.util.List;

/**
 * What a reader needs of a cold file. It lies between the last page and Parquet's own footer, where
 * other readers do not look.
 *
 * @param keyFields how many fields make the key
 */
record FileIndex(
    List<Field> fields, int keyFields, List<Group> groups, List<DeltaIndex.Page> deltas) {
  private static final String KIND = "ISOCCOLD";
  private static final int VERSION = 1;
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
      int[] plainBytes) {}

  byte[] encode() {
    ByteSink out = new ByteSink();
    out.writeString(KIND);
    out.writeInt(VERSION);
    CODEC.write(this, out);
    return out.toArray();
  }

  static FileIndex decode(ByteSource in) {
    if (!in.readString().equals(KIND)) {
      throw SqlState.DAMAGED.error("it has no index");
    }
    int version = in.readInt();
    if (version != VERSION) {
      throw SqlState.NOT_SUPPORTED.error(
          "a cold file has format version %d, and this release reads version %d; run the release that wrote it"
              .formatted(version, VERSION));
    }
    return CODEC.read(in);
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
