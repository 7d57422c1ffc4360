package io.isochron.sql.statement;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.sql.lex.Keywords;
import io.isochron.sql.lex.Lexer;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.lex.TypeNames;
import io.isochron.sql.statement.Statement.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Cuts what a client sent into statements, and recognises each. */
public final class Statements {
  /** The most characters that one message may hold. */
  public static final int MAX_CHARACTERS = 64 << 20;

  /** The first words of PostgreSQL's other statements. */
  private static final Set<String> UNSUPPORTED =
      Keywords.of(
          """
          alter call checkpoint cluster create do drop import listen
          load notify prepare reassign reindex security\
          """);

  private static final Set<String> QUERY = Set.of("select", "values", "with", "table", "(");

  private static final Set<String> CHANGE = Keywords.of("insert upsert update delete merge");
  private static final Set<String> LOCKS = Keywords.of("update share no key");

  private final Tokens tokens;

  /** An index into the text, and the characters before it, so that counting them stays linear. */
  private int counted;

  private int characters;

  private Statements(String sql) {
    tokens = new Tokens(new Lexer(sql, 0));
  }

  /** The statements of a text, less the empty ones. Throws if any is bad or unsupported. */
  public static List<Statement> parse(String sql) {
    Script script = script(sql);
    if (script.refusal != null) {
      throw script.refusal;
    }
    return script.statements;
  }

  /**
   * A text's statements, up to one that is refused.
   *
   * @param refusal is due once the statements have run, as PostgreSQL would have run them. A driver
   *     may have put a SAVEPOINT among them, and would otherwise go back to an older one.
   */
  public record Script(List<Statement> statements, @Nullable IsochronException refusal) {}

