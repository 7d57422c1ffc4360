package io.isochron.sql.bind;

import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.Statements;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * A change, cut after its WITH, and at its FROM or USING, its ON CONFLICT and its RETURNING. Each
 * place is an index into the text, and that of a clause that is absent is the next one's.
 */
record ChangeText(Source source, int headAt, int othersAt, int conflictAt, int returningAt) {
  private static final Pattern MAY_HAVE_CLAUSE = Pattern.compile("(?i)conflict|returning");

  static ChangeText of(Statement.Change change) {
    Source source = change.source();
    Tokens tokens = source.tokens();
    Statements.skipWith(tokens);
    int headAt = tokens.peek().start();
    String joins =
        switch (change.verb()) {
          case UPDATE -> "from";
          case DELETE -> "using";
          case INSERT, UPSERT, MERGE -> null;
        };
    if (joins == null && !MAY_HAVE_CLAUSE.matcher(source.text()).find()) {
      int end = source.text().length();
      return new ChangeText(source, headAt, end, end, end);
    }
    BooleanSupplier returning = () -> tokens.at("returning");
    BooleanSupplier conflict =
        () ->
            returning.getAsBoolean()
                || tokens.at("on", "conflict") && tokens.peek(2).isAny(Set.of("(", "on", "do"));
    int othersAt =
        skipTo(tokens, () -> conflict.getAsBoolean() || joins != null && tokens.at(joins));
    return new ChangeText(
        source, headAt, othersAt, skipTo(tokens, conflict), skipTo(tokens, returning));
  }

  /** Reads up to a keyword that is no part of an expression, or to the end, and gives its place. */
  static int skipTo(Tokens tokens, BooleanSupplier keyword) {
    boolean continues = false;
    for (int depth = 0; !tokens.atEnd() && (depth > 0 || continues || !keyword.getAsBoolean()); ) {
      Token token = tokens.next();
      if (token.is("(") || !continues && token.is("case")) {
        depth++;
      } else if (token.is(")") || !continues && token.is("end")) {
        depth--;
      }
      continues = token.is(".") || token.is("as") || token.is("distinct") && tokens.at("from");
    }
    return tokens.peek().start();
  }

  boolean hasWith() {
    return source.tokens().at("with");
  }

  boolean hasOthers() {
    return othersAt < conflictAt;
  }

  boolean hasConflict() {
    return conflictAt < returningAt;
  }

  boolean hasReturning() {
    return returningAt < source.text().length();
  }

  /** The WITH clause, as that of a query. */
  Tokens with() {
    return new Source(source.text().substring(0, headAt) + " select 1", source.offset()).tokens();
  }

  /** The statement without those clauses. */
  Tokens head() {
    return part("", headAt, othersAt);
  }

  /** The tables after FROM or USING, and the WHERE that follows them, as a SELECT. */
  Tokens others() {
    int from = new Tokens(source.tokens().lexer().from(othersAt)).next().end();
    return part("select 1 from ", from, conflictAt);
  }

  Tokens conflict() {
    return part("", conflictAt, returningAt);
  }

  /** The list after RETURNING, as a SELECT. */
  Tokens returning() {
    return part("select ", returningAt + "returning".length(), source.text().length());
  }

  private Tokens part(String prefix, int from, int to) {
    return new Tokens(source.tokens().lexer().part(prefix, from, to));
  }
}
