package io.isochron.core.schema;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import java.util.Locale;
import java.util.UUID;

/**
 * A SQL type, and with it how its values lie in a vector.
 *
 * @param precision a DECIMAL's digits or a VARCHAR's length; 0 is unlimited
 * @param scale a DECIMAL's digits after the point; an ARRAY's kind of element, by its place
 */
public record DataType(Kind kind, int precision, int scale) {
  /** The families of types, each with its physical form. */
  public enum Kind {
    /** A long, 0 or 1. */
    BOOLEAN,
    SMALLINT,
    INTEGER,
    BIGINT,
    /** The unscaled value: a long up to 18 digits, and beyond that as {@link Decimals} says. */
    DECIMAL,
    /** A long with the IEEE 754 bits. Every NaN is {@link Double#NaN}; -0.0 is kept. */
    DOUBLE,
    /** Valid UTF-8, with no zero byte. */
    VARCHAR,
    /** As VARCHAR. */
    TEXT,
    /** A long: days since 1970-01-01. */
    DATE,
    /** A long: microseconds since 1970-01-01 00:00. */
    TIMESTAMP,
    /** A long: microseconds since 1970-01-01 00:00 UTC. */
    TIMESTAMPTZ,
    /** Sixteen bytes, most significant first. */
    UUID,
    BYTEA,
    /** In expressions only. Sixteen bytes: little-endian microseconds (8), days (4), months (4). */
    INTERVAL,
    /** In expressions only. Bytes, as {@link Elements} says. */
    ARRAY
  }

  public static final int MAX_LONG_DIGITS = 18;
  public static final int MAX_DIGITS = 38;

  public static final DataType BOOLEAN = of(Kind.BOOLEAN);
  public static final DataType SMALLINT = of(Kind.SMALLINT);
  public static final DataType INTEGER = of(Kind.INTEGER);
  public static final DataType BIGINT = of(Kind.BIGINT);
  public static final DataType DOUBLE = of(Kind.DOUBLE);
  public static final DataType TEXT = of(Kind.TEXT);
  public static final DataType DATE = of(Kind.DATE);
  public static final DataType TIMESTAMP = of(Kind.TIMESTAMP);
  public static final DataType TIMESTAMPTZ = of(Kind.TIMESTAMPTZ);
  public static final DataType UUID = of(Kind.UUID);
  public static final DataType BYTEA = of(Kind.BYTEA);
  public static final DataType INTERVAL = of(Kind.INTERVAL);

  /** In expressions only: a decimal of any size, whose every value has its own scale. */
  public static final DataType NUMERIC = of(Kind.DECIMAL);

  /** Of parameters, and what is computed from them alone: a double that a float holds exactly. */
  public static final DataType REAL = new DataType(Kind.DOUBLE, 24, 0);

  /** Of parameters: text that was padded with blanks, as {@code char(n)} is, and has lost them. */
  public static final DataType UNPADDED = new DataType(Kind.TEXT, 0, 1);

  /**
   * Of the catalogs: text that lists small numbers between blanks, and takes a subscript from 0.
   */
  public static final DataType INT2VECTOR = new DataType(Kind.TEXT, 0, 2);

  private static DataType of(Kind kind) {
    return new DataType(kind, 0, 0);
  }

  public static DataType decimal(int precision, int scale) {
    return new DataType(Kind.DECIMAL, precision, scale);
  }

  public static DataType varchar(int length) {
    return new DataType(Kind.VARCHAR, length, 0);
  }

  /** The array of a type, less any limit on its length or digits. */
  @SuppressWarnings("EnumOrdinal") // No array type is ever stored.
  public static DataType arrayOf(DataType element) {
    if (element.isArray()) {
      throw SqlState.NOT_SUPPORTED.error("an array of arrays is not supported");
    }
    return new DataType(Kind.ARRAY, 0, element.kind.ordinal());
  }

  public boolean isArray() {
    return kind == Kind.ARRAY;
  }

  /** The type of an ARRAY's elements. */
  @SuppressWarnings("EnumOrdinal")
  public DataType element() {
    return of(Kind.values()[scale]);
  }

  /** This type with no limit on length or digits. */
  public DataType unlimited() {
    return kind == Kind.DECIMAL || kind == Kind.VARCHAR ? of(kind) : this;
  }

  /** Whether values lie in a {@code BytesVector}; otherwise they lie in a {@code LongVector}. */
  public boolean holdsBytes() {
    return switch (kind) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DOUBLE, DATE, TIMESTAMP, TIMESTAMPTZ -> false;
      case VARCHAR, TEXT, UUID, BYTEA, INTERVAL, ARRAY -> true;
      case DECIMAL -> precision == 0 || precision > MAX_LONG_DIGITS;
    };
  }

  public Vector newVector(int capacity) {
    return holdsBytes() ? new BytesVector(capacity) : new LongVector(capacity);
  }

  /** The name that PostgreSQL gives this type in messages. */
  @Override
  public String toString() {
    return switch (kind) {
      case DECIMAL -> precision == 0 ? "numeric" : "numeric(" + precision + "," + scale + ")";
      case VARCHAR -> "character varying" + (precision == 0 ? "" : "(" + precision + ")");
      case DOUBLE -> equals(REAL) ? "real" : "double precision";
      case TIMESTAMP -> "timestamp without time zone";
      case TIMESTAMPTZ -> "timestamp with time zone";
      case ARRAY -> element() + "[]";
      default -> kind.name().toLowerCase(Locale.ROOT);
    };
  }
}
