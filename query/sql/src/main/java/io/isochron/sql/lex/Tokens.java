package io.isochron.sql.lex;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.sql.lex.Token.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** A reader's place in a statement, with as much look-ahead as it asks for. */
public final class Tokens {
  private final Lexer lexer;
  private UserTypes userTypes = UserTypes.NONE;
  private final List<Token> ahead = new ArrayList<>();

  public Tokens(Lexer lexer) {
    this.lexer = lexer;
  }

  /** Lets the rest of the text name these types too. */
  public Tokens knowing(UserTypes types) {
    userTypes = types;
    return this;
  }

  public UserTypes userTypes() {
    return userTypes;
  }

  public Lexer lexer() {
    return lexer;
  }

  public Token peek() {
    return peek(0);
  }

  public Token peek(int skipped) {
    while (ahead.size() <= skipped) {
      ahead.add(lexer.next());
    }
    return ahead.get(skipped);
  }

  public Token next() {
    return ahead.isEmpty() ? lexer.next() : ahead.removeFirst();
  }

  public boolean atEnd() {
    return peek().kind() == Kind.END || peek().is(";");
  }

  /** Whether these keywords or symbols come next. */
  public boolean at(String... words) {
    for (int i = 0; i < words.length; i++) {
      if (!peek(i).is(words[i])) {
        return false;
      }
    }
    return true;
  }

  /** Takes these keywords or symbols if they all come next. */
  public boolean accept(String... words) {
    if (!at(words)) {
      return false;
    }
    for (int i = 0; i < words.length; i++) {
      next();
    }
    return true;
  }

  /** Takes one of these keywords or symbols if it comes next. */
  public boolean acceptAny(String... words) {
    return Arrays.stream(words).anyMatch(this::accept);
  }

  public void expect(String... words) {
    for (String word : words) {
      if (!accept(word)) {
        throw syntaxError();
      }
    }
  }

  public Token expect(Kind kind) {
    if (peek().kind() != kind) {
      throw syntaxError();
    }
    return next();
  }

  public String name() {
    if (!peek().isName()) {
      throw syntaxError();
    }
    return next().text();
  }

  /** A name where even a reserved word is one. */
  public String label() {
    return expect(peek().kind() == Kind.WORD ? Kind.WORD : Kind.QUOTED_NAME).text();
  }

  public String string() {
    return expect(Kind.STRING).text();
  }

  /** A word, a string or a signed number, as text. */
  public String value() {
    String sign = accept("-") ? "-" : "";
    if (!sign.isEmpty() || accept("+") || peek().kind() == Kind.NUMBER) {
      return sign + expect(Kind.NUMBER).text();
    }
    return peek().kind() == Kind.STRING ? string() : label();
  }

  public long integer() {
    Token number = expect(Kind.NUMBER);
    try {
      return Long.parseLong(number.text());
    } catch (NumberFormatException e) {
      throw lexer.syntaxError(number);
    }
  }

  /** One item or more, divided by commas. */
  public <T> List<T> list(Supplier<T> item) {
    List<T> items = new ArrayList<>();
    do {
      items.add(item.get());
    } while (accept(","));
    return items;
  }

  /** As {@link #list}, in parentheses. */
  public <T> List<T> enclosedList(Supplier<T> item) {
    expect("(");
    List<T> items = list(item);
    expect(")");
    return items;
  }

  public IsochronException syntaxError() {
    return lexer.syntaxError(peek());
  }

  /** An error that points at the next token. */
  public IsochronException error(SqlState state, String message) {
    return lexer.error(state, message, peek().start());
  }

  /** Refuses what begins at the next token. */
  public IsochronException unsupported(String what) {
    return error(SqlState.NOT_SUPPORTED, what + " is not supported");
  }
}
