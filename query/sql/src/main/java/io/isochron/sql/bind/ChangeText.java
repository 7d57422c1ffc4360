package io.isochron.sql.bind;

import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.statement.Source;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A change, cut at its ON CONFLICT and its RETURNING. Each place is an index into the text, and
 * that of a clause that is absent is the next one's.
 */
record ChangeText(Source source, int conflictAt, int returningAt) {
  private static final Pattern MAY_HAVE_CLAUSE = Pattern.compile("(?i)conflict|returning");

  static ChangeText of(Source source) {
    int end = source.text().length();
    int conflictAt = end;
    Tokens tokens = source.tokens();
    boolean worthReading = MAY_HAVE_CLAUSE.matcher(source.text()).find();
    boolean afterName = false;
    for (int depth = 0; worthReading && !tokens.atEnd(); ) {
      int at = tokens.peek().start();
      if (depth == 0 && !afterName && tokens.at("returning")) {
        return new ChangeText(source, Math.min(conflictAt, at), at);
      }
      if (depth == 0
          && tokens.at("on", "conflict")
          && tokens.peek(2).isAny(Set.of("(", "on", "do"))) {
        conflictAt = Math.min(conflictAt, at);
      }
      Token token = tokens.next();
      depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
      afterName = token.is(".") || token.is("as");
    }
    return new ChangeText(source, conflictAt, end);
  }

  boolean hasConflict() {
    return conflictAt < returningAt;
  }

  boolean hasReturning() {
    return returningAt < source.text().length();
  }

  /** The statement without those clauses. */
  Tokens head() {
    return part("", 0, conflictAt);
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
