package io.isochron.sql.lex;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The strings in SQL text that are constants of the type {@code regclass}: by a cast, or as the
 * first argument of a sequence's function.
 */
public final class RelationStrings {
  private static final Set<String> OF_SEQUENCES = Keywords.of("nextval currval setval");

  private final List<Token> tokens = new ArrayList<>();

  /** Each with the function whose first argument it is, or else with an empty name. */
  private final Map<Token, String> found = new LinkedHashMap<>();

  private RelationStrings() {}

  public static RelationStrings in(String text) {
    RelationStrings it = new RelationStrings();
    for (Tokens rest = new Tokens(new Lexer(text, 0)); !rest.atEnd(); ) {
      it.tokens.add(rest.next());
    }
    for (int i = 0; i < it.tokens.size(); i++) {
      if (it.tokens.get(i).kind() == Token.Kind.STRING) {
        it.look(i);
      }
    }
    return it;
  }

  public Set<Token> all() {
    return found.keySet();
  }

  /** False only for a text that has none. It takes far less time than finding them. */
  public static boolean mayBeIn(String text) {
    String lower = text.toLowerCase(Locale.ROOT);
    return lower.contains("regclass") || OF_SEQUENCES.stream().anyMatch(lower::contains);
  }

  /** Whether the text casts to {@code regclass[]}, whose strings are not among those found. */
  public boolean castsToArray() {
    return IntStream.range(0, tokens.size())
        .anyMatch(i -> name(i).equals("regclass") && isArray(i));
  }

  /** Those that name the sequence of a call. */
  public List<Token> ofSequences() {
    return found.keySet().stream().filter(it -> OF_SEQUENCES.contains(found.get(it))).toList();
  }

  /** Those that a default keeps by id, in order. */
  public List<Token> ofDefault() {
    return Stream.concat(givenTo("nextval").stream(), ofSequences().stream())
        .distinct()
        .sorted(Comparator.comparingInt(Token::start))
        .toList();
  }

  /** Those that a function takes, and the strings that it takes cast to any type, in order. */
  public List<Token> givenTo(String function) {
    return IntStream.range(0, tokens.size())
        .filter(
            i ->
                function.equals(found.get(tokens.get(i)))
                    || name(i - 2).equals(function) && is(i - 1, "(") && is(i + 1, "::"))
        .mapToObj(tokens::get)
        .filter(it -> it.kind() == Token.Kind.STRING)
        .toList();
  }

  /** Goes outwards from a string, through its parentheses and its casts to {@code regclass}. */
  private void look(int string) {
    int before = string - 1;
    int after = string + 1;
    boolean isCast = false;
    while (true) {
      int type = is(after + 2, ".") ? after + 3 : after + 1;
      boolean toRegclass = name(type).equals("regclass") && !isArray(type);
      if (is(after, "::") && toRegclass) {
        isCast = true;
        after = type + 1;
      } else if (is(after, "as") && toRegclass && is(before - 1, "cast")) {
        isCast = true;
        before -= 2;
        after = type + 2;
      } else if (is(before, "(") && is(after, ")") && name(before - 1).isEmpty()) {
        before--;
        after++;
      } else {
        break;
      }
    }
    String function = is(before, "(") && (is(after, ")") || is(after, ",")) ? name(before - 1) : "";
    if (isCast || OF_SEQUENCES.contains(function)) {
      found.put(tokens.get(string), function);
    }
  }

  private boolean isArray(int type) {
    return is(type + 1, "[") || is(type + 1, "array");
  }

  private boolean is(int place, String wordOrSymbol) {
    return place >= 0 && place < tokens.size() && tokens.get(place).is(wordOrSymbol);
  }

  private String name(int place) {
    return place >= 0 && place < tokens.size() && tokens.get(place).isName()
        ? tokens.get(place).text()
        : "";
  }
}
