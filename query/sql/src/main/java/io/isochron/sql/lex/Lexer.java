package io.isochron.sql.lex;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.sql.lex.Token.Kind;

/** Cuts text into tokens as PostgreSQL does with {@code standard_conforming_strings} on. */
public final class Lexer {
  /** The protocol counts parameters in sixteen bits. */
  public static final int MAX_PARAMETERS = 65_535;

  public static final int MAX_NAME_BYTES = 63;

  private static final String OPERATOR_CHARS = "+-*/<>=~!@#%^&|`?";

  private final String text;
  private final int offset;
  private int at;

  /** Positions in errors count {@code offset} characters before the text. */
  public Lexer(String text, int offset) {
    this.text = text;
    this.offset = offset;
  }

  public String text() {
    return text;
  }

  /** A lexer for a part of the text with a prefix before it, whose errors point into the whole. */
  public Lexer part(String prefix, int from, int to) {
    return new Lexer(
        prefix + text.substring(from, to), offset + text.codePointCount(0, from) - prefix.length());
  }

  /** Another lexer of the same text, which begins at an index. */
  public Lexer from(int index) {
    Lexer other = new Lexer(text, offset);
    other.at = index;
    return other;
  }

  /** An error that points at an index of the text. */
  public IsochronException error(SqlState state, String message, int index) {
    return locate(state.error(message), index);
  }

  /** Makes an error point at an index of the text, unless it points somewhere already. */
  public IsochronException locate(IsochronException error, int index) {
    int position = offset + text.codePointCount(0, index) + 1;
    return error.fields().containsKey(IsochronException.Field.POSITION)
        ? error
        : error.with(IsochronException.Field.POSITION, Integer.toString(position));
  }

  /** Whether a token has the form of an operator's name. */
  public static boolean isOperator(Token token) {
    return token.kind() == Kind.SYMBOL && OPERATOR_CHARS.indexOf(token.text().charAt(0)) >= 0;
  }

  public IsochronException syntaxError(Token near) {
    String where =
        near.kind() == Kind.END
            ? "at end of input"
            : "at or near \""
                + text.substring(near.start(), Math.min(near.end(), near.start() + 200))
                + '"';
    return error(SqlState.SYNTAX_ERROR, "syntax error " + where, near.start());
  }

  /** The next token, or one of kind END from the end on. */
  public Token next() {
    skipBlanks();
    int start = at;
    if (at == text.length()) {
      return token(Kind.END, "", start);
    }
    char first = text.charAt(at);
    if (isDigit(first) || (first == '.' && isDigit(charAt(at + 1)))) {
      return number();
    }
    if ((first == 'e' || first == 'E') && charAt(at + 1) == '\'') {
      at++;
      return token(Kind.STRING, unescape(string(true), start), start);
    }
    if (startsWord(first)) {
      return word();
    }
    return switch (first) {
      case '\'' -> token(Kind.STRING, string(false), start);
      case '"' -> name(Kind.QUOTED_NAME, quoted('"', false), start);
      case '$' -> isDigit(charAt(at + 1)) ? parameter() : dollarQuoted();
      default -> symbol();
    };
  }

  private Token token(Kind kind, String value, int start) {
    return new Token(kind, value, start, at);
  }

