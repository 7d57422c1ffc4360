package io.isochron.client;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Runs statements and prints their results. */
public final class Shell {
  private static final Pattern COPY =
      Pattern.compile(
          "\\s*copy\\b.*\\b(?:from\\s+stdin|(to)\\s+stdout)\\b.*",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  /** Comments, quoted text (perhaps still open), and any other character but a space. */
  private static final Pattern TOKEN =
      Pattern.compile("(--[^\\n]*|/\\*.*?\\*/)|/\\*.*|'[^']*'?|\"[^\"]*\"?|\\S", Pattern.DOTALL);

  private final Connection connection;
  private final BufferedReader in;
  private final PrintWriter out;

  public Shell(Connection connection, BufferedReader in, PrintWriter out) {
    this.connection = connection;
    this.in = in;
    this.out = out;
  }

  /** Runs one or more statements. {@code COPY FROM STDIN} takes the rest of the input. */
  public void run(String sql) throws SQLException, IOException {
    Matcher copy = COPY.matcher(sql);
    if (!copy.matches()) {
      query(sql);
    } else if (copy.group(1) != null) {
      connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, out);
    } else {
      out.println("COPY " + connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, in));
    }
    out.flush();
  }

  private void query(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (boolean hasRows = statement.execute(sql);
          hasRows || statement.getLargeUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        if (hasRows) {
          try (ResultSet rows = statement.getResultSet()) {
            out.println(count(TextTable.print(out, rows)));
          }
        } else {
          long changed = statement.getLargeUpdateCount();
          out.println(changed == 0 ? "OK" : "OK " + count(changed));
        }
      }
    }
  }

  private static String count(long rows) {
    return rows == 1 ? "(1 row)" : "(" + rows + " rows)";
  }

  /** Runs the whole input. A script stops at its first error, while a person may go on. */
  public void runInput(boolean interactive) throws SQLException, IOException {
    for (String sql = next(interactive); sql != null; sql = next(interactive)) {
      try {
        run(sql);
      } catch (SQLException e) {
        if (!interactive || connection.isClosed()) {
          throw e;
        }
        out.println("ERROR: " + Sql.describe(e));
      }
    }
  }

  /** Reads lines until one ends a statement. Returns null when there is nothing more. */
  private @Nullable String next(boolean prompt) throws IOException {
    StringBuilder sql = new StringBuilder();
    String last = "";
    for (int lastAt = 0; !last.equals(";"); ) {
      if (prompt) {
        out.print(last.isEmpty() ? "isochron=> " : "isochron-> ");
        out.flush();
      }
      String line = in.readLine();
      if (line == null || (last.isEmpty() && line.strip().equals("\\q"))) {
        break;
      }
      sql.append(line).append('\n');
      for (Matcher token = TOKEN.matcher(sql).region(lastAt, sql.length()); token.find(); ) {
        if (token.group(1) == null) {
          last = token.group();
          lastAt = token.start();
        }
      }
    }
    return last.isEmpty() ? null : sql.toString();
  }
}