  /** Throws for too long a text, and for a syntax error, which keeps all from running. */
  public static Script script(String sql) {
    if (sql.length() > MAX_CHARACTERS) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "a statement can have at most " + MAX_CHARACTERS + " characters; use COPY for more rows");
    }
    List<Statement> statements = new ArrayList<>();
    try {
      new Statements(sql).readInto(statements);
      return new Script(statements, null);
    } catch (IsochronException e) {
      // PostgreSQL knows syntax that is an error here, so a driver's savepoint is set even then.
      boolean onlySavepoints =
          statements.stream()
              .allMatch(it -> it instanceof Statement.Savepoint || it instanceof Statement.Release);
      if (e.state() == SqlState.SYNTAX_ERROR && !onlySavepoints) {
        throw e;
      }
      return new Script(statements, e);
    }
  }

  /** Reads the name of a table. */
  public static TableName tableName(Tokens tokens) {
    List<String> parts = new ArrayList<>(List.of(tokens.name()));
    while (tokens.accept(".")) {
      parts.add(tokens.label());
    }
    return TableName.of(parts);
  }

  /** Reads a statement that changes rows up to the end of its table's name. */
  public static TableName target(Verb verb, Tokens tokens) {
    switch (verb) {
      case INSERT -> tokens.expect("insert", "into");
      case UPSERT -> tokens.expect("upsert", "into");
      case UPDATE -> tokens.expect("update");
      case DELETE -> tokens.expect("delete", "from");
      case MERGE -> tokens.expect("merge", "into");
    }
    tokens.accept("only");
    return tableName(tokens);
  }

  private void readInto(List<Statement> statements) {
    while (tokens.peek().kind() != Token.Kind.END) {
      if (!tokens.accept(";")) {
        Statement statement = statement();
        if (!tokens.atEnd()) {
          throw tokens.syntaxError();
        }
        statements.add(statement);
      }
    }
  }

  private Statement statement() {
    Statement statement = atQuery() ? perhapsLocking() : plannable();
    if (statement == null) {
      statement = ConstraintClauses.setModes(tokens);
    }
    if (statement == null) {
      statement = SequenceStatements.read(tokens);
    }
    if (statement == null) {
      statement = ConsumerStatements.read(tokens);
    }
    if (statement == null) {
      statement = TypeStatements.read(tokens);
    }
    if (statement == null) {
      statement = SessionStatements.read(tokens);
    }
    if (statement == null) {
      statement = TableStatements.read(tokens, this::query);
    }
    if (statement == null) {
      statement = UserStatements.read(tokens);
    }
    if (statement == null) {
      statement = IndexStatements.read(tokens);
    }
    if (statement == null) {
      statement = ViewStatements.read(tokens, this::query);
    }
    if (statement == null) {
      statement = SchemaStatements.read(tokens);
    }
    if (statement == null) {
      statement = CursorStatements.read(tokens, this::query);
    }
    if (statement == null) {
      statement = UtilityStatements.read(tokens);
    }
    if (statement != null) {
      return statement;
    }
    if (!tokens.at("prepare", "transaction") && tokens.accept("prepare")) {
      return prepare();
    }
    if (tokens.accept("execute")) {
      return new Statement.Execute(
          tokens.name(),
          tokens.at("(")
              ? tokens.enclosedList(() -> rest(tokens.peek().start(), () -> tokens.at(",")))
              : List.of());
    }
    if (tokens.accept("copy")) {
      return tokens.accept("(")
          ? CopyStatements.ofQuery(query(), tokens)
          : CopyStatements.ofTable(tokens, () -> rest(tokens.peek().start()));
    }
    if (tokens.accept("explain")) {
      return explain();
    }
    throw unknown();
  }

  private Statement prepare() {
    String name = tokens.name();
    List<DataType> types =
        tokens.at("(") ? tokens.enclosedList(() -> TypeNames.readForColumn(tokens)) : List.of();
    tokens.expect("as");
    Statement.Plannable statement = plannable();
    if (statement == null) {
      throw tokens.syntaxError();
    }
    return new Statement.Prepare(name, types, statement);
  }

  private IsochronException unknown() {
    if (!tokens.peek().isAny(UNSUPPORTED)) {
      return tokens.syntaxError();
    }
    String what = tokens.peek().text();
    if (tokens.peek().isAny(Set.of("create", "alter", "drop"))) {
      what += " " + tokens.peek(1).text();
    }
    return tokens.unsupported(what.toUpperCase(Locale.ROOT));
  }

  private Statement.@Nullable Plannable plannable() {
    Token first = tokens.peek();
    if (atQuery()) {
      return query();
    }
    skipWith(tokens);
    for (Verb verb : Verb.values()) {
      if (tokens.at(verb.name().toLowerCase(Locale.ROOT))) {
        return new Statement.Change(verb, target(verb, tokens), rest(first.start()));
      }
    }
    return null;
  }

  private boolean atQuery() {
    if (!tokens.at("with")) {
      return tokens.peek().isAny(QUERY);
    }
    Tokens ahead = new Tokens(tokens.lexer().from(tokens.peek().start()));
    skipWith(ahead);
    return !ahead.peek().isAny(CHANGE);
  }

  /** Reads past a WITH clause, if one is next. */
  public static void skipWith(Tokens tokens) {
    boolean within = tokens.at("with");
    for (int depth = 0; within && !tokens.atEnd(); ) {
      Token token = tokens.next();
      depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
      within = depth > 0 || !token.is(")") || tokens.at(",") || tokens.at("as");
    }
  }

  private Statement.Query query() {
    if (!tokens.peek().isAny(QUERY)) {
      throw tokens.syntaxError();
    }
    return new Statement.Query(rest(tokens.peek().start(), this::atWithData));
  }

  private boolean atWithData() {
    return tokens.at("with", "no", "data")
        || tokens.at("with", "data")
            && (tokens.peek(2).is(";") || tokens.peek(2).kind() == Token.Kind.END);
  }

  private Statement perhapsLocking() {
    Statement.Query query = new Statement.Query(rest(tokens.peek().start(), this::atLocking));
    if (!atLocking()) {
      return query;
    }
    boolean nowait = false;
    while (tokens.accept("for")) {
      if (!tokens.acceptAny("update", "share") && !tokens.accept("key", "share")) {
        tokens.expect("no", "key", "update");
      }
      if (tokens.accept("of")) {
        var _ = tokens.list(tokens::name);
      }
      if (tokens.at("skip", "locked")) {
        throw tokens.unsupported("SKIP LOCKED, since a lock is on a whole table,");
      }
      nowait |= tokens.accept("nowait");
    }
    if (tokens.peek().isAny(Set.of("limit", "offset", "fetch"))) {
      throw tokens.unsupported("a limit after the locking clause, and not before it,");
    }
    return new Statement.LockingQuery(query, nowait);
  }

  private boolean atLocking() {
    return tokens.peek().is("for") && beginsLocking(tokens.peek(1));
  }

  /** Whether a word after FOR makes it a locking clause. */
  public static boolean beginsLocking(Token token) {
    return token.isAny(LOCKS);
  }

  private Source rest(int start) {
    return rest(start, () -> false);
  }

  /** The text up to the statement's end, a parenthesis that it did not open, or another end. */
  private Source rest(int start, BooleanSupplier ends) {
    for (int depth = 0;
        !tokens.atEnd() && (depth > 0 || !(tokens.peek().is(")") || ends.getAsBoolean())); ) {
      Token token = tokens.next();
      depth += token.is("(") || token.is("[") ? 1 : token.is(")") || token.is("]") ? -1 : 0;
    }
    String sql = tokens.lexer().text();
    characters += sql.codePointCount(counted, start);
    counted = start;
    return new Source(sql.substring(start, tokens.peek().start()), characters);
  }

  private Statement explain() {
    boolean analyze = false;
    if (tokens.at("(") && !tokens.peek(1).isAny(QUERY)) {
      analyze = tokens.enclosedList(this::explainOption).contains(true);
    } else {
      analyze = tokens.acceptAny("analyze", "analyse");
      tokens.accept("verbose");
    }
    Statement.Plannable statement = plannable();
    if (statement == null) {
      throw tokens.syntaxError();
    }
    return new Statement.Explain(statement, analyze);
  }

  /** Reads one option, and tells whether it turns ANALYZE on. */
  private boolean explainOption() {
    if (tokens.at("format") && !tokens.peek(1).is("text")) {
      throw tokens.unsupported("an EXPLAIN format other than text");
    }
    String name = tokens.label();
    String value = tokens.at(",") || tokens.at(")") ? "on" : tokens.value();
    return name.matches("analy[sz]e") && !Set.of("off", "false", "0").contains(value);
  }
}
