package io.isochron.loader.input;

import dev.hardwood.metadata.FileMetaData;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.error.SqlState;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/**
 * Parquet has no type for a duration, so pandas and Polars store a bare count, and its unit here.
 */
final class ArrowTypes {
  private ArrowTypes() {}

  /** Refuses to load such a count, which nothing says is in the unit of the table's column. */
  static void requireNoDuration(
      Source source,
      FileMetaData footer,
      List<WireConnection.@Nullable Field> columns,
      boolean asWritten) {
    List<Integer> loaded =
        IntStream.range(0, columns.size())
            .filter(i -> columns.get(i) != null && !(asWritten && takesCount(columns.get(i))))
            .boxed()
            .toList();
    String encoded = footer.keyValueMetadata().get("ARROW:schema");
    if (encoded == null || loaded.isEmpty()) {
      return;
    }
    ByteBuffer bytes =
        ByteBuffer.wrap(Base64.getDecoder().decode(encoded)).order(ByteOrder.LITTLE_ENDIAN);
    // The message follows its length, and since Arrow 0.15 a marker before that.
    bytes.position(bytes.getInt(0) == -1 ? 2 * Integer.BYTES : Integer.BYTES);
    Schema schema = (Schema) Message.getRootAsMessage(bytes).header(new Schema());
    for (int index : loaded) {
      Field field = index < schema.fieldsLength() ? schema.fields(index) : null;
      if (field != null && field.typeType() == Type.Duration) {
        String unit = TimeUnit.name(((Duration) field.type(new Duration())).unit());
        throw SqlState.TYPE_MISMATCH.error(
            source.at(
                "schema",
                field.name(),
                (takesCount(columns.get(index))
                        ? "a duration is no number; convert it to the column's unit, or give --as-written to load it in %ss"
                        : "a duration is stored as a bare count of %ss; write it as text with its unit")
                    .formatted(unit.toLowerCase(Locale.ROOT))));
      }
    }
  }

  private static boolean takesCount(WireConnection.@Nullable Field column) {
    return column != null && (TableColumns.isNumber(column) || TableColumns.isText(column));
  }
}
