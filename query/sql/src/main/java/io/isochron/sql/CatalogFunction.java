package io.isochron.sql;

import static io.isochron.core.schema.DataType.BIGINT;
import static io.isochron.core.schema.DataType.BOOLEAN;
import static io.isochron.core.schema.DataType.INTEGER;
import static io.isochron.core.schema.DataType.TEXT;

import io.isochron.core.schema.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * The functions that go with {@code pg_catalog}, which a plan leaves to the gateway as {@link
 * Expr.SessionCall}s. An oid is a BIGINT. Each gives NULL if its first argument is NULL.
 */
@SuppressWarnings("ImmutableEnumChecker") // Types and the lists of them are immutable.
public enum CatalogFunction {
  /** The casts from a name to an oid, which fail for an unknown name. */
  REGCLASSIN(BIGINT, 1, TEXT),
  REGTYPEIN(BIGINT, 1, TEXT),
  REGNAMESPACEIN(BIGINT, 1, TEXT),
  REGROLEIN(BIGINT, 1, TEXT),
  /** Functions have no oids, so this one only checks a name and gives its usual spelling. */
  REGPROCIN(TEXT, 1, TEXT),
  /** These two know only of "-", which stands for no function. */
  REGPROCEDUREIN(TEXT, 1, TEXT),
  SYS_FUNCTION_OID(BIGINT, 1, TEXT),
  /** And from an oid to a name. */
  REGCLASSOUT(TEXT, 1, BIGINT),
  REGTYPEOUT(TEXT, 1, BIGINT),
  REGNAMESPACEOUT(TEXT, 1, BIGINT),
  REGROLEOUT(TEXT, 1, BIGINT),
  /** The same from the text of an array to that of another, by the function that is named. */
  SYS_NAMES(TEXT, 2, TEXT, TEXT),
  /** From an array of names to the text of an array of oids, in the same way. */
  SYS_OIDS(TEXT, 2, DataType.arrayOf(TEXT), TEXT),

  TO_REGCLASS(DataType.objectId("regclass"), 1, TEXT),
  TO_REGTYPE(DataType.objectId("regtype"), 1, TEXT),
  TO_REGNAMESPACE(DataType.objectId("regnamespace"), 1, TEXT),
  TO_REGROLE(DataType.objectId("regrole"), 1, TEXT),
  QUOTE_IDENT(TEXT, 1, TEXT),
  FORMAT_TYPE(TEXT, 2, BIGINT, INTEGER),
  PG_TABLE_IS_VISIBLE(BOOLEAN, 1, BIGINT),
  PG_TYPE_IS_VISIBLE(BOOLEAN, 1, BIGINT),
  PG_GET_USERBYID(TEXT, 1, BIGINT),
  PG_GET_EXPR(TEXT, 2, TEXT, BIGINT, BOOLEAN),
  PG_GET_INDEXDEF(TEXT, 1, BIGINT, INTEGER, BOOLEAN),
  PG_GET_CONSTRAINTDEF(TEXT, 1, BIGINT, BOOLEAN),
  PG_GET_VIEWDEF(TEXT, 1, BIGINT, BOOLEAN),
  PG_ENCODING_TO_CHAR(TEXT, 1, INTEGER),
  PG_RELATION_IS_PUBLISHABLE(BOOLEAN, 1, BIGINT),
  PG_GET_SERIAL_SEQUENCE(TEXT, 2, TEXT, TEXT),
  OBJ_DESCRIPTION(TEXT, 1, BIGINT, TEXT),
  COL_DESCRIPTION(TEXT, 2, BIGINT, INTEGER),
  ACLDEFAULT(DataType.arrayOf(TEXT), 2, TEXT, BIGINT),

  /** These take a user first, or else mean the current one. */
  HAS_TABLE_PRIVILEGE(BOOLEAN, 2, TEXT, TEXT, TEXT),
  HAS_SEQUENCE_PRIVILEGE(BOOLEAN, 2, TEXT, TEXT, TEXT),
  HAS_ANY_COLUMN_PRIVILEGE(BOOLEAN, 2, TEXT, TEXT, TEXT),
  HAS_COLUMN_PRIVILEGE(BOOLEAN, 3, TEXT, TEXT, TEXT, TEXT),
  HAS_SCHEMA_PRIVILEGE(BOOLEAN, 2, TEXT, TEXT, TEXT),
  HAS_DATABASE_PRIVILEGE(BOOLEAN, 2, TEXT, TEXT, TEXT),
  PG_HAS_ROLE(BOOLEAN, 2, TEXT, TEXT, TEXT),
  /** These ask about things that Isochron does not have or does not count, and give NULL. */
  PG_GET_RULEDEF(TEXT, 1, BIGINT, BOOLEAN),
  PG_GET_STATISTICSOBJDEF_COLUMNS(TEXT, 1, BIGINT),
  PG_PARTITION_ANCESTORS(BIGINT, 1, BIGINT),
  PG_GET_TRIGGERDEF(TEXT, 1, BIGINT, BOOLEAN),
  PG_GET_PARTKEYDEF(TEXT, 1, BIGINT),
  OIDVECTORTYPES(TEXT, 1, DataType.arrayOf(BIGINT)),
  PG_GET_FUNCTIONDEF(TEXT, 1, BIGINT),
  PG_GET_FUNCTION_RESULT(TEXT, 1, BIGINT),
  PG_GET_FUNCTION_ARGUMENTS(TEXT, 1, BIGINT),
  PG_GET_FUNCTION_IDENTITY_ARGUMENTS(TEXT, 1, BIGINT),
  PG_FUNCTION_IS_VISIBLE(BOOLEAN, 1, BIGINT),
  PG_COLLATION_IS_VISIBLE(BOOLEAN, 1, BIGINT),
  SHOBJ_DESCRIPTION(TEXT, 2, BIGINT, TEXT),
  PG_DATABASE_SIZE(BIGINT, 1, TEXT),
  PG_RELATION_SIZE(BIGINT, 1, BIGINT),
  PG_TOTAL_RELATION_SIZE(BIGINT, 1, BIGINT),
  PG_INDEXES_SIZE(BIGINT, 1, BIGINT),
  PG_TABLE_SIZE(BIGINT, 1, BIGINT),
  PG_SIZE_PRETTY(TEXT, 1, BIGINT);

  private final DataType type;
  private final int required;
  private final List<DataType> arguments;

  CatalogFunction(DataType type, int required, DataType... arguments) {
    this.type = type;
    this.required = required;
    this.arguments = List.of(arguments);
  }

  public static Optional<CatalogFunction> named(String name) {
    return Arrays.stream(values()).filter(it -> it.sqlName().equals(name)).findFirst();
  }

  public String sqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public DataType type() {
    return type;
  }

  /** The types that it takes when it is given so many arguments, as far as it can take so many. */
  public List<DataType> arguments(int count) {
    return arguments.subList(0, Math.clamp(count, required, arguments.size()));
  }

  /** Whether each argument may be a name or an oid, and arrives as text. */
  public boolean asksForPrivilege() {
    return this == PG_HAS_ROLE || name().endsWith("_PRIVILEGE");
  }

  /** Whether its first argument may be a relation's name. */
  public boolean takesRelation() {
    return this == PG_GET_VIEWDEF || name().endsWith("_SIZE") && this != PG_DATABASE_SIZE;
  }
}
