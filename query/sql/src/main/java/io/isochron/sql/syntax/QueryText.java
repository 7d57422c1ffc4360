package io.isochron.sql.syntax;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.ArrayFunctions;
import io.isochron.sql.lex.Keywords;
import io.isochron.sql.lex.Lexer;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Token.Kind;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.lex.TypeNames;
import io.isochron.sql.statement.Operand;
import io.isochron.sql.statement.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Writes PostgreSQL's tokens as text for Calcite's parser, one to a line, so that a line's number
 * leads back to its token.
 *
 * <p>Calcite reserves some hundreds of words that PostgreSQL does not, so every word is quoted
 * unless it is a keyword where it stands.
 */
final class QueryText {
  static final int MAX_TOKENS = 1_000_000;
  static final int MAX_NESTING = 100;

  /** Calcite takes time with the square of the length of an expression. */
  static final int MAX_EXPRESSION_TOKENS = 20_000;

  /** The opener of a parenthesis that was written as two. */
  static final String DOUBLED = "((";

  private static final Set<String> KEYWORDS =
      Keywords.of(
          """
          all and any as asc asymmetric between case cross desc distinct else end except fetch from
          full group having ilike in inner intersect is join left like limit natural not offset on
          only or order outer right select some symmetric table then union using when where window
          with\
          """);
  private static final Set<String> SIGNS = Keywords.of("( ) , . + - * / = < > <= >= <>");
  private static final Set<String> OPERATORS =
      Keywords.of(
          "% ^ || & | # << >> ~ ~* !~ !~* ~~ ~~* !~~ !~~* -> ->> #> #>> #- @> <@ ? ?| ?& &&");
  private static final Set<String> INFIXES = Keywords.of("+ - * / = < > <= >= <>");
  private static final Set<String> QUANTIFIERS = Keywords.of("any some all");
  private static final Set<String> VALUES = Keywords.of("null true false default");
  private static final Set<String> FRAME_WORDS =
      Keywords.of("rows range unbounded preceding following current row");
  private static final Set<String> FRAME_STARTS = Keywords.of("between unbounded current");

  private static final Set<String> QUERY_ENDINGS = Keywords.of("order limit offset fetch");
  private static final Set<String> AFTER_FROM = Keywords.of("where group having window");
  private static final Set<String> AFTER_COUNT =
      Keywords.of(
          """
          ) , as distinct except fetch for from group having intersect limit offset on order returning
          row rows union where window\
          """);

  /** An open parenthesis, a CASE, or the statement itself. */
  static final class Level {
    /** The word before it, "call" for an ordinary function, or the statement's first word. */
    final String opener;

    int expressionTokens;
    boolean inWindowClause;
    boolean inFrame;
    boolean pastKeyword;
    boolean lengthFirst;
    boolean inSelectList;
    boolean inFrom;
    boolean nextJoinIsBare;

    /** For each join that awaits its ON or USING, whether another join has followed it. */
    final List<Boolean> openJoins = new ArrayList<>();

    Level(String opener) {
      this.opener = opener;
    }
  }

  private final Tokens tokens;
  private final KeywordCalls calls;
  private final RowAssignment assignment;
  private final StringBuilder text = new StringBuilder();
  private final List<Token> lines = new ArrayList<>();
  private final List<Syntax.Slot> slots = new ArrayList<>();
  private final Deque<Level> levels = new ArrayDeque<>();
  private final List<List<Token>> samples = new ArrayList<>();
  private boolean awaitsSet;

  /** What was last written, if it was a keyword or a sign; "?" for a value; otherwise "name". */
  private String last = "";

  QueryText(Tokens tokens) {
    this.tokens = tokens;
    calls = new KeywordCalls(tokens, this);
    assignment = new RowAssignment(tokens, this);
    awaitsSet = tokens.at("update");
    levels.push(new Level(tokens.peek().is("(") ? "" : tokens.peek().text()));
    if (tokens.at("update") || tokens.at("delete")) {
      keyword();
    }
    while (tokens.peek().kind() != Kind.END) {
      checkSize();
      translate();
    }
    // Calcite blames the last token for an early end, so the end gets a token of its own.
    write(tokens.peek(), ";");
  }

