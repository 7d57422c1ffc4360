package io.isochron.sql.statement;

import io.isochron.sql.lex.Lexer;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import java.time.ZoneId;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The text of one statement or query.
 *
 * @param offset the characters before it in what the client sent, for the positions in errors
 * @param zone that of its literals, if it is copied from a definition
 */
public record Source(String text, int offset, @Nullable ZoneId zone) {
  /** One in the time zone of whoever runs it. */
  public Source(String text, int offset) {
    this(text, offset, null);
  }

  /** A new reader of the text. */
  public Tokens tokens() {
    return new Tokens(new Lexer(text, offset));
  }

  /** Skips an expression, which ends with its list's item or before one of some words. */
  public static Source ofExpression(Tokens tokens, Set<String> ends) {
    int start = tokens.peek().start();
    int end = start;
    for (int depth = 0; !tokens.atEnd(); ) {
      Token token = tokens.peek();
      if (depth == 0 && (token.is(",") || token.is(")") || end > start && token.isAny(ends))) {
        break;
      }
      depth +=
          token.isAny(Set.of("(", "[", "case")) ? 1 : token.isAny(Set.of(")", "]", "end")) ? -1 : 0;
      end = tokens.next().end();
    }
    if (end == start) {
      throw tokens.syntaxError();
    }
    return new Source(tokens.lexer().text().substring(start, end), start);
  }
}
