package io.isochron.pgvalues;

import static java.util.Objects.requireNonNull;

import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How PostgreSQL's protocol and catalogs identify each type. */
public final class PgTypes {
  /** A type modifier counts the four-byte length that PostgreSQL stores before a value. */
  private static final int TYPMOD_BASE = 4;

  private static final int NO_TYPMOD = -1;
  private static final int VARIABLE_SIZE = -1;

  /** Each enum takes two OIDs from here on: its own and its array's. */
  public static final int FIRST_ENUM_OID = 2_000_000_000;

  private record Entry(int oid, String name, int size, int arrayOid) {}

  /** Every type, with no limit on length or digits, and each followed by its array. */
  public static final List<DataType> ALL =
      Stream.concat(
              Arrays.stream(Kind.values())
                  .filter(kind -> kind != Kind.ARRAY && kind != Kind.ENUM)
                  .map(kind -> new DataType(kind, 0, 0)),
              Stream.of(DataType.REAL))
          .flatMap(type -> Stream.of(type, DataType.arrayOf(type)))
          .toList();

  private static final Map<Integer, DataType> TYPES =
      ALL.stream().collect(Collectors.toMap(PgTypes::oid, type -> type));

  private PgTypes() {}

  private static Entry entry(DataType type) {
    return switch (type.kind()) {
      case ARRAY ->
          new Entry(entry(type.element()).arrayOid(), "_" + name(type.element()), VARIABLE_SIZE, 0);
      case BOOLEAN -> new Entry(16, "bool", 1, 1000);
      case SMALLINT -> new Entry(21, "int2", 2, 1005);
      case INTEGER -> new Entry(23, "int4", 4, 1007);
      case BIGINT -> new Entry(20, "int8", 8, 1016);
      case DECIMAL -> new Entry(1700, "numeric", VARIABLE_SIZE, 1231);
      case DOUBLE ->
          type.equals(DataType.REAL)
              ? new Entry(700, "float4", 4, 1021)
              : new Entry(701, "float8", 8, 1022);
      case VARCHAR -> new Entry(1043, "varchar", VARIABLE_SIZE, 1015);
      case TEXT ->
          type.equals(DataType.INT2VECTOR)
              ? new Entry(22, "int2vector", VARIABLE_SIZE, 1009)
              : new Entry(25, "text", VARIABLE_SIZE, 1009);
      case DATE -> new Entry(1082, "date", 4, 1182);
      case TIMESTAMP -> new Entry(1114, "timestamp", 8, 1115);
      case TIMESTAMPTZ -> new Entry(1184, "timestamptz", 8, 1185);
      case UUID -> new Entry(2950, "uuid", 16, 2951);
      case BYTEA -> new Entry(17, "bytea", VARIABLE_SIZE, 1001);
      case INTERVAL -> new Entry(1186, "interval", 16, 1187);
      case CHAR -> new Entry(1042, "bpchar", VARIABLE_SIZE, 1014);
      case TIME -> new Entry(1083, "time", 8, 1183);
      case JSON -> new Entry(114, "json", VARIABLE_SIZE, 199);
      case JSONB -> new Entry(3802, "jsonb", VARIABLE_SIZE, 3807);
      case ENUM -> {
        int oid = FIRST_ENUM_OID + 2 * requireNonNull(type.enumeration()).id();
        yield new Entry(oid, type.toString(), 4, oid + 1);
      }
    };
  }

  public static int oid(DataType type) {
    return entry(type).oid();
  }

  /** The name in {@code pg_type}, such as {@code int8}. */
  public static String name(DataType type) {
    return entry(type).name();
  }

  /** The bytes of a binary value, or -1 where that varies. */
  public static int size(DataType type) {
    return entry(type).size();
  }

  /** The type modifier, or -1 if the type has no declared length or precision. */
  public static int typmod(DataType type) {
    if (type.equals(type.unlimited())) {
      return NO_TYPMOD;
    } else if (type.isArray()) {
      return typmod(type.element());
    } else if (type.hasSeconds()) {
      return type.secondDigits();
    }
    return TYPMOD_BASE
        + (type.kind() == Kind.DECIMAL ? type.precision() << 16 | type.scale() : type.precision());
  }

  /** The type with this OID, of no declared length or precision, or null if we have none. */
  public static @Nullable DataType fromOid(int oid) {
    return fromOid(oid, NO_TYPMOD);
  }

  /** The inverse of {@link #oid} and {@link #typmod}; null if we have no such type. */
  public static @Nullable DataType fromOid(int oid, int typmod) {
    DataType type = TYPES.get(oid);
    return type == null
        ? null
        : type.isArray() ? modified(type.element(), typmod).array() : modified(type, typmod);
  }

  private static DataType modified(DataType type, int typmod) {
    int modifier = typmod < TYPMOD_BASE ? 0 : typmod - TYPMOD_BASE;
    return switch (type.kind()) {
      case DECIMAL -> DataType.decimal(modifier >>> 16, modifier & 0xFFFF);
      case VARCHAR -> DataType.varchar(modifier);
      case CHAR -> DataType.character(modifier);
      case TIME, TIMESTAMP, TIMESTAMPTZ -> typmod < 0 ? type : type.withSecondDigits(typmod);
      default -> type;
    };
  }
}
