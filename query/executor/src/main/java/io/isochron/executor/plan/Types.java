package io.isochron.executor.plan;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** PostgreSQL's rules for which types convert to which. */
public final class Types {
  private static final List<Kind> NUMBERS =
      List.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.DECIMAL, Kind.DOUBLE);
  private static final List<Kind> INSTANTS = List.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

  private Types() {}

  public static boolean isText(Kind kind) {
    return kind == Kind.TEXT || kind == Kind.VARCHAR || kind == Kind.CHAR;
  }

  public static boolean isJson(Kind kind) {
    return kind == Kind.JSON || kind == Kind.JSONB;
  }

  /** Refuses to group or sort by JSON, whose text says little about its value. */
  public static void requireEquality(DataType type) {
    if (type.scalar().kind() == Kind.JSON) {
      throw SqlState.UNDEFINED_FUNCTION.error(
          "could not identify an equality operator for type " + type + "; cast it to jsonb");
    }
  }

  public static boolean isInteger(Kind kind) {
    return kind == Kind.SMALLINT || kind == Kind.INTEGER || kind == Kind.BIGINT;
  }

  /** Whether the kind is an integer or DECIMAL. */
  public static boolean isExact(Kind kind) {
    return isInteger(kind) || kind == Kind.DECIMAL;
  }

  /** The type of a kind with no limit on length or digits. An array is of text. */
  public static DataType unlimited(Kind kind) {
    return kind == Kind.ARRAY ? DataType.TEXT.array() : new DataType(kind, 0, 0);
  }

  /** The DECIMAL with so many digits before and after the point, or NUMERIC if none is so wide. */
  public static DataType decimal(int wholeDigits, int scale) {
    int precision = Math.max(1, wholeDigits + scale);
    return precision > DataType.MAX_DIGITS ? DataType.NUMERIC : DataType.decimal(precision, scale);
  }

  /** The most digits that a value of an exact type has before the point. */
  public static int wholeDigits(DataType type) {
    return switch (type.kind()) {
      case SMALLINT -> 5;
      case INTEGER -> 10;
      case BIGINT -> 19;
      default -> type.precision() == 0 ? Short.MAX_VALUE : type.precision() - type.scale();
    };
  }

  /** Whether values convert wherever the other kind is needed. */
  public static boolean convertsImplicitly(Kind from, Kind to) {
    return from == to
        || isText(from) && isText(to)
        || from == Kind.TIME && to == Kind.INTERVAL
        || Stream.of(NUMBERS, INSTANTS)
            .anyMatch(ladder -> ladder.contains(from) && ladder.indexOf(from) < ladder.indexOf(to));
  }

  /** Whether values convert when they are stored in a column. */
  public static boolean convertsOnAssignment(DataType source, DataType target) {
    Kind from = source.kind();
    Kind to = target.kind();
    if (from == to) {
      return source.isArray()
          ? convertsOnAssignment(source.element(), target.element())
          : !areOtherEnums(source, target);
    }
    return isText(to)
        || convertsImplicitly(from, to)
        || !isText(from) && convertsImplicitly(to, from)
        || source.hasSeconds() && to == Kind.TIME
        || isJson(from) && isJson(to);
  }

  /** Whether CAST converts values. */
  public static boolean convertsExplicitly(DataType source, DataType target) {
    if (source.isArray() && target.isArray()) {
      return convertsExplicitly(source.element(), target.element());
    }
    Kind from = source.kind();
    Kind to = target.kind();
    return convertsOnAssignment(source, target)
        || isText(from)
        || from == Kind.INTEGER && to == Kind.BOOLEAN
        || from == Kind.BOOLEAN && to == Kind.INTEGER
        || from == Kind.JSONB && (to == Kind.BOOLEAN || NUMBERS.contains(to));
  }

  private static boolean areOtherEnums(DataType one, DataType other) {
    return one.kind() == Kind.ENUM && !one.isSameEnum(other);
  }

  /**
   * The type that holds the values of both, for CASE or UNION, if there is one. Decimals of unlike
   * scales give NUMERIC, since each value keeps its own.
   */
  public static Optional<DataType> common(DataType one, DataType other) {
    // A BIGINT stands for an oid here, which PostgreSQL prefers where it comes first.
    if (one.isObjectId() && isInteger(other.kind())) {
      return Optional.of(one).filter(_ -> !other.isObjectId() || other.equals(one));
    } else if (other.isObjectId() && isInteger(one.kind())) {
      return Optional.of(one.kind() == Kind.BIGINT ? one : other);
    }
    if (one.equals(DataType.REAL) && isExact(other.kind())
        || other.equals(DataType.REAL) && isExact(one.kind())) {
      return Optional.of(DataType.REAL);
    }
    return comparable(one, other)
        .map(
            it ->
                it.kind() == Kind.DECIMAL && one.scale() != other.scale() ? DataType.NUMERIC : it);
  }

  /** The type in which values of the two are compared, if they can be. */
  public static Optional<DataType> comparable(DataType one, DataType other) {
    if (one.equals(other)) {
      return Optional.of(one);
    }
    if (one.kind() == Kind.ENUM && other.kind() == Kind.ENUM) {
      // An enum only ever gains labels, so at two deltas the longer list has them all.
      return Optional.of(one.labels().size() < other.labels().size() ? other : one)
          .filter(_ -> !areOtherEnums(one, other));
    }
    if (one.isArray() && other.isArray()) {
      return comparable(one.element(), other.element()).map(DataType::arrayOf);
    }
    if (isText(one.kind()) && isText(other.kind())) {
      return Optional.of(unlimited(one.kind()));
    }
    DataType wider = convertsImplicitly(one.kind(), other.kind()) ? other : one;
    if (!convertsImplicitly(other.kind(), wider.kind())) {
      return Optional.empty();
    }
    if (wider.kind() != Kind.DECIMAL) {
      return Optional.of(unlimited(wider.kind()));
    }
    int whole = Math.max(wholeDigits(one), wholeDigits(other));
    return Optional.of(decimal(whole, Math.max(one.scale(), other.scale())));
  }
}