  @Override
  public String toString() {
    return text.toString();
  }

  Token token(int line) {
    return lines.get(Math.clamp(line - 1L, 0, lines.size() - 1));
  }

  List<Syntax.Slot> slots() {
    return slots;
  }

  /** For each TABLESAMPLE, the places of its percentage and of its seed, if it has one. */
  List<List<Token>> samples() {
    return samples;
  }

  private void checkSize() {
    Level level = levels.element();
    level.expressionTokens = last.equals(",") ? 0 : level.expressionTokens + 1;
    if (levels.size() > MAX_NESTING) {
      throw tokens.error(
          SqlState.TOO_COMPLEX, "a statement can nest at most " + MAX_NESTING + " levels deep");
    }
    if (lines.size() > MAX_TOKENS || level.expressionTokens > MAX_EXPRESSION_TOKENS) {
      throw tokens.error(
          SqlState.TOO_COMPLEX, "the statement is too long; use IN lists, or split it up");
    }
  }

  private void translate() {
    Token token = tokens.peek();
    boolean awaitsCount = last.equals("limit") || last.equals("offset") || awaitsFetchCount();
    if (awaitsCount && !token.is("all") && !token.isAny(AFTER_COUNT) && count()) {
      return;
    }
    if (token.is("(")
        && levels.size() == 1
        && level().opener.equals("update")
        && (last.equals("set") || !awaitsSet && last.equals(","))) {
      assignment.begin();
      return;
    }
    if (level().opener.equals(RowAssignment.OPENER) && assignment.continues()) {
      return;
    }
    String refused =
        last.equals(".") || last.equals("as")
            ? null
            : Unsupported.at(tokens, last, levels.element().opener);
    if (refused != null) {
      throw tokens.unsupported(refused);
    }
    switch (token.kind()) {
      case NUMBER, STRING, PARAMETER -> value(tokens.next());
      case QUOTED_NAME -> name(tokens.next());
      case SYMBOL -> symbol(token);
      case WORD, END -> word(token);
    }
  }

  private boolean awaitsFetchCount() {
    return (last.equals("first") || last.equals("next")) && token(lines.size() - 1).is("fetch");
  }

  /** Sets aside the expression after LIMIT or OFFSET, unless it is a single token. */
  private boolean count() {
    Token first = tokens.peek();
    if (!first.is("(")
        && (tokens.peek(1).kind() == Kind.END || tokens.peek(1).isAny(AFTER_COUNT))) {
      return false;
    }
    int depth = 0;
    while (!tokens.atEnd() && (depth > 0 || !tokens.peek().isAny(AFTER_COUNT))) {
      Token token = tokens.next();
      depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
    }
    value(new Token(Kind.END, "", first.start(), tokens.peek().start()));
    return true;
  }

