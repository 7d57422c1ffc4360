package io.isochron.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps the passwords of the URLs among the arguments out of standard error. A mistyped command can
 * take a URL for anything, so any message may repeat one, as may a library's or a stack trace.
 */
final class UrlPasswords extends ByteArrayOutputStream {
  /** Each has what comes before a password, and what follows. One may hold an unescaped @ or /. */
  private static final List<String> FORMS =
      List.of("(?i)[?&]\\w*(password=)[^&]+()", "(?s)://[^:/]*(:).+(@)");

  private final PrintStream target;
  private final Map<String, String> replacements;

  private UrlPasswords(PrintStream target, Map<String, String> replacements) {
    this.target = target;
    this.replacements = replacements;
  }

  /** Changes nothing unless there is such a password. */
  static void hideOnStandardError(String[] arguments) {
    Map<String, String> replacements = new LinkedHashMap<>();
    for (String argument : arguments) {
      if (argument.contains("://")) {
        addReplacements(argument, replacements);
      }
    }
    if (!replacements.isEmpty()) {
      System.setErr(new PrintStream(new UrlPasswords(System.err, replacements), true, UTF_8));
    }
  }

  private static void addReplacements(String url, Map<String, String> replacements) {
    String rest = url;
    for (String form : FORMS) {
      for (Matcher found = Pattern.compile(form).matcher(rest); found.find(); ) {
        replacements.put(
            found.group().substring(found.start(1) - found.start()),
            found.group(1) + "***" + found.group(2));
      }
      rest = replaced(url, replacements);
    }
  }

  private static String replaced(String text, Map<String, String> replacements) {
    String result = text;
    for (Map.Entry<String, String> it : replacements.entrySet()) {
      result = result.replace(it.getKey(), it.getValue());
    }
    return result;
  }

  /** Waits for the end of a line, since a password may have come only in part. */
  @Override
  public synchronized void flush() {
    if (count > 0 && buf[count - 1] == '\n') {
      target.print(replaced(toString(UTF_8), replacements));
      target.flush();
      reset();
    }
  }
}
