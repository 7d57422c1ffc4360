package io.isochron.sql.lex;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the name of a type, in any of PostgreSQL's spellings. */
public final class TypeNames {
  /** The types that only a cast can name, whose values stand for things in the catalog. */
  public static final Set<String> OBJECT_IDS = Keywords.of("regclass regnamespace regproc regtype");

  public static final Set<String> INTERVAL_FIELDS =
      Keywords.of("year month day hour minute second");

  private static final int MAX_VARCHAR = 10_485_760;

  private static final Map<String, DataType> PLAIN = new HashMap<>();

  private static final Set<String> UNSUPPORTED =
      Keywords.of(
          """
          bigserial bit bpchar char character cidr float4 inet json jsonb macaddr money national nchar point
          real regclass regnamespace regproc regtype serial serial4 serial8 smallserial time timetz
          tsvector varbit xml\
          """);

  static {
    spell(DataType.BOOLEAN, "boolean bool");
    spell(DataType.SMALLINT, "smallint int2");
    spell(DataType.INTEGER, "integer int int4");
    spell(DataType.BIGINT, "bigint int8 oid");
    spell(DataType.NUMERIC, "numeric decimal dec");
    spell(DataType.DOUBLE, "float8 float");
    spell(DataType.varchar(0), "varchar");
    spell(DataType.TEXT, "text name");
    spell(DataType.DATE, "date");
    spell(DataType.TIMESTAMP, "timestamp");
    spell(DataType.TIMESTAMPTZ, "timestamptz");
    spell(DataType.UUID, "uuid");
    spell(DataType.BYTEA, "bytea");
    spell(DataType.INTERVAL, "interval");
  }

  private TypeNames() {}

  private static void spell(DataType type, String names) {
    Keywords.of(names).forEach(name -> PLAIN.put(name, type));
  }

  /** The type that one word names, if any. */
  public static @Nullable DataType plain(String name) {
    return PLAIN.get(name);
  }

  /** Whether a literal with its type before it, such as {@code DATE '2027-01-05'}, comes next. */
  public static boolean atTypedLiteral(Tokens tokens) {
    Token first = tokens.peek();
    if (first.kind() != Token.Kind.WORD) {
      return false;
    }
    if (PLAIN.containsKey(first.text()) || UNSUPPORTED.contains(first.text())) {
      return tokens.peek(1).kind() == Token.Kind.STRING
          || (Set.of("timestamp", "timestamptz", "interval", "numeric", "decimal", "varchar")
                  .contains(first.text())
              && hasSizeThenString(tokens))
          || tokens.at("timestamp", "with", "time")
          || tokens.at("timestamp", "without", "time");
    }
    return tokens.at("double", "precision") && tokens.peek(2).kind() == Token.Kind.STRING;
  }

  private static boolean hasSizeThenString(Tokens tokens) {
    int close = tokens.peek(3).is(",") ? 5 : 3;
    return tokens.peek(1).is("(")
        && tokens.peek(2).kind() == Token.Kind.NUMBER
        && tokens.peek(close).is(")")
        && tokens.peek(close + 1).kind() == Token.Kind.STRING;
  }

  /** Reads a type that a table can store. */
  public static DataType readForColumn(Tokens tokens) {
    DataType type = read(tokens);
    if (type.equals(DataType.NUMERIC) || type.equals(DataType.INTERVAL)) {
      throw tokens.unsupported(
          type.equals(DataType.NUMERIC)
              ? "a numeric column without a precision"
              : "an interval column");
    }
    if (type.isArray()) {
      throw tokens.unsupported("an array column");
    }
    return type;
  }

  public static void requireFitForKey(DataType type) {
    if (type.equals(DataType.DOUBLE)) {
      throw SqlState.NOT_SUPPORTED.error("a double precision column cannot be in a primary key");
    }
  }

  public static DataType read(Tokens tokens) {
    tokens.accept("pg_catalog", ".");
    DataType type = modified(base(tokens), tokens);
    if (type.equals(DataType.INTERVAL) && tokens.peek().isAny(INTERVAL_FIELDS)) {
      throw tokens.unsupported("a field after the type INTERVAL");
    }
    if (type.equals(DataType.TIMESTAMP) && !tokens.accept("without", "time", "zone")) {
      type = tokens.accept("with", "time", "zone") ? DataType.TIMESTAMPTZ : type;
    }
    if (tokens.accept("[", "]") || tokens.accept("array")) {
      if (type.precision() != 0 || tokens.at("[")) {
        throw tokens.unsupported("an array type with a size or with several dimensions");
      }
      return DataType.arrayOf(type);
    }
    return type;
  }

  private static DataType base(Tokens tokens) {
    if (tokens.accept("double", "precision")) {
      return DataType.DOUBLE;
    }
    if (tokens.accept("character", "varying") || tokens.accept("char", "varying")) {
      return DataType.varchar(0);
    }
    if (!tokens.peek().isName()) {
      throw tokens.syntaxError();
    }
    String name = tokens.peek().text();
    DataType type = PLAIN.get(name);
    if (type == null) {
      throw UNSUPPORTED.contains(name)
          ? tokens.unsupported("type " + name)
          : tokens.error(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
    }
    tokens.next();
    return type;
  }

  private static DataType modified(DataType base, Tokens tokens) {
    if (!tokens.at("(")) {
      return base;
    }
    Token open = tokens.peek();
    List<Long> sizes = tokens.enclosedList(tokens::integer);
    long size = sizes.getFirst();
    long scale = sizes.size() == 1 ? 0 : sizes.get(1);
    boolean single = sizes.size() == 1;
    DataType type =
        switch (base.kind()) {
          case DECIMAL ->
              sizes.size() <= 2 && size <= DataType.MAX_DIGITS && scale <= size
                  ? DataType.decimal((int) size, (int) scale)
                  : null;
          case VARCHAR -> single && size <= MAX_VARCHAR ? DataType.varchar((int) size) : null;
          case DOUBLE -> single && size > 24 && size <= 53 ? base : null;
          case TIMESTAMP, TIMESTAMPTZ, INTERVAL -> single && size == 6 ? base : null;
          default -> throw tokens.lexer().syntaxError(open);
        };
    if (type == null || size == 0) {
      String problem = "this size of " + base + " is not supported";
      SqlState state = type == null ? SqlState.NOT_SUPPORTED : SqlState.INVALID_PARAMETER;
      throw tokens.lexer().error(state, problem, open.start());
    }
    return type;
  }
}
