package io.isochron.pgvalues;

import io.isochron.core.schema.DataType;
import java.time.ZoneId;
import java.util.UUID;

/** The text and binary format of every type, as PostgreSQL has them under DateStyle ISO, MDY. */
public final class ValueFormats {
  private ValueFormats() {}

  /** The text format. A TIMESTAMPTZ is printed in {@code zone}, and read in it if it names none. */
  public static ValueFormat text(DataType type, ZoneId zone) {
    return text(type, zone, false);
  }

  /**
   * If strict, it reads dates and times only in ISO's spelling, drops no part of them, refuses
   * rounded numbers and times that the clocks skipped or repeated, and takes bytes only in hex.
   */
  static ValueFormat text(DataType type, ZoneId zone, boolean strict) {
    return switch (type.kind()) {
      case BOOLEAN -> new BooleanText();
      case SMALLINT -> new IntegerText(type, Short.MAX_VALUE);
      case INTEGER -> new IntegerText(type, Integer.MAX_VALUE);
      case BIGINT -> new IntegerText(type, Long.MAX_VALUE);
      case DECIMAL -> new DecimalText(type, strict);
      case DOUBLE -> new DoubleText(type);
      case VARCHAR, TEXT -> new CharacterString(type, strict);
      case DATE -> new DateText(strict);
      case TIME -> RoundedTime.of(type, new TimeText(strict));
      case TIMESTAMP -> RoundedTime.of(type, new TimestampText(false, zone, strict));
      case TIMESTAMPTZ -> RoundedTime.of(type, new TimestampText(true, zone, strict));
      case CHAR -> PaddedString.of(type, strict);
      case JSON, JSONB -> new JsonFormat(type, false);
      case ENUM -> new EnumLabel(type);
      case UUID -> new UuidText();
      case BYTEA -> new ByteaText(strict);
      case INTERVAL -> new IntervalText();
      case ARRAY -> new ArrayText(type, text(type.element(), zone, strict));
    };
  }

  public static ValueFormat binary(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DOUBLE, DATE -> new NumberBinary(type);
      case TIME, TIMESTAMP, TIMESTAMPTZ -> RoundedTime.of(type, new NumberBinary(type));
      case CHAR -> PaddedString.of(type, false);
      case JSON, JSONB -> new JsonFormat(type, type.equals(DataType.JSONB));
      case ENUM -> new EnumLabel(type);
      case DECIMAL -> new DecimalBinary(type);
      case VARCHAR, TEXT -> new CharacterString(type, false);
      case UUID, BYTEA -> new OctetsBinary(type);
      case INTERVAL -> new IntervalBinary();
      case ARRAY -> new ArrayBinary(type, binary(type.element()));
    };
  }
}
