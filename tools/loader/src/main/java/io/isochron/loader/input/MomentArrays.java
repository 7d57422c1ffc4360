package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Elements;
import io.isochron.pgvalues.PortableText;
import java.util.function.BiFunction;

/** Arrays of dates, times and intervals, each of whose elements is read as a cell would be. */
final class MomentArrays {
  private static final DataType TEXTS = DataType.TEXT.array();

  private MomentArrays() {}

  /** With each element respelt. Any other array, and a malformed one, is left to COPY. */
  static String map(Field column, String array, BiFunction<String, Field, String> respell) {
    Field element = new Field(column.name(), column.type().element());
    if (!TableColumns.isMoment(element)
        && element.type().kind() != DataType.Kind.TIME
        && element.type().kind() != DataType.Kind.INTERVAL) {
      return array;
    }
    BytesVector parsed = new BytesVector(1);
    try {
      PortableText.parse(TEXTS, BytesVector.of(array.getBytes(UTF_8)), parsed);
    } catch (IsochronException malformed) {
      return array;
    }
    BytesVector written = (BytesVector) Elements.unpack(TEXTS, parsed, 0);
    BytesVector respelt = new BytesVector(written.size());
    for (int i = 0; i < written.size(); i++) {
      if (written.isNull(i)) {
        respelt.appendNull();
      } else {
        respelt.append(
            respell.apply(Cells.strip(new String(written.get(i), UTF_8)), element).getBytes(UTF_8));
      }
    }
    return new String(
        PortableText.print(TEXTS, BytesVector.of(Elements.pack(respelt))).get(0), UTF_8);
  }
}