  private void symbol(Token token) {
    if (tokens.accept("::")) {
      readCast(token);
    } else if (token.is("[") && followsOperand()) {
      operator(token, ArrayFunctions.SUBSCRIPT);
      openBracket();
    } else if (token.is("]") && close().opener.equals("[")) {
      write(tokens.next(), ")");
    } else if (last.equals(")") && (tokens.at(".", "x") || tokens.at(".", "n"))) {
      // The two fields of what _pg_expandarray gives, which is an array here.
      operator(tokens.next(), ArrayFunctions.SUBSCRIPT);
      value(new Token(Kind.NUMBER, tokens.next().is("x") ? "1" : "2", token.start(), token.end()));
    } else if (token.isAny(OPERATORS) && followsOperand()) {
      operator(tokens.next(), token.text());
    } else if (level().opener.equals(Syntax.GROUPING_SETS) && tokens.at("(", ")")) {
      // Calcite has no empty row, and this gives the same.
      name(new Token(Kind.WORD, "rollup", token.start(), token.end()));
      open("call");
    } else if (token.is("(")) {
      boolean window = last.equals("as") && levels.element().inWindowClause;
      boolean mayHoldTable = !window && (awaitsTable() || last.equals("as") || last.equals("("));
      open(window ? "over" : last.equals("name") ? "call" : last);
      if (mayHoldTable && tokens.at("(") && hasOrderOrLimit()) {
        // Calcite would take it for a join, which can have neither. Nothing reads this WITH query.
        text.append("with \" \t\" as (select null) ");
      }
    } else if (token.isAny(SIGNS)) {
      String closed = token.is(")") ? close().opener : "";
      if (closed.equals("[")) {
        throw tokens.syntaxError();
      }
      boolean numbered =
          (closed.equals("call") || closed.equals(DOUBLED))
              && level().inFrom
              && tokens.at(")", "with", "ordinality");
      if (numbered) {
        write(token, ", " + Statement.quoted(Syntax.WITH_ORDINALITY));
      }
      keyword();
      if (numbered) {
        tokens.expect("with", "ordinality");
      }
      if (closed.equals(Syntax.DISTINCT_ON) || closed.equals(DOUBLED)) {
        write(token, closed.equals(Syntax.DISTINCT_ON) ? "," : ")");
      }
    } else if (token.is(":") && level().opener.equals("[")) {
      throw tokens.unsupported("a slice of an array");
    } else if (Lexer.isOperator(token)) {
      throw tokens.unsupported("operator " + token.text());
    } else {
      throw tokens.syntaxError();
    }
  }

  /** Whether the rest of the innermost parenthesis has such a clause of its own. */
  private boolean hasOrderOrLimit() {
    Lexer rest = tokens.lexer().from(tokens.peek().start());
    boolean qualified = false;
    for (int depth = 0; depth >= 0; ) {
      Token token = rest.next();
      if (token.kind() == Kind.END) {
        break;
      }
      if (depth == 0 && token.isAny(QUERY_ENDINGS) && !qualified) {
        return true;
      }
      qualified = token.is(".") || token.is("as");
      depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
    }
    return false;
  }

  private boolean followsOperand() {
    return Set.of("name", "?", ")", "end").contains(last);
  }

  void open(String opener) {
    levels.push(new Level(opener));
    keyword();
  }

  void openBracket() {
    levels.push(new Level("["));
    write(tokens.next(), "(");
  }

  private Level close() {
    if (levels.size() == 1) {
      throw tokens.syntaxError();
    }
    return levels.pop();
  }

  private void word(Token token) {
    if (last.equals(".") || (last.equals("as") && !atMaterialized())) {
      name(tokens.next());
      return;
    }

    if (calls.insideCall(token) || calls.startsCall(token) || phrase(token)) {
      return;
    }
    if (token.isAny(VALUES)) {
      value(tokens.next());
    } else if (token.is("case")) {
      open("case");
    } else if (token.isAny(KEYWORDS) || isKeywordHere(token)) {
      if (token.is("end")) {
        close();
      }
      levels.element().inWindowClause |= token.is("window");
      supplyFrom(token);
      followJoins(token);
      keyword();
    } else if (token.isName()) {
      name(tokens.next());
    } else {
      throw tokens.syntaxError();
    }
  }

  /** Calcite takes these clauses only after a FROM, so where there is none, one row stands in. */
  private void supplyFrom(Token keyword) {
    Level level = levels.element();
    boolean needsFrom = keyword.isAny(AFTER_FROM);
    if (level.inSelectList && needsFrom) {
      write(keyword, "from (select null)");
    }
    level.inFrom =
        keyword.is("from")
            || level.inFrom && !needsFrom && !keyword.is("select") && !keyword.is("order");
    level.inSelectList =
        keyword.is("select") || level.inSelectList && !needsFrom && !keyword.is("from");
  }

