package io.isochron.pgwire;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a client asked for when it connected.
 *
 * @param settings run-time parameters, those in {@code options} first so that the others win
 */
public record Startup(String user, String database, Map<String, String> settings) {
  static Startup of(Map<String, String> parameters) {
    Map<String, String> rest = new LinkedHashMap<>(parameters);
    String user = rest.remove("user");
    String database = rest.remove("database");
    String options = rest.remove("options");
    if (user == null || user.isEmpty()) {
      throw SqlState.INVALID_AUTHORIZATION.error("no user name specified in startup packet");
    }
    if (rest.containsKey("replication")) {
      throw SqlState.NOT_SUPPORTED.error("replication connections are not supported");
    }
    Map<String, String> settings = parseOptions(options == null ? "" : options);
    settings.putAll(rest);
    return new Startup(user, database == null || database.isEmpty() ? user : database, settings);
  }

  /** Takes {@code -c name=value}, {@code -cname=value} and {@code --name=value}. */
  private static Map<String, String> parseOptions(String options) {
    Map<String, String> settings = new LinkedHashMap<>();
    Iterator<String> words = words(options).iterator();
    while (words.hasNext()) {
      String word = words.next();
      String option = word.equals("-c") && words.hasNext() ? word + words.next() : word;
      int equals = option.indexOf('=');
      if (!(option.startsWith("-c") || option.startsWith("--")) || equals < 0) {
        throw SqlState.SYNTAX_ERROR.error(
            "invalid connection option \"" + option + "\"; write -c name=value");
      }
      settings.put(option.substring(2, equals).replace('-', '_'), option.substring(equals + 1));
    }
    return settings;
  }

  /** Splits at white space, unless a backslash escapes it. */
  private static List<String> words(String options) {
    List<String> words = new ArrayList<>();
    StringBuilder word = new StringBuilder();
    for (int i = 0; i <= options.length(); i++) {
      char next = i < options.length() ? options.charAt(i) : ' ';
      if (next == '\\' && i + 1 < options.length()) {
        word.append(options.charAt(++i));
      } else if (!Character.isWhitespace(next)) {
        word.append(next);
      } else if (!word.isEmpty()) {
        words.add(word.toString());
        word.setLength(0);
      }
    }
    return words;
  }

  /** The one answer to a wrong password and to an unknown user. */
  public IsochronException refusal() {
    return SqlState.INVALID_PASSWORD.error(
        "password authentication failed for user \"" + user() + "\"");
  }
}
