package io.isochron.oracle;

import io.isochron.testkit.postgres.Answer;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.PGStatement;
import org.postgresql.util.PGobject;

/** How a query's typed literals reach a database. */
enum Binding {
  LITERALS,

  /** As parameters that leave their types to the casts after them. */
  UNTYPED,

  /** As parameters of the types that JDBC gives their values, narrower ones included. */
  TYPED;

  private static final Pattern LITERAL =
      Pattern.compile(
          "'((?:[^']|'')*+)'(::(?:integer|bigint|numeric|double precision|text|boolean|date|timestamptz|timestamp|uuid|bpchar|real|time|jsonb)\\b(?!\\[))?");

  Answer ask(Connection connection, String sql) {
    // A key of a group or an order must be spelt the same everywhere, which two parameters are not.
    if (this == LITERALS || sql.contains("group by") || sql.contains("distinct ")) {
      return Answer.of(connection, sql);
    }
    List<MatchResult> values =
        LITERAL.matcher(sql).results().filter(it -> it.group(2) != null).toList();
    String text =
        LITERAL
            .matcher(sql)
            .replaceAll(
                it ->
                    Matcher.quoteReplacement(it.group(2) == null ? it.group() : "?" + it.group(2)));
    try (PreparedStatement statement = connection.prepareStatement(text)) {
      statement.unwrap(PGStatement.class).setPrepareThreshold(0); // Keeps the results in text.

      for (int i = 0; i < values.size(); i++) {
        set(statement, i + 1, values.get(i).group(1).replace("''", "'"), values.get(i).group(2));
      }
      return Answer.of(statement.executeQuery());
    } catch (SQLException e) {
      return Answer.failure(String.valueOf(e.getSQLState()));
    }
  }

  private void set(PreparedStatement statement, int place, String value, String cast)
      throws SQLException {
    switch (this == TYPED ? cast : "") {
      case "::integer" -> statement.setLong(place, Long.parseLong(value));
      case "::bigint" -> statement.setBigDecimal(place, new BigDecimal(value));
      case "::numeric" -> {
        if (value.length() < 6) {
          statement.setFloat(place, Float.parseFloat(value));
        } else {
          statement.setBigDecimal(place, new BigDecimal(value));
        }
      }
      case "::double precision" -> {
        if (value.length() < 4) {
          statement.setFloat(place, Float.parseFloat(value));
        } else {
          statement.setDouble(place, Double.parseDouble(value));
        }
      }
      case "::boolean" -> statement.setBoolean(place, Boolean.parseBoolean(value));
      case "::text" -> {
        PGobject padded = new PGobject();
        padded.setType("bpchar");
        padded.setValue(value);
        statement.setObject(place, padded);
      }
      case "" -> statement.setObject(place, value, Types.OTHER);
      default -> statement.setString(place, value);
    }
  }
}
