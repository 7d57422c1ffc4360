package io.isochron.sql.syntax;

import io.isochron.executor.function.JsonReads;
import io.isochron.sql.lex.Keywords;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Token.Kind;
import io.isochron.sql.lex.Tokens;
import java.util.Set;

/** Writes CAST, EXTRACT, TRIM and the other calls that have syntax of their own as plain ones. */
final class KeywordCalls {
  private static final Set<String> NILADIC =
      Keywords.of(
          """
          current_catalog current_date current_role current_schema current_timestamp current_user
          localtime localtimestamp session_user user\
          """);

  private static final Set<String> SET_RETURNING =
      Keywords.of("generate_series unnest generate_subscripts");

  private final Tokens tokens;
  private final QueryText out;

  KeywordCalls(Tokens tokens, QueryText out) {
    this.tokens = tokens;
    this.out = out;
  }

  /** Translates the start of a call that is not written as an ordinary one, if one begins here. */
  boolean startsCall(Token token) {
    if (token.isAny(NILADIC) && !tokens.peek(1).is("(")) {
      out.name(tokens.next());
      out.write(token, "(");
      out.write(token, ")");
      return true;
    }
    int schema = tokens.at("pg_catalog", ".") ? 2 : 0;
    if (out.awaitsTable()
        && (tokens.peek(schema).isAny(SET_RETURNING)
            || JsonReads.returnsSet(tokens.peek(schema).text()))
        && tokens.peek(schema + 1).is("(")) {
      // Without TABLE, Calcite takes arguments that begin with a name for a list of columns.
      tokens.accept("pg_catalog", ".");
      out.write(token, "table (");
      out.name(tokens.next());
      out.open(QueryText.DOUBLED);
      return true;
    }
    if (tokens.at("exists", "(")) {
      // To Calcite it is an operator, which would take in a cast that follows.
      out.write(tokens.next(), "( exists");
      out.open(QueryText.DOUBLED);
      return true;
    }
    if (tokens.at("array", "[")) {
      out.name(tokens.next());
      out.openBracket();
      return true;
    }
    if (tokens.at("array", "(")) {
      out.name(new Token(Kind.WORD, Syntax.ARRAY_OF_QUERY, tokens.next().start(), token.end()));
      out.write(token, "(");
      out.open(QueryText.DOUBLED);
      return true;
    }
    if (!tokens.peek(1).is("(")) {
      return false;
    }
    switch (token.text()) {
      case "cast" -> out.write(tokens.next(), "(");
      case "left",
          "right",
          "current_schema",
          "current_timestamp",
          "localtime",
          "localtimestamp",
          "extract",
          "position",
          "substring",
          "overlay" ->
          out.name(tokens.next());
      case "trim" -> {
        Token side = tokens.peek(2);
        String name = side.is("leading") ? "ltrim" : side.is("trailing") ? "rtrim" : "btrim";
        out.name(new Token(Kind.WORD, name, tokens.next().start(), token.end()));
      }
      default -> {
        return false;
      }
    }
    out.open(token.text());
    if (token.is("extract")) {
      Token field = tokens.next();
      out.value(new Token(Kind.STRING, field.text(), field.start(), field.end()));
    } else if (token.is("trim")) {
      tokens.acceptAny("both", "leading", "trailing");
      tokens.accept("from");
    }
    return true;
  }

  /** Translates a keyword between the arguments of such a call. */
  boolean insideCall(Token token) {
    String opener = out.level().opener;
    if (out.level().lengthFirst && token.is("from")) {
      throw tokens.unsupported("FOR before FROM in SUBSTRING");
    }
    switch (opener + " " + token.text()) {
      case "cast as" -> {
        out.write(tokens.next(), ")");
        out.readCast(token);
        if (!tokens.at(")")) {
          throw tokens.syntaxError();
        }
      }
      case "trim from" -> out.operator(tokens.next(), "from");
      case "extract from",
          "position in",
          "substring from",
          "overlay placing",
          "overlay from",
          "overlay for" ->
          out.write(tokens.next(), ",");
      case "substring for" -> {
        if (!out.level().pastKeyword) {
          out.level().lengthFirst = true;
          out.write(token, ",");
          out.value(new Token(Kind.NUMBER, "1", token.start(), token.end()));
        }
        out.write(tokens.next(), ",");
      }
      default -> {
        return false;
      }
    }
    out.level().pastKeyword = true;
    return true;
  }
}
