package io.isochron.testkit.engine;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.KeyCodec;
import java.util.List;
import java.util.SplittableRandom;

/** Kinds of primary key, chosen to upset any assumption about keys. */
enum KeyShape {
  /** Rising numbers, some of them negative. */
  SERIAL,
  /** A random UUID, shared by a few rows, and a small number. */
  UUID_AND_INTEGER,
  /** Texts of many lengths that differ only far from their start. */
  LONG_TEXT,
  /** Short strings of the lowest and highest bytes. */
  EXTREME_BYTES;

  private static final String EXTREMES = "\0\1\u00ff";

  List<DataType> types() {
    return switch (this) {
      case SERIAL -> List.of(DataType.BIGINT);
      case UUID_AND_INTEGER -> List.of(DataType.UUID, DataType.INTEGER);
      case LONG_TEXT -> List.of(DataType.TEXT);
      case EXTREME_BYTES -> List.of(DataType.BYTEA);
    };
  }

  /** The nth key of this shape, encoded. No two are equal. */
  String key(int nth) {
    Vector[] columns =
        switch (this) {
          case SERIAL -> new Vector[] {LongVector.filled(3L * nth - 50, 1)};
          case UUID_AND_INTEGER -> {
            byte[] uuid = new byte[16];
            new SplittableRandom(nth / 3).nextBytes(uuid);
            yield new Vector[] {BytesVector.of(uuid), LongVector.filled(nth % 3 - 1, 1)};
          }
          case LONG_TEXT -> text("kestrel/".repeat(nth % 97 == 0 ? 500 : 2 + nth % 5) + nth);
          case EXTREME_BYTES -> {
            StringBuilder digits = new StringBuilder();
            for (int rest = nth; rest > 0; rest = (rest - 1) / 3) {
              digits.append(EXTREMES.charAt((rest - 1) % 3));
            }
            yield text(digits.toString());
          }
        };
    return Version.text(new KeyCodec(types()).encode(columns).get(0));
  }

  private static Vector[] text(String value) {
    return new Vector[] {BytesVector.of(Version.bytes(value))};
  }
}
