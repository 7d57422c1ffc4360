package io.isochron.sql.lex;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.value.ValueOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the name of a type, in any of PostgreSQL's spellings. */
public final class TypeNames {
  /** The types that only a cast can name, whose values stand for things in the catalog. */
  public static final Set<String> OBJECT_IDS =
      Keywords.of("regclass regnamespace regproc regprocedure regrole regtype");

  public static final Set<String> INTERVAL_FIELDS =
      Keywords.of("year month day hour minute second");

  private static final Set<String> CHARACTER = Keywords.of("char character nchar");
  private static final Set<String> SIZED =
      Keywords.of(
          "bpchar char character decimal interval numeric time timestamp timestamptz varchar");
  private static final int MAX_VARCHAR = 10_485_760;

  private static final Map<String, DataType> PLAIN = new HashMap<>();

  private static final Set<String> UNSUPPORTED =
      Keywords.of(
          """
          bigserial bit cidr inet jsonpath macaddr money point regclass regcollation regconfig
          regdictionary regnamespace regoper regoperator regproc regprocedure regrole regtype serial
          serial4 serial8 smallserial timetz tsvector varbit xml\
          """);

  static {
    spell(DataType.BOOLEAN, "boolean bool");
    spell(DataType.SMALLINT, "smallint int2");
    spell(DataType.INTEGER, "integer int int4");
    spell(DataType.BIGINT, "bigint int8 oid");
    spell(DataType.NUMERIC, "numeric decimal dec");
    spell(DataType.DOUBLE, "float8 float");
    spell(DataType.varchar(0), "varchar");
    spell(DataType.TEXT, "text name char"); // The last is the catalogs' "char", in quotes.
    spell(DataType.DATE, "date");
    spell(DataType.TIMESTAMP, "timestamp");
    spell(DataType.TIMESTAMPTZ, "timestamptz");
    spell(DataType.UUID, "uuid");
    spell(DataType.BYTEA, "bytea");
    spell(DataType.INTERVAL, "interval");
    spell(DataType.REAL, "real float4");
    spell(DataType.BPCHAR, "bpchar");
    spell(DataType.TIME, "time");
    spell(DataType.JSON, "json");
    spell(DataType.JSONB, "jsonb");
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
    if (PLAIN.containsKey(first.text())
        || UNSUPPORTED.contains(first.text())
        || first.isAny(CHARACTER)) {
      int after = 1 + (first.isAny(SIZED) ? sizeTokens(tokens) : 0);
      boolean namesZone =
          first.isAny(Set.of("time", "timestamp"))
              && tokens.peek(after).isAny(Set.of("with", "without"))
              && tokens.peek(after + 1).is("time");
      return namesZone || tokens.peek(after).kind() == Token.Kind.STRING;
    }
    return tokens.at("double", "precision") && tokens.peek(2).kind() == Token.Kind.STRING;
  }

  /** How many tokens a size in parentheses takes, if one follows the next token. */
  private static int sizeTokens(Tokens tokens) {
    int close =
        tokens.peek(1).is("(") && tokens.peek(2).kind() == Token.Kind.NUMBER
            ? (tokens.peek(3).is(",") ? 5 : 3)
            : 0;
    return tokens.peek(close).is(")") ? close : 0;
  }

  /**
   * Reads a type in a definition. Whoever runs that must {@linkplain UserTypes#resolve resolve} it.
   */
  public static DataType readForColumn(Tokens tokens) {
    DataType type = read(tokens.knowing(UserTypes.LATER));
    tokens.knowing(UserTypes.NONE);
    return type;
  }

  /** Equal values must have equal bytes, since those decide a row's shard. */
  public static void requireFitForKey(DataType type) {
    if (type.scalar().equals(DataType.JSON)) {
      throw SqlState.UNDEFINED_OBJECT.error("type json has no equality, so it cannot be in a key");
    } else if (ValueOrder.isLoose(type)) {
      throw SqlState.NOT_SUPPORTED.error(
          "a %s column cannot be in a primary key, since its equal values can differ in form"
              .formatted(type));
    }
  }

  /** Reads the type before a literal, where CHAR without a length has no limit. */
  public static DataType readForLiteral(Tokens tokens) {
    return tokens.peek(1).kind() == Token.Kind.STRING
            && tokens.acceptAny("char", "character", "nchar")
        ? DataType.BPCHAR
        : read(tokens);
  }

  public static DataType read(Tokens tokens) {
    if (tokens.peek().isName()
        && tokens.peek().text().equals("pg_catalog")
        && tokens.peek(1).is(".")) {
      tokens.next();
      tokens.next();
    }
    DataType type = modified(base(tokens), tokens);
    if (type.equals(DataType.INTERVAL) && tokens.peek().isAny(INTERVAL_FIELDS)) {
      throw tokens.unsupported("a field after the type INTERVAL");
    }
    if (type.kind() == DataType.Kind.TIME && tokens.at("with", "time")) {
      throw tokens.unsupported("type time with time zone");
    }
    if (type.hasSeconds()
        && !tokens.accept("without", "time", "zone")
        && tokens.accept("with", "time", "zone")) {
      type = new DataType(DataType.Kind.TIMESTAMPTZ, type.precision(), 0);
    }
    return acceptArray(tokens) ? type.array() : type;
  }

  /** As in PostgreSQL, the sizes and the number of an array's dimensions mean nothing. */
  public static boolean acceptArray(Tokens tokens) {
    boolean isArray = tokens.accept("array");
    while (tokens.accept("[")) {
      if (!tokens.at("]")) {
        long _ = tokens.integer();
      }
      tokens.expect("]");
      isArray = true;
    }
    return isArray;
  }

  private static DataType base(Tokens tokens) {
    if (tokens.accept("double", "precision")) {
      return DataType.DOUBLE;
    }
    if (tokens.peek(tokens.at("national") ? 1 : 0).isAny(CHARACTER)) {
      tokens.accept("national");
      tokens.next();
      return tokens.accept("varying") ? DataType.varchar(0) : DataType.character(1);
    }
    if (!tokens.peek().isName()) {
      throw tokens.syntaxError();
    }
    String name = tokens.peek().text();
    DataType type = PLAIN.get(name);
    if (tokens.peek(1).is(".") || type == null && !UNSUPPORTED.contains(name)) {
      return ofUser(tokens);
    } else if (type == null) {
      throw tokens.unsupported("type " + name);
    }
    tokens.next();
    return type;
  }

  private static DataType ofUser(Tokens tokens) {
    int start = tokens.peek().start();
    List<String> path = new ArrayList<>(List.of(tokens.name()));
    if (tokens.accept(".")) {
      path.add(tokens.label());
    }
    try {
      return tokens.userTypes().find(path);
    } catch (IsochronException e) {
      throw tokens.lexer().locate(e, start);
    }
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
          case CHAR -> single && size <= MAX_VARCHAR ? DataType.character((int) size) : null;
          case DOUBLE -> !single || size > 53 ? null : size > 24 ? base : DataType.REAL;
          case TIME, TIMESTAMP, TIMESTAMPTZ ->
              single
                  ? base.withSecondDigits((int) Math.min(size, DataType.MAX_SECOND_DIGITS))
                  : null;
          case INTERVAL -> single && size == 6 ? base : null;
          default -> throw tokens.lexer().syntaxError(open);
        };
    if (type == null || size == 0 && !type.hasSeconds()) {
      String problem = "this size of " + base + " is not supported";
      SqlState state = type == null ? SqlState.NOT_SUPPORTED : SqlState.INVALID_PARAMETER;
      throw tokens.lexer().error(state, problem, open.start());
    }
    return type;
  }
}