  /** Calcite knows no join as the right side of another, unless it is in parentheses. */
  private void followJoins(Token keyword) {
    Level level = level();
    if (keyword.is("cross") || keyword.is("natural")) {
      level.nextJoinIsBare = true;
    } else if (keyword.is("join")) {
      if (!level.openJoins.isEmpty()) {
        level.openJoins.set(level.openJoins.size() - 1, true);
      }
      if (!level.nextJoinIsBare) {
        level.openJoins.add(false);
      }
      level.nextJoinIsBare = false;
    } else if ((keyword.is("on") || keyword.is("using"))
        && !level.openJoins.isEmpty()
        && level.openJoins.removeLast()) {
      throw tokens.unsupported("a join within a join, without parentheses around it,");
    }
  }

  boolean awaitsTable() {
    return level().inFrom && Set.of("from", "join", ",").contains(last);
  }

  private boolean atMaterialized() {
    return tokens.at("materialized", "(") || tokens.at("not", "materialized");
  }

  /** Whether a word that could be a name is a keyword where it stands. */
  private boolean isKeywordHere(Token word) {
    Level level = levels.element();
    Token next = tokens.peek(1);
    if (level.opener.equals("over") && word.isAny(FRAME_WORDS)) {
      level.inFrame |=
          (word.is("rows") || word.is("range"))
              && (next.isAny(FRAME_STARTS)
                  || next.kind() == Kind.NUMBER
                  || next.kind() == Kind.PARAMETER
                  || next.kind() == Kind.STRING
                  || next.is("(")
                  || next.is("interval"));
      return level.inFrame;
    }
    if (awaitsSet && word.is("set")) {
      awaitsSet = false;
      return true;
    }
    return switch (word.text()) {
      case "by" -> Set.of("group", "order", "partition").contains(last);
      case "partition" -> next.is("by");
      case "values" -> next.is("(");
      case "filter" -> last.equals(")") && next.is("(");
      case "over" -> last.equals(")");
      case "escape" ->
          followsOperand() && (next.kind() == Kind.STRING || next.kind() == Kind.PARAMETER);
      case "nulls" -> next.is("first") || next.is("last");
      case "first", "last", "next" -> last.equals("nulls") || last.equals("fetch");
      case "row", "rows" ->
          last.equals("?") && token(lines.size() - 1).isAny(Set.of("offset", "first", "next"));
      default -> false;
    };
  }