  private char charAt(int index) {
    return index < text.length() ? text.charAt(index) : 0;
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  private static boolean startsWord(char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || c >= 0x80;
  }

  private static boolean isBlank(char c) {
    return c == ' ' || (c >= '\t' && c <= '\r');
  }

  private void skipBlanks() {
    while (true) {
      char c = charAt(at);
      if (isBlank(c)) {
        at++;
      } else if (c == '-' && charAt(at + 1) == '-') {
        while (at < text.length() && charAt(at) != '\n' && charAt(at) != '\r') {
          at++;
        }
      } else if (c == '/' && charAt(at + 1) == '*') {
        skipBlockComment();
      } else {
        return;
      }
    }
  }

  private void skipBlockComment() {
    int start = at;
    int depth = 0;
    do {
      if (at >= text.length()) {
        throw error(SqlState.SYNTAX_ERROR, "unterminated /* comment", start);
      }
      int step = text.startsWith("/*", at) ? 1 : text.startsWith("*/", at) ? -1 : 0;
      depth += step;
      at += step == 0 ? 1 : 2;
    } while (depth > 0);
  }

  private void skipDigits() {
    while (isDigit(charAt(at))) {
      at++;
    }
  }

  private Token number() {
    int start = at;
    skipDigits();
    if (charAt(at) == '.') {
      at++;
      skipDigits();
    }
    if (charAt(at) == 'e' || charAt(at) == 'E') {
      int digits = charAt(at + 1) == '-' || charAt(at + 1) == '+' ? at + 2 : at + 1;
      if (isDigit(charAt(digits))) {
        at = digits;
        skipDigits();
      }
    }
    if (startsWord(charAt(at))) {
      throw error(SqlState.SYNTAX_ERROR, "trailing junk after numeric literal", start);
    }
    return token(Kind.NUMBER, text.substring(start, at), start);
  }

  private Token word() {
    int start = at;
    while (startsWord(charAt(at)) || isDigit(charAt(at)) || charAt(at) == '$') {
      at++;
    }
    char[] folded = new char[at - start];
    for (int i = 0; i < folded.length; i++) {
      char c = text.charAt(start + i);
      folded[i] = c >= 'A' && c <= 'Z' ? (char) (c + 'a' - 'A') : c;
    }
    boolean prefixesQuote =
        (charAt(at) == '\'' && "bxn".indexOf(folded[0]) >= 0)
            || (folded[0] == 'u' && (text.startsWith("&'", at) || text.startsWith("&\"", at)));
    if (folded.length == 1 && prefixesQuote) {
      throw error(
          SqlState.NOT_SUPPORTED, "B, X, N and U& strings are not supported; use E'...'", start);
    }
    return name(Kind.WORD, new String(folded), start);
  }

  private Token name(Kind kind, String name, int start) {
    if (name.isEmpty()) {
      throw error(SqlState.SYNTAX_ERROR, "zero-length delimited identifier", start);
    }
    if (name.length() > MAX_NAME_BYTES / 3 && name.getBytes(UTF_8).length > MAX_NAME_BYTES) {
      throw error(
          SqlState.NAME_TOO_LONG, "a name can have at most " + MAX_NAME_BYTES + " bytes", start);
    }
    return token(kind, name, start);
  }

  private Token parameter() {
    int start = at++;
    skipDigits();
    String digits = text.substring(start + 1, at);
    int number = digits.length() > 9 ? 0 : Integer.parseInt(digits);
    if (number < 1 || number > MAX_PARAMETERS) {
      throw error(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + digits, start);
    }
    return token(Kind.PARAMETER, digits, start);
  }

  private Token dollarQuoted() {
    int start = at++;
    while (startsWord(charAt(at)) || isDigit(charAt(at))) {
      at++;
    }
    if (charAt(at) != '$') {
      throw error(SqlState.SYNTAX_ERROR, "syntax error at or near \"$\"", start);
    }
    String tag = text.substring(start, ++at);
    int end = text.indexOf(tag, at);
    if (end < 0) {
      throw error(SqlState.SYNTAX_ERROR, "unterminated dollar-quoted string", start);
    }
    String value = text.substring(at, end);
    at = end + tag.length();
    return token(Kind.STRING, value, start);
  }

  /** Strings that only blanks with a line break divide are one string. */
  private String string(boolean backslashes) {
    String first = quoted('\'', backslashes);
    if (!continues()) {
      return first;
    }
    StringBuilder whole = new StringBuilder(first);
    do {
      whole.append(quoted('\'', backslashes));
    } while (continues());
    return whole.toString();
  }

  private boolean continues() {
    boolean lineBreak = false;
    int next = at;
    for (; isBlank(charAt(next)); next++) {
      lineBreak |= charAt(next) == '\n' || charAt(next) == '\r';
    }
    if (!lineBreak || charAt(next) != '\'') {
      return false;
    }
    at = next;
    return true;
  }

  /** What stands between quotes, with doubled quotes made single and backslashes left in. */
  private String quoted(char quote, boolean backslashes) {
    int start = at++;
    StringBuilder value = new StringBuilder();
    for (; at < text.length(); at++) {
      char c = text.charAt(at);
      if (c == '\\' && backslashes) {
        value.append(c);
        c = charAt(++at);
      } else if (c == quote && charAt(++at) != quote) {
        return value.toString();
      }
      value.append(c);
    }
    String what = quote == '"' ? "identifier" : "string";
    throw error(SqlState.SYNTAX_ERROR, "unterminated quoted " + what, start);
  }

  private String unescape(String escaped, int start) {
    try {
      return Escapes.decode(escaped);
    } catch (IsochronException e) {
      throw error(e.state(), e.getMessage(), start);
    }
  }

  private Token symbol() {
    int start = at;
    if (OPERATOR_CHARS.indexOf(text.charAt(at)) < 0) {
      at += text.startsWith("::", at) ? 2 : 1;
      return token(Kind.SYMBOL, text.substring(start, at), start);
    }
    boolean plain = true;
    do {
      plain &= "+-*/<>=".indexOf(text.charAt(at++)) >= 0;
    } while (at - start < MAX_NAME_BYTES
        && OPERATOR_CHARS.indexOf(charAt(at)) >= 0
        && !text.startsWith("--", at)
        && !text.startsWith("/*", at));
    // So that a=-1 is two operators.
    while (plain && at - start > 1 && (charAt(at - 1) == '+' || charAt(at - 1) == '-')) {
      at--;
    }
    String symbol = text.substring(start, at);
    return token(Kind.SYMBOL, symbol.equals("!=") ? "<>" : symbol, start);
  }
}
