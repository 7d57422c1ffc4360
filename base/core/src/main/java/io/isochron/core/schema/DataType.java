package io.isochron.core.schema;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Since;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type, and with it how its values lie in a vector.
 *
 * @param precision a DECIMAL's digits, a VARCHAR's or CHAR's length, or one more than the digits
 *     that a time keeps of a second; 0 is unlimited
 * @param scale a DECIMAL's digits after the point
 * @param arrayElement an ARRAY's type of element
 * @param enumeration an ENUM's name and labels
 */
public record DataType(
    Kind kind,
    int precision,
    int scale,
    @Since(3) @Nullable DataType arrayElement,
    @Since(3) @Nullable EnumType enumeration) {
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
    /** Sixteen bytes: little-endian microseconds (8), days (4), months (4). */
    INTERVAL,
    /** Bytes, as {@link Elements} says. */
    ARRAY,
    /**
     * As VARCHAR. With a length, a value lies without the blanks at its end, so that it compares as
     * bytes, and is padded when it is shown. With none, each value keeps its own blanks.
     */
    CHAR,
    /** A long: microseconds since midnight, up to and including a whole day. */
    TIME,
    /** Valid JSON in UTF-8, as it was written. */
    JSON,
    /** JSON in the one spelling in which PostgreSQL prints a {@code jsonb}. */
    JSONB,
    /** The label, in UTF-8. */
    ENUM
  }

  public static final int MAX_LONG_DIGITS = 18;
  public static final int MAX_DIGITS = 38;
  public static final int MAX_SECOND_DIGITS = 6;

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
  public static final DataType TIME = of(Kind.TIME);
  public static final DataType JSON = of(Kind.JSON);
  public static final DataType JSONB = of(Kind.JSONB);

  /** A decimal of any size, whose every value has its own scale. */
  public static final DataType NUMERIC = of(Kind.DECIMAL);

  /** A double that a float holds exactly. */
  public static final DataType REAL = new DataType(Kind.DOUBLE, 24, 0);

  /** CHAR with no length. */
  public static final DataType BPCHAR = of(Kind.CHAR);

  /**
   * Of the catalogs: text that lists small numbers between blanks, and takes a subscript from 0.
   */
  public static final DataType INT2VECTOR = new DataType(Kind.TEXT, 0, 2);

  /** A BIGINT of the scale 1 is of the first of these types, and so on. None is ever stored. */
  private static final List<String> OBJECT_IDS =
      List.of("regclass", "regtype", "regnamespace", "regrole");

  /** The views of formats 1 and 2 give an array's kind of element as its scale, by its place. */
  @SuppressWarnings("EnumOrdinal")
  public DataType {
    if (kind == Kind.ARRAY && arrayElement == null) {
      arrayElement = of(Kind.values()[scale]);
      scale = 0;
    }
  }

  public DataType(Kind kind, int precision, int scale) {
    this(kind, precision, scale, null, null);
  }

  public static DataType of(EnumType enumeration) {
    return new DataType(Kind.ENUM, 0, 0, null, enumeration);
  }

  private static DataType of(Kind kind) {
    return new DataType(kind, 0, 0);
  }

  public static DataType decimal(int precision, int scale) {
    return new DataType(Kind.DECIMAL, precision, scale);
  }

  /** The type {@code regclass} or its like: an oid that is shown as a name. */
  public static DataType objectId(String name) {
    return new DataType(Kind.BIGINT, 0, OBJECT_IDS.indexOf(name) + 1);
  }

  public boolean isObjectId() {
    return kind == Kind.BIGINT && scale > 0;
  }

  public static DataType varchar(int length) {
    return new DataType(Kind.VARCHAR, length, 0);
  }

  public static DataType character(int length) {
    return new DataType(Kind.CHAR, length, 0);
  }

  /** This type of time, with so many digits after a second's point. */
  public DataType withSecondDigits(int digits) {
    return new DataType(kind, digits + 1, 0);
  }

  /** Whether it is TIME or a timestamp. */
  public boolean hasSeconds() {
    return kind == Kind.TIME || kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ;
  }

  /** How many digits after a second's point a type of time keeps. */
  public int secondDigits() {
    return precision == 0 ? MAX_SECOND_DIGITS : precision - 1;
  }

  /** The array of a type, less any limit on its length or digits. */
  public static DataType arrayOf(DataType element) {
    return element.unlimited().array();
  }

  /** The array of just this type. */
  public DataType array() {
    if (isArray()) {
      throw SqlState.NOT_SUPPORTED.error("an array of arrays is not supported");
    }
    return new DataType(Kind.ARRAY, 0, 0, this, null);
  }

  public boolean isArray() {
    return kind == Kind.ARRAY;
  }

  /** The type of an ARRAY's elements. */
  public DataType element() {
    return requireNonNull(arrayElement);
  }

  /** The type of an ARRAY's elements, or else this one. */
  public DataType scalar() {
    return arrayElement == null ? this : arrayElement;
  }

  /** Whether both are one enum, which may have got another name or more labels between them. */
  public boolean isSameEnum(DataType other) {
    return enumeration != null
        && other.enumeration != null
        && enumeration.id() == other.enumeration.id();
  }

  /** An ENUM's labels, in their order. */
  public List<String> labels() {
    return requireNonNull(enumeration).labels();
  }

  /** This type with no limit on length or digits. */
  public DataType unlimited() {
    return switch (kind) {
      case DECIMAL, VARCHAR, CHAR, TIME, TIMESTAMP, TIMESTAMPTZ -> precision == 0 ? this : of(kind);
      case ARRAY -> arrayOf(element());
      default -> this;
    };
  }

  /** What a file or another database, which knows no enum of ours, calls these values. */
  public DataType withEnumAsText() {
    return scalar().kind != Kind.ENUM ? this : isArray() ? TEXT.array() : TEXT;
  }

  /** Whether values lie in a {@code BytesVector}; otherwise they lie in a {@code LongVector}. */
  public boolean holdsBytes() {
    return switch (kind) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DOUBLE, DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> false;
      case VARCHAR, TEXT, UUID, BYTEA, INTERVAL, ARRAY, CHAR, JSON, JSONB, ENUM -> true;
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
      case CHAR -> precision == 0 ? "bpchar" : "character(" + precision + ")";
      case TIME, TIMESTAMP, TIMESTAMPTZ ->
          (kind == Kind.TIME ? "time" : "timestamp")
              + (precision == 0 ? "" : "(" + secondDigits() + ")")
              + (kind == Kind.TIMESTAMPTZ ? " with time zone" : " without time zone");
      case ENUM -> requireNonNull(enumeration).name();
      case ARRAY -> element() + "[]";
      case BIGINT -> isObjectId() ? OBJECT_IDS.get(scale - 1) : "bigint";
      default -> kind.name().toLowerCase(Locale.ROOT);
    };
  }
}
