package io.isochron.sql.lex;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * SQL text in which runs of tokens are replaced, in any order. The rest stays as it was written.
 */
public final class TokenEdits {
  private record Replacement(int last, String text) {}

  private static final List<String> CONTINUE_QUERY =
      List.of(")", "union", "intersect", "except", "order", "limit", "offset", "fetch");

  private final String text;
  private final List<Token> tokens = new ArrayList<>();
  private final Map<Integer, Integer> indexes = new HashMap<>();
  private final Map<Integer, Replacement> replacements = new HashMap<>();
  private final Map<Integer, String> additions = new HashMap<>();

  public TokenEdits(String text) {
    this.text = text;
    for (Tokens rest = new Tokens(new Lexer(text, 0)); !rest.atEnd(); ) {
      indexes.put(rest.peek().start(), tokens.size());
      tokens.add(rest.next());
    }
  }

  public List<Token> tokens() {
    return Collections.unmodifiableList(tokens);
  }

  /** The index of the token that begins at an offset. */
  public int indexAt(int offset) {
    return requireNonNull(indexes.get(offset));
  }

  public boolean is(int index, String wordOrSymbol) {
    return index >= 0 && index < tokens.size() && tokens.get(index).is(wordOrSymbol);
  }

  /** The last token of a name whose parts are divided by dots. */
  public int endOfPath(int first) {
    return is(first + 1, ".") ? endOfPath(first + 2) : first;
  }

  /**
   * The last parenthesis of a subquery in FROM, from its first word or a parenthesis before that.
   */
  public int endOfQuery(int first) {
    return is(first, "(") ? endOfQuery(first + 1) : endOfQueryAround(first);
  }

  private int endOfQueryAround(int index) {
    int open = unmatched(index - 1, -1, "(", ")");
    int close = unmatched(open + 1, 1, ")", "(");
    return is(open - 1, "(") && CONTINUE_QUERY.stream().anyMatch(it -> is(close + 1, it))
        ? endOfQueryAround(open)
        : close;
  }

  private int unmatched(int from, int step, String wanted, String other) {
    int index = from;
    for (int depth = 0; depth > 0 || !tokens.get(index).is(wanted); index += step) {
      depth += is(index, other) ? 1 : is(index, wanted) ? -1 : 0;
    }
    return index;
  }

  /** Overrides an earlier replacement that begins with the same token. */
  public void replace(int first, int last, String replacement) {
    replacements.put(first, new Replacement(last, replacement));
  }

  /** Adds text after a token, or after the replacement that ends with it. */
  public void append(int index, String addition) {
    additions.put(index, addition);
  }

  @Override
  public String toString() {
    StringBuilder out = new StringBuilder();
    boolean followsEdit = false;
    for (int first = 0, copied = 0; first < tokens.size(); ) {
      Token token = tokens.get(first);
      Replacement edit = replacements.get(first);
      int last = edit == null ? first : edit.last;
      String piece = edit == null ? text.substring(token.start(), token.end()) : edit.text;
      out.append(text, copied, token.start());
      if ((followsEdit || edit != null) && wouldJoin(out, piece)) {
        out.append(' ');
      }
      out.append(piece).append(additions.getOrDefault(last, ""));
      followsEdit = edit != null || additions.containsKey(last);
      copied = tokens.get(last).end();
      first = last + 1;
    }
    return out.toString().strip();
  }

  private static boolean wouldJoin(CharSequence before, String after) {
    return !before.isEmpty()
        && isInName(before.charAt(before.length() - 1))
        && isInName(after.charAt(0));
  }

  private static boolean isInName(char c) {
    return Character.isLetterOrDigit(c) || c == '_' || c == '"' || c > 127;
  }
}
