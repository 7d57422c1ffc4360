package io.isochron.sql.lex;

import java.util.Set;

/**
 * A word, value or sign.
 *
 * @param text a word in lower case; a quoted name or a string without its quotes and escapes; a
 *     parameter's number; otherwise what was written, with {@code !=} given as {@code <>}
 * @param start where it begins in the lexer's text
 */
public record Token(Kind kind, String text, int start, int end) {
  /** The classes of token. */
  public enum Kind {
    WORD,
    QUOTED_NAME,
    STRING,
    NUMBER,
    PARAMETER,
    SYMBOL,
    END
  }

  /** Whether this is the given keyword, in lower case, or the given symbol. */
  public boolean is(String wordOrSymbol) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equals(wordOrSymbol);
  }

  public boolean isAny(Set<String> wordsOrSymbols) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && wordsOrSymbols.contains(text);
  }

  /** Whether this can name a table or a column. */
  public boolean isName() {
    return kind == Kind.QUOTED_NAME || (kind == Kind.WORD && !Keywords.RESERVED.contains(text));
  }

  /** The index of a parameter; {@code $1} has 0. */
  public int parameterIndex() {
    return Integer.parseInt(text) - 1;
  }
}
