package io.isochron.loader.load;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.config.TextFiles;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A query that must find no row if a load is to be saved.
 *
 * @param place its file and line
 */
public record Check(String place, String query) {
  private static final List<String> FIRST_WORDS = List.of("select", "with", "values", "table", "");
  private static final Pattern DOLLAR_QUOTE = Pattern.compile("\\$(?:[\\p{L}_][\\p{L}\\d_]*)?\\$");

  /** The queries of a file, of which there is at least one. */
  public static List<Check> read(Path file) {
    try {
      byte[] bytes = Files.readAllBytes(file);
      // PowerShell, and Notepad's "Unicode", write UTF-16 with a mark.
      int mark = bytes.length < 2 ? 0 : ByteBuffer.wrap(bytes).getChar();
      Charset encoding = mark == 0xFFFE || mark == 0xFEFF ? UTF_16 : UTF_8;
      return parse(
          file.toString(), encoding.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
    } catch (CharacterCodingException e) {
      throw notText(file.toString());
    } catch (IOException e) {
      throw TextFiles.failure("read", file, e);
    }
  }

  private static IsochronException notText(String file) {
    return SqlState.INVALID_PARAMETER.error(
        file + " is not text in UTF-8, or in UTF-16 with a byte order mark; save it as UTF-8");
  }

  static List<Check> parse(String file, String text) {
    if (text.indexOf('\0') >= 0) {
      throw notText(file); // The protocol would end a query there.
    }
    List<Check> checks = new ArrayList<>();
    int start = -1;
    for (int at = 0; at <= text.length(); ) {
      if (at == text.length() || text.charAt(at) == ';') {
        if (start >= 0) {
          checks.add(of(placeOf(file, text, start), text.substring(start, at)));
        }
        start = -1;
        at++;
        continue;
      }
      // Files that were joined into one have a byte order mark each.
      boolean isBlank =
          Character.isWhitespace(text.charAt(at))
              || text.charAt(at) == '\uFEFF'
              || text.startsWith("--", at)
              || text.startsWith("/*", at);
      start = start < 0 && !isBlank ? at : start;
      int end = endOfToken(text, at);
      if (end < 0) {
        throw SqlState.SYNTAX_ERROR.error(
            placeOf(file, text, at) + ": a quote or a comment is never closed");
      }
      at = end;
    }
    if (checks.isEmpty()) {
      throw SqlState.INVALID_PARAMETER.error(file + " has no query, and so would check nothing");
    }
    return checks;
  }

  private static String placeOf(String file, String text, int at) {
    return file + ", line " + (1 + text.chars().limit(at).filter(it -> it == '\n').count());
  }

  private static Check of(String place, String query) {
    String first = query.substring(0, endOfWord(query, 0)).toLowerCase(Locale.ROOT);
    if (!FIRST_WORDS.contains(first) || (first.isEmpty() && !query.startsWith("("))) {
      throw SqlState.SYNTAX_ERROR.error(
          place + ": a check must be a query, such as SELECT ... FROM ... WHERE a row is bad");
    }
    return new Check(place, query.strip());
  }

  /** The end of the word, quote, comment or single character at a place; -1 if it has none. */
  private static int endOfToken(String text, int at) {
    char first = text.charAt(at);
    if (text.startsWith("--", at)) {
      int end = at;
      while (end < text.length() && text.charAt(end) != '\n' && text.charAt(end) != '\r') {
        end++;
      }
      return end;
    } else if (text.startsWith("/*", at)) {
      return endOfComment(text, at);
    } else if (first == '\'' || first == '"') {
      return endOfQuote(text, at, false);
    } else if (text.regionMatches(true, at, "e'", 0, 2)) {
      return endOfQuote(text, at + 1, true);
    } else if (first == '$') {
      Matcher tag = DOLLAR_QUOTE.matcher(text).region(at, text.length());
      if (tag.lookingAt()) {
        int close = text.indexOf(tag.group(), tag.end());
        return close < 0 ? -1 : close + tag.group().length();
      }
    }
    return Math.max(at + 1, endOfWord(text, at));
  }

  private static int endOfWord(String text, int at) {
    int end = at;
    while (end < text.length()
        && (Character.isLetterOrDigit(text.charAt(end))
            || text.charAt(end) == '_'
            || (text.charAt(end) == '$' && end > at))) {
      end++;
    }
    return end;
  }

  private static int endOfQuote(String text, int at, boolean hasEscapes) {
    char quote = text.charAt(at);
    for (int next = at + 1; next < text.length(); next++) {
      char each = text.charAt(next);
      boolean isDoubled =
          each == quote && next + 1 < text.length() && text.charAt(next + 1) == quote;
      if (isDoubled || (hasEscapes && each == '\\')) {
        next++;
      } else if (each == quote) {
        return next + 1;
      }
    }
    return -1;
  }

  /** Comments nest. */
  private static int endOfComment(String text, int at) {
    for (int next = at, depth = 0; next < text.length(); ) {
      int step = text.startsWith("/*", next) ? 1 : text.startsWith("*/", next) ? -1 : 0;
      depth += step;
      next += step == 0 ? 1 : 2;
      if (depth == 0) {
        return next;
      }
    }
    return -1;
  }
}
