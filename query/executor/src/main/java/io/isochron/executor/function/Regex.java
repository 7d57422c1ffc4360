package io.isochron.executor.function;

import static java.util.Objects.requireNonNull;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.isochron.core.error.SqlState;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A regular expression of PostgreSQL's, run by RE2. What the two would read differently is
 * rewritten or refused.
 */
final class Regex {
  private static final int MAX_LENGTH = 1000;
  private static final long MAX_STEPS = 10_000;

  /** One step of RE2 takes as long as comparing so many bytes. */
  private static final int STEP_COST = 8;

  /** Most escaped letters and digits, options, collating elements and the edges of words. */
  private static final Pattern UNLIKE_POSTGRES =
      Pattern.compile(
          "\\\\[0-9a-ceg-mo-qux-zA-CE-RT-VX-Z]|\\(\\?[^:]|\\[[.=].+[.=]\\]\\]|\\[:[<>^]|^\\*\\*\\*");

  private static final Pattern BOUND = Pattern.compile("\\{(?:\\d+,)?0*(\\d{1,9}),?\\}");

  /** To PostgreSQL a brace before a digit always opens a bound. RE2 takes an odd one for text. */
  private static final Pattern WHOLE_BOUND = Pattern.compile("\\{\\d+(?:,\\d*)?\\}");

  private static final Pattern LEADING_ZEROS = Pattern.compile("([{,])0+(\\d)");

  private final Pattern pattern;

  /** The expression with each escape and each bracket as one plain character. */
  private final String outline;

  private final Allowance allowance;

  /** About the most that matching takes for one character. */
  private final long steps;

  /** A text that counts the work done on it, since RE2 has no other way to be stopped. */
  private final class Watched implements CharSequence {
    private final String text;

    Watched(String text) {
      this.text = text;
    }

    @Override
    public char charAt(int index) {
      allowance.spend(steps);
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }

  Regex(String regex, boolean anyCase, Allowance allowance) {
    this.allowance = allowance;
    steps = STEP_COST * requireSupported(regex);
    allowance.spend(STEP_COST * steps);
    StringBuilder rewritten = new StringBuilder();
    StringBuilder shape = new StringBuilder();
    for (int at = 0, end; at < regex.length(); at = end) {
      char first = regex.charAt(at);
      if (first == '{' && at + 1 < regex.length() && Character.isDigit(regex.charAt(at + 1))) {
        end = Math.max(at, regex.indexOf('}', at)) + 1;
        rewritten.append(bound(regex.substring(at, end)));
        shape.append(regex, at, end);
        continue;
      }
      end = first == '[' ? endOfBracket(regex, at) : endOfMember(regex, at, false);
      rewritten.append(rewrite(regex.substring(at, end), anyCase));
      shape.append(end - at == 1 ? first : '.');
    }
    outline = shape.toString().replace("(?:", "(");
    pattern = compile(rewritten.toString());
  }

  boolean occursIn(String text) {
    return pattern.matcher(new Watched(text)).find();
  }

  /** The first group of the first match, or all of it if there are no groups. */
  @Nullable String extract(String text) {
    Matcher match = matcher(text);
    return match.find() ? group(match, Math.min(1, pattern.groupCount())) : null;
  }

  /** In the replacement, {@code \1} to {@code \9} stand for groups and {@code \&} for the match. */
  String replace(String text, String replacement, boolean all) {
    StringBuilder out = new StringBuilder();
    Matcher match = matcher(text);
    int copied = 0;
    for (int from = 0; from <= text.length() && match.find(from); ) {
      out.append(text, copied, match.start());
      expand(replacement, match, out);
      allowance.grow(out.length());
      copied = match.end();
      if (!all || match.start() == text.length()) {
        break;
      }
      from = match.start() < copied ? copied : text.offsetByCodePoints(copied, 1);
    }
    return out.append(text, copied, text.length()).toString();
  }

  private void expand(String replacement, Matcher match, StringBuilder out) {
    for (int at = 0; at < replacement.length(); at++) {
      boolean escapes = replacement.charAt(at) == '\\' && at + 1 < replacement.length();
      int group = escapes ? "&123456789".indexOf(replacement.charAt(at + 1)) : -1;
      if (group >= 0) {
        out.append(
            Objects.requireNonNullElse(
                group > pattern.groupCount() ? null : group(match, group), ""));
        allowance.grow(out.length());
        at++;
      } else {
        out.append(replacement.charAt(at));
        at += escapes && replacement.charAt(at + 1) == '\\' ? 1 : 0;
      }
    }
  }

  /** Both take the longest match, unless a quantifier asks for the shortest. */
  private Matcher matcher(String text) {
    if (Stream.of("*?", "+?", "??", "}?").anyMatch(outline::contains)) {
      throw SqlState.NOT_SUPPORTED.error(
          "a non-greedy quantifier is supported only in a test such as ~");
    }
    return pattern.matcher(new Watched(text));
  }