  /** Translates a construct of several words, if one begins here. */
  private boolean phrase(Token token) {
    if (TypeNames.atTypedLiteral(tokens)) {
      typedLiteral(token);
    } else if (token.is("is") || token.is("isnull") || token.is("notnull")) {
      test(token);
    } else if (token.is("lateral") && (awaitsTable() || last.equals("("))) {
      // A function is lateral anyway, and what follows is read as if this word were not there.
      tokens.next();
      text.append(tokens.at("(") ? "lateral " : "");
      if (!tokens.at("(") && !tokens.peek(1).is("(") && !tokens.peek(3).is("(")) {
        throw tokens.syntaxError();
      }
    } else if (last.equals("with") && token.is("recursive") && tokens.peek(1).isName()) {
      keyword();
    } else if (last.equals("select") && tokens.at("distinct", "on", "(")) {
      tokens.expect("distinct", "on");
      write(token, Statement.quoted(Syntax.DISTINCT_ON));
      open(Syntax.DISTINCT_ON);
    } else if (level().opener.equals("call") && tokens.accept("order", "by")) {
      write(token, ") within group (order by");
    } else if (last.equals(")") && tokens.accept("within", "group")) {
      write(token, "within group");
    } else if (tokens.at("grouping", "sets", "(")) {
      tokens.next();
      name(new Token(Kind.WORD, Syntax.GROUPING_SETS, token.start(), tokens.next().end()));
      open(Syntax.GROUPING_SETS);
    } else if (tokens.accept("at", "time", "zone")) {
      operator(token, "at time zone");
    } else if (tokens.accept("operator", "(", "pg_catalog", ".")) {
      qualifiedOperator();
    } else if (tokens.accept("for", "system_time")) {
      period(token);
    } else if (tokens.accept("for", "read", "only")) {
      if (!tokens.atEnd() && !tokens.peek().isAny(Set.of(")", "limit", "offset", "fetch"))) {
        throw tokens.syntaxError();
      }
    } else if (tokens.accept("tablesample")) {
      sample(token);
    } else if (tokens.accept("collate")) {
      tokens.accept("pg_catalog", ".");
      if (!Set.of("C", "POSIX", "default").contains(tokens.peek().text())) {
        throw tokens.unsupported("a collation other than \"C\"");
      }
      // It changes no order, but it makes an expression of a name, which ORDER BY reads
      // differently.
      operator(token, Syntax.COLLATE);
      value(new Token(Kind.STRING, tokens.label(), token.start(), token.end()));
    } else if (last.equals("as") && atMaterialized()) {
      tokens.accept("not");
      tokens.next();
    } else if (awaitsFetchCount() && token.isAny(Set.of("row", "rows"))) {
      value(new Token(Kind.NUMBER, "1", token.start(), token.end()));
      keyword();
    } else {
      return Set.of("from", "join", "update").contains(last) && tokens.accept("only");
    }
    return true;
  }

  /** Whatever symbol it names, OPERATOR(...) ranks below + and above LIKE. */
  private void qualifiedOperator() {
    Token symbol = tokens.peek();
    if (!followsOperand()) {
      throw tokens.unsupported("OPERATOR(...) before its only operand");
    }
    if (tokens.peek(2).isAny(QUANTIFIERS) || !(symbol.isAny(OPERATORS) || symbol.isAny(INFIXES))) {
      symbol(symbol);
    } else {
      operator(tokens.next(), Syntax.QUALIFIED + symbol.text());
    }
    tokens.expect(")");
  }

  private void typedLiteral(Token first) {
    DataType type = TypeNames.readForLiteral(tokens);
    Token string = tokens.expect(Kind.STRING);
    Token unit = tokens.peek();
    if (type.equals(DataType.INTERVAL) && unit.isAny(TypeNames.INTERVAL_FIELDS)) {
      if (!string.text().matches("[-+]?\\d+")
          || tokens.peek(1).is("to")
          || tokens.peek(1).is("(")) {
        throw tokens.unsupported("an interval's field after anything but a whole number");
      }
      String text = string.text() + " " + tokens.next().text();
      string = new Token(Kind.STRING, text, string.start(), unit.end());
    }
    value(string);
    castTo(first, type);
  }

  /** IS and what follows it. */
  private void test(Token token) {
    if (tokens.acceptAny("isnull", "notnull")) {
      write(token, token.is("isnull") ? "is null" : "is not null");
    } else {
      tokens.next();
      String test = tokens.accept("not") ? "is not " : "is ";
      if (tokens.accept("distinct", "from")) {
        operator(token, test + "distinct from");
        return;
      }
      if (tokens.peek().isAny(Keywords.of("document json normalized"))) {
        throw tokens.unsupported("IS " + tokens.peek().text().toUpperCase(Locale.ROOT));
      }
      if (!tokens.peek().isAny(Keywords.of("null true false unknown"))) {
        throw tokens.syntaxError();
      }
      write(token, test + tokens.next().text());
    }
    last = "?";
  }

