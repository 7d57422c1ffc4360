package io.isochron.core.schema;

import io.isochron.core.schema.DataType.Kind;
import java.util.List;

/** The changes of type that leave every value lying as it does. */
public final class Widening {
  private static final List<Kind> INTEGERS = List.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT);

  private Widening() {}

  /** Whether the bytes of each value of one type are those of the same value in the other. */
  public static boolean keepsValues(DataType from, DataType to) {
    boolean fits =
        to.precision() == 0 || from.precision() > 0 && from.precision() <= to.precision();
    boolean sameKind = from.kind() == to.kind();
    return from.equals(to)
        || switch (from.kind()) {
          case SMALLINT, INTEGER -> INTEGERS.indexOf(from.kind()) < INTEGERS.indexOf(to.kind());
          case DECIMAL ->
              sameKind
                  && fits
                  && to.precision() > 0
                  && from.scale() == to.scale()
                  && from.holdsBytes() == to.holdsBytes();
          case DOUBLE -> sameKind && fits;
          case VARCHAR, TEXT -> isVarying(to) && fits;
          case CHAR ->
              from.precision() > 0 && fits && (isVarying(to) || sameKind && to.precision() > 0);
          case TIME, TIMESTAMP, TIMESTAMPTZ -> sameKind && from.secondDigits() <= to.secondDigits();
          case ENUM -> from.isSameEnum(to) && to.labels().size() >= from.labels().size();
          case ARRAY -> sameKind && keepsValues(from.element(), to.element());
          default -> false;
        };
  }

  /** Whether a value of this type may be printed otherwise under a wider one. */
  public static boolean mayChangeText(DataType type) {
    return type.scalar().kind() == Kind.CHAR || type.scalar().kind() == Kind.DOUBLE;
  }

  private static boolean isVarying(DataType type) {
    return type.kind() == Kind.VARCHAR || type.kind() == Kind.TEXT;
  }
}
