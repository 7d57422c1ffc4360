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
