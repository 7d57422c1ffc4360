package io.isochron.sql.statement;

import io.isochron.sql.lex.Lexer;
import io.isochron.sql.lex.Tokens;

/**
 * The text of one statement or query.
 *
 * @param offset the characters before it in what the client sent, for the positions in errors
 */
public record Source(String text, int offset) {
  /** A new reader of the text. */
  public Tokens tokens() {
    return new Tokens(new Lexer(text, offset));
  }
}
