package io.isochron.client;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Quoting, and statements that return little or nothing. */
public final class Sql {
  private Sql() {}

  public static String literal(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  public static String identifier(String name) {
    return "\"" + name.replace("\"", "\"\"") + "\"";
  }

  public static String identifiers(List<String> names) {
    StringJoiner list = new StringJoiner(", ");
    names.forEach(name -> list.add(identifier(name)));
    return list.toString();
  }

  /** What SQL takes a name for: with A to Z in lower case, unless it is in double quotes. */
  public static String name(String written) {
    boolean quoted = written.length() > 1 && written.startsWith("\"") && written.endsWith("\"");
    if (quoted) {
      return written.substring(1, written.length() - 1).replace("\"\"", "\"");
    }
    char[] letters = written.toCharArray();
    for (int i = 0; i < letters.length; i++) {
      letters[i] = letters[i] < 128 ? Character.toLowerCase(letters[i]) : letters[i];
    }
    return new String(letters);
  }

  /**
   * One spelling for all ways to write a table's name, with or without a schema. It keeps its
   * capitals, and has quotes only around a part that holds a dot or begins with a quote.
   */
  public static String tableName(String written) {
    StringJoiner spelt = new StringJoiner(".");
    for (String part : parts(written)) {
      String name = name(part);
      spelt.add(name.contains(".") || name.startsWith("\"") ? identifier(name) : name);
    }
    return spelt.toString();
  }

  /** A {@link #tableName} as SQL text. */
  public static String table(String tableName) {
    StringJoiner sql = new StringJoiner(".");
    for (String part : parts(tableName)) {
      sql.add(identifier(unquoted(part)));
    }
    return sql.toString();
  }

  /** A {@link #tableName} without its schema. */
  public static String bareName(String tableName) {
    return unquoted(parts(tableName).getLast());
  }

  /** A {@link #tableName} without any quotes, as fingerprints and watched folders store it. */
  public static String plainName(String tableName) {
    StringJoiner plain = new StringJoiner(".");
    for (String part : parts(tableName)) {
      plain.add(unquoted(part));
    }
    return plain.toString();
  }

  private static String unquoted(String part) {
    return part.startsWith("\"") ? name(part) : part;
  }

  /** Cuts a name at each dot that is not in a quoted part. */
  private static List<String> parts(String name) {
    List<String> parts = new ArrayList<>();
    int start = 0;
    boolean quoted = false;
    for (int i = 0; i < name.length(); i++) {
      quoted ^= name.charAt(i) == '"' && name.charAt(start) == '"';
      if (name.charAt(i) == '.' && !quoted) {
        parts.add(name.substring(start, i));
        start = i + 1;
      }
    }
    parts.add(name.substring(start));
    return parts;
  }

  public static void run(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** The first column of every row, as text. */
  public static List<String> column(Connection connection, String query) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      List<String> values = new ArrayList<>();
      while (rows.next()) {
        values.add(rows.getString(1));
      }
      return values;
    }
  }

  /** The message of an error, without the severity that pgJDBC puts first. */
  public static String message(SQLException failure) {
    return String.valueOf(failure.getMessage()).replaceFirst("^(ERROR|FATAL): ", "");
  }

  /** The message of an error, with its SQLSTATE at the end of the first line. */
  public static String describe(SQLException failure) {
    return message(failure).replaceFirst("(?m)$", " (SQLSTATE " + failure.getSQLState() + ")");
  }
}
