package io.isochron.sql.statement;

import io.isochron.sql.lex.Keywords;
import io.isochron.sql.lex.Lexer;
import io.isochron.sql.lex.Token;
import java.util.Set;

/** Estimates the memory that a text's statements will take, while holding nothing of them. */
public final class Footprint {
  /** The text, each statement's own copy, and its strings as tokens, literals and vectors. */
  private static final int CHARACTER_BYTES = 6;

  private static final int STATEMENT_BYTES = 200;

  /** A token in rows of plain literals, which are read without a tree. */
  private static final int PLAIN_TOKEN_BYTES = 60;

  private static final int TOKEN_BYTES = 400;

  private static final Set<String> PLAIN_WORDS = Keywords.of("null true false default");
  private static final Set<String> PLAIN_SYMBOLS = Set.of("(", ")", ",", "-", "::");
  private static final Set<String> INSERTS = Keywords.of("insert upsert");
  private static final Set<String> AFTER_ROWS = Keywords.of("on returning");

  private final Lexer lexer;
  private Token token;

  private Footprint(String sql) {
    lexer = new Lexer(sql, 0);
    token = lexer.next();
  }

  /** In bytes. Statements are planned in turn, so only the largest plan counts. */
  public static long of(String sql) {
    Footprint text = new Footprint(sql);
    long bytes = (long) CHARACTER_BYTES * sql.length();
    long largest = 0;
    for (; text.token.kind() != Token.Kind.END; text.advance()) {
      bytes += STATEMENT_BYTES;
      largest = Math.max(largest, text.statement());
    }
    return bytes + largest;
  }

  private long statement() {
    boolean insert = token.isAny(INSERTS);
    long tokens = 0;
    for (; !atEnd() && !(insert && token.is("values")); advance()) {
      tokens++;
    }
    long inRows = 0;
    for (Token last = atEnd() ? token : advance(); !atEnd() && !token.isAny(AFTER_ROWS); ) {
      inRows++;
      Token before = last;
      last = advance();
      insert &= isPlain(before, last, token);
    }
    for (; !atEnd(); advance()) {
      tokens++;
    }
    return tokens * TOKEN_BYTES + inRows * (insert ? PLAIN_TOKEN_BYTES : TOKEN_BYTES);
  }

  private static boolean isPlain(Token before, Token token, Token after) {
    return switch (token.kind()) {
      case NUMBER, STRING, PARAMETER -> true;
      case SYMBOL ->
          PLAIN_SYMBOLS.contains(token.text())
              && (!token.is("-") || before.is("(") || before.is(","));
      default -> token.isAny(PLAIN_WORDS) || before.is("::") || after.kind() == Token.Kind.STRING;
    };
  }

  private boolean atEnd() {
    return token.kind() == Token.Kind.END || token.is(";");
  }

  /** Returns the token that it has passed. */
  private Token advance() {
    Token passed = token;
    token = lexer.next();
    return passed;
  }
}
