package io.isochron.sql.lex;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Replaces names in SQL text, and leaves the rest of it as it was written. */
public final class Renaming {
  private final String text;
  private final Tokens tokens;
  private final StringBuilder out = new StringBuilder();
  private int copied;

  private Renaming(String text) {
    this.text = text;
    tokens = new Tokens(new Lexer(text, 0));
  }

  /** Replaces some of the names in an expression with SQL text. */
  public static String ofNames(String text, Function<Token, Optional<String>> name) {
    Renaming it = new Renaming(text);
    while (!it.tokens.atEnd()) {
      Token token = it.tokens.next();
      it.write(token, token.isName() ? name.apply(token) : Optional.empty());
    }
    return it.out.toString().strip();
  }

  /**
   * Replaces the strings that name relations: as a {@code regclass}, or for a sequence's function.
   */
  public static String ofRegclasses(String text, Function<String, Optional<String>> relation) {
    return ofRegclasses(text, RelationStrings.in(text).all(), relation);
  }

  /** The same for only some of them. */
  public static String ofRegclasses(
      String text, Collection<Token> names, Function<String, Optional<String>> relation) {
    Renaming it = new Renaming(text);
    while (!it.tokens.atEnd()) {
      Token token = it.tokens.next();
      boolean isCast = it.tokens.at("::") || it.tokens.at("as");
      it.write(
          token,
          names.contains(token)
              ? relation
                  .apply(token.text())
                  .map(name -> "'" + name.replace("'", "''") + (isCast ? "'" : "'::regclass"))
              : Optional.empty());
    }
    return it.out.toString().strip();
  }

  /** Replaces the strings that name a default's sequences. */
  public static String ofSequences(String text, Function<String, Optional<String>> sequence) {
    return ofRegclasses(text, RelationStrings.in(text).ofDefault(), sequence);
  }

  /** Replaces the contents of some strings. */
  public static String ofStrings(String text, Function<Token, Optional<String>> contents) {
    Renaming it = new Renaming(text);
    while (!it.tokens.atEnd()) {
      Token token = it.tokens.next();
      it.write(
          token,
          token.kind() == Token.Kind.STRING
              ? contents.apply(token).map(string -> "'" + string.replace("'", "''") + "'")
              : Optional.empty());
    }
    return it.out.toString().strip();
  }

  /** Replaces the names, of one part or more, of the types that values are cast to. */
  public static String ofTypes(String text, Function<List<String>, Optional<String>> type) {
    Renaming it = new Renaming(text);
    Deque<Boolean> inCast = new ArrayDeque<>(List.of(false));
    for (Token previous = null; !it.tokens.atEnd(); ) {
      Token token = it.tokens.next();
      if (previous != null && (previous.is("::") || previous.is("as") && inCast.element())) {
        it.writeType(token, type);
      } else {
        it.write(token, Optional.empty());
      }
      if (token.is("(")) {
        inCast.push(previous != null && previous.is("cast"));
      } else if (token.is(")") && inCast.size() > 1) {
        inCast.pop();
      }
      previous = token;
    }
    return it.out.toString().strip();
  }

  private void writeType(Token first, Function<List<String>, Optional<String>> type) {
    List<String> path = new ArrayList<>(List.of(first.text()));
    Token last = first;
    while (tokens.accept(".")) {
      last = tokens.next();
      path.add(last.text());
    }
    write(
        new Token(first.kind(), first.text(), first.start(), last.end()),
        tokens.at("(") ? Optional.empty() : type.apply(path));
  }

  private void write(Token token, Optional<String> replacement) {
    out.append(text, copied, token.start())
        .append(replacement.orElse(text.substring(token.start(), token.end())));
    copied = token.end();
  }
}
