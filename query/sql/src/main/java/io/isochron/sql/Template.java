package io.isochron.sql;

import io.isochron.core.schema.DataType;
import io.isochron.sql.lex.Keywords;
import io.isochron.sql.lex.Lexer;
import io.isochron.sql.lex.Token;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.Statements;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A simple query with the values that it looks for taken out, so that one cached plan serves all
 * that differ only in those.
 *
 * <p>Plan {@link #query} with {@code types} as the declared ones, and parse each of {@code values}
 * as text in its parameter's type. If either fails, plan the original, whose error is the right
 * one.
 *
 * @param text the query with parameters; with {@code types}, it is the key for a cache
 * @param types a number's own type; null for a string, whose use decides
 */
public record Template(String text, List<@Nullable DataType> types, List<String> values) {
  private static final int MAX_CHARACTERS = 4096;

  /** The words after which a literal's value, and not only its type, could shape the plan. */
  private static final Set<String> NOT_SIMPLE =
      Keywords.of("select group distinct over union intersect except");

  private static final Set<String> COMPARISONS = Keywords.of("= < <= > >=");
  private static final Set<String> ENDS_VALUE = Keywords.of("and or limit ; , )");

  public Statement.Query query() {
    return new Statement.Query(new Source(text, 0));
  }

  /**
   * Takes out each whole number or string that stands alone after a comparison or in an IN list of
   * the WHERE clause. Returns null if there is none, or if the text is not one simple SELECT
   * without parameters. Throws only what {@link Statements#parse} would.
   */
  public static @Nullable Template of(String sql) {
    if (sql.length() > MAX_CHARACTERS) {
      return null;
    }
    Lexer lexer = new Lexer(sql, 0);
    Token before = lexer.next();
    if (!before.is("select")) {
      return null;
    }
    StringBuilder text = new StringBuilder(sql.length());
    List<@Nullable DataType> types = new ArrayList<>();
    List<String> values = new ArrayList<>();
    int copied = 0;
    boolean inWhere = false;
    boolean inList = false;
    Token token = lexer.next();
    while (token.kind() != Token.Kind.END) {
      Token after = lexer.next();
      boolean last = after.kind() == Token.Kind.END;
      if (token.isAny(NOT_SIMPLE)
          || token.kind() == Token.Kind.PARAMETER
          || token.is("for") && Statements.beginsLocking(after)) {
        return null;
      } else if (token.is(";") && !last) {
        return null;
      }
      boolean alone =
          (inList ? before.is("(") || before.is(",") : before.isAny(COMPARISONS))
              && (last || after.isAny(ENDS_VALUE));
      DataType integer = integerType(token);
      if (inWhere && alone && (integer != null || token.kind() == Token.Kind.STRING)) {
        types.add(integer);
        values.add(token.text());
        text.append(sql, copied, token.start()).append('$').append(values.size()).append(' ');
        copied = token.end();
      }
      inWhere |= token.is("where");
      inList = token.is("(") ? before.is("in") : inList && !token.is(")");
      before = token;
      token = after;
    }
    text.append(sql, copied, before.is(";") ? before.start() : before.end());
    return values.isEmpty() ? null : new Template(text.toString(), types, values);
  }

  private static @Nullable DataType integerType(Token token) {
    String digits = token.text();
    if (token.kind() != Token.Kind.NUMBER || digits.length() > DataType.MAX_LONG_DIGITS) {
      return null;
    }
    for (int i = 0; i < digits.length(); i++) {
      if (!Character.isDigit(digits.charAt(i))) {
        return null;
      }
    }
    return Long.parseLong(digits) <= Integer.MAX_VALUE ? DataType.INTEGER : DataType.BIGINT;
  }
}