  /** Calcite takes only numbers here, so it gets the clause's own number as the seed. */
  private void sample(Token token) {
    if (!tokens.acceptAny("bernoulli", "system")) {
      throw tokens.peek().isName()
          ? tokens.error(
              SqlState.UNDEFINED_OBJECT,
              "tablesample method " + tokens.peek().text() + " does not exist")
          : tokens.syntaxError();
    }
    write(token, "tablesample bernoulli (50) repeatable (" + samples.size() + ")");
    Token percentage = enclosed();
    samples.add(
        tokens.accept("repeatable") ? List.of(percentage, enclosed()) : List.of(percentage));
    last = ")";
  }

  /** Sets aside an expression in parentheses, and gives its place. */
  private Token enclosed() {
    Token first = tokens.peek();
    tokens.expect("(");
    for (int depth = 1; depth > 0; ) {
      if (tokens.atEnd()) {
        throw tokens.syntaxError();
      }
      Token token = tokens.next();
      depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
    }
    return new Token(Kind.END, "", first.start(), tokens.peek().start());
  }

  private void period(Token token) {
    if (tokens.accept("all")) {
      write(token, "for system_time as of delta all");
    } else if (tokens.accept("as", "of", "tag")) {
      write(token, "for system_time as of delta");
      Token tag = tokens.peek();
      Token name =
          new Token(
              Kind.STRING,
              tag.kind() == Kind.STRING ? tokens.string() : tokens.name(),
              tag.start(),
              tag.end());
      if (!(Operand.delta(name) instanceof Operand.Tag)) {
        throw tokens
            .lexer()
            .error(
                SqlState.UNDEFINED_OBJECT,
                "no tag's name is a number; write AS OF DELTA for a delta",
                tag.start());
      }
      value(name);
    } else if (tokens.accept("as", "of")) {
      write(
          token, tokens.accept("delta") ? "for system_time as of delta" : "for system_time as of");
      if (tokens.at("timestamptz") && tokens.peek(1).kind() == Kind.PARAMETER) {
        tokens.next();
      }
    } else {
      throw tokens.unsupported("FOR SYSTEM_TIME with anything but AS OF or ALL");
    }
  }

  /** The innermost open parenthesis. */
  Level level() {
    return levels.element();
  }

  /** Reads the type of a cast. */
  void readCast(Token cast) {
    tokens.accept("pg_catalog", ".");
    if (tokens.peek().isName() && TypeNames.OBJECT_IDS.contains(tokens.peek().text())) {
      Token name = tokens.next();
      boolean isArray = TypeNames.acceptArray(tokens);
      DataType type = DataType.objectId(name.text());
      if (isArray && !type.isObjectId()) {
        throw tokens.unsupported("an array of " + name.text() + ", since functions have no oids,");
      }
      castTo(
          new Token(Kind.WORD, name.text(), name.start(), name.end()),
          isArray ? type.array() : type);
    } else if (tokens.peek().kind() == Kind.QUOTED_NAME && tokens.peek().text().equals("char")) {
      tokens.next();
      castTo(cast, DataType.TEXT);
    } else if (tokens.accept("int2vector")) {
      castTo(cast, DataType.INT2VECTOR);
    } else {
      castTo(cast, TypeNames.read(tokens));
    }
  }

  private void castTo(Token token, DataType type) {
    operator(token, "::");
    slots.add(new Syntax.Slot(token, type));
    write(token, "?");
  }

  void operator(Token token, String name) {
    write(token, "operator \"" + name + '"');
  }

  void value(Token token) {
    slots.add(new Syntax.Slot(token, null));
    write(token, "?");
  }

  void name(Token token) {
    String quoted = Statement.quoted(token.text());
    // A token must stay on its line.
    if (quoted.contains("\n") || quoted.contains("\r")) {
      quoted =
          "U&" + quoted.replace("\\", "\\005C").replace("\n", "\\000A").replace("\r", "\\000D");
    }
    write(token, quoted);
    last = "name";
  }

  private void keyword() {
    Token token = tokens.next();
    write(token, token.text());
  }

  void write(Token token, String line) {
    lines.add(token);
    text.append(line).append('\n');
    last = line;
  }
}