  /**
   * Of several ways to divide a match, PostgreSQL takes the longest groups and RE2 the first
   * choice.
   */
  private @Nullable String group(Matcher match, int group) {
    boolean isWhole = outline.lastIndexOf('(') == 0 && outline.endsWith(")");
    if (group > 0
        && !isWhole
        && Stream.of("|", ")*", ")+", ")?", "){").anyMatch(outline::contains)) {
      throw SqlState.NOT_SUPPORTED.error(
          "taking a group from a regular expression that has | or a repeated group is not supported");
    }
    return match.group(group);
  }

  /** Returns about how many steps the expression has. */
  private static long requireSupported(String regex) {
    if (UNLIKE_POSTGRES.matcher(regex.replace("\\\\", "")).find()) {
      throw SqlState.NOT_SUPPORTED.error(
          "regular expressions with options, lookaround, back references or escapes other than"
              + " \\d \\s \\w \\f \\n \\r \\t \\v are not supported");
    }
    // RE2 writes out each bounded repetition, and recurses over the result.
    long steps = regex.length();
    for (Matcher bounds = BOUND.matcher(regex); steps <= MAX_STEPS && bounds.find(); ) {
      boolean ofGroup = bounds.start() > 0 && regex.charAt(bounds.start() - 1) == ')';
      long times = Math.max(1, Long.parseLong(requireNonNull(bounds.group(1))));
      steps = ofGroup ? steps * times : steps + times;
    }
    if (regex.length() > MAX_LENGTH || steps > MAX_STEPS) {
      throw SqlState.INVALID_REGEX.error("invalid regular expression: it is too complex");
    }
    return steps;
  }

  private static String bound(String written) {
    if (!WHOLE_BOUND.matches(written)) {
      throw SqlState.INVALID_REGEX.error("invalid regular expression: invalid repetition count");
    }
    return LEADING_ZEROS.matcher(written).replaceAll("$1$2");
  }

  private static int endOfBracket(String regex, int start) {
    int at = start + (regex.startsWith("[^", start) ? 2 : 1);
    do {
      at = endOfMember(regex, at, true);
    } while (at < regex.length() && regex.charAt(at) != ']');
    return Math.min(at + 1, regex.length());
  }

  /** Where one character, one escape, or in a bracket one named class ends. */
  private static int endOfMember(String regex, int at, boolean inBracket) {
    int named = inBracket && regex.startsWith("[:", at) ? regex.indexOf(":]", at) : -1;
    return named >= 0
        ? named + 2
        : Math.min(at + (regex.startsWith("\\", at) ? 2 : 1), regex.length());
  }

  /** RE2's {@code \s} lacks the vertical tab, and its own way to ignore case goes beyond ASCII. */
  private static String rewrite(String atom, boolean anyCase) {
    if (!atom.startsWith("[")) {
      boolean isLetter =
          atom.length() == 1 && atom.charAt(0) < 128 && Character.isLetter(atom.charAt(0));
      return atom.equalsIgnoreCase("\\s")
          ? "[" + asClass(atom) + "]"
          : anyCase && isLetter ? "[" + atom + (char) (atom.charAt(0) ^ 0x20) + "]" : atom;
    }
    StringBuilder members = new StringBuilder();
    for (int at = 0, end; at < atom.length(); at = end) {
      end = endOfMember(atom, at, at > 0);
      members.append(asClass(atom.substring(at, end)));
    }
    return anyCase ? inAnyCase(members.toString()) : members.toString();
  }

  private static String asClass(String member) {
    return member.equals("\\s") ? "[:space:]" : member.equals("\\S") ? "[:^space:]" : member;
  }

  /** A bracket that takes a letter if it lists either case of it; or if negated, neither. */
  private static String inAnyCase(String bracket) {
    Pattern plain = compile(bracket);
    boolean negated = bracket.startsWith("[^");
    StringBuilder missing = new StringBuilder();
    for (char upper = 'A'; upper <= 'Z'; upper++) {
      String lower = Character.toString(upper ^ 0x20);
      if (plain.matches(Character.toString(upper)) != plain.matches(lower)) {
        missing.append(upper).append(lower);
      }
    }
    if (missing.isEmpty()) {
      return bracket;
    }
    // A ] or a - that no longer comes first needs its escape.
    String rest = bracket.substring(negated ? 2 : 1);
    return (negated ? "[^" : "[")
        + missing
        + (rest.startsWith("]") || rest.startsWith("-") ? "\\" : "")
        + rest;
  }

  private static Pattern compile(String regex) {
    try {
      return Pattern.compile(regex, Pattern.DOTALL | Pattern.LONGEST_MATCH);
    } catch (PatternSyntaxException e) {
      throw SqlState.INVALID_REGEX.error("invalid regular expression: " + e.getDescription(), e);
    }
  }
}
