package io.isochron.sql.statement;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Reads COPY, with its options in today's syntax or in that from before PostgreSQL 9. */
final class CopyStatements {
  private static final List<String> TRUE = List.of("true");

  private final Tokens tokens;
  private final Map<String, List<String>> options = new LinkedHashMap<>();

  private CopyStatements(Tokens tokens) {
    this.tokens = tokens;
  }

  /** Reads what follows the query in {@code COPY (query)}. */
  static Statement ofQuery(Statement.Query query, Tokens tokens) {
    tokens.expect(")", "to");
    return new Statement.CopyOut(query, new CopyStatements(tokens).rest());
  }

  /** Reads what follows the word COPY; {@code condition} reads what follows WHERE. */
  static Statement ofTable(Tokens tokens, Supplier<Source> condition) {
    CopyStatements copy = new CopyStatements(tokens);
    if (tokens.accept("binary")) {
      copy.put("format", List.of("binary"));
    }
    TableName table = Statements.tableName(tokens);
    List<String> columns = tokens.at("(") ? tokens.enclosedList(tokens::name) : List.of();
    TableStatements.requireDistinct(columns);
    if (tokens.accept("from")) {
      Map<String, List<String>> options = copy.rest();
      return new Statement.CopyIn(
          table, columns, options, tokens.accept("where") ? condition.get() : null);
    }
    tokens.expect("to");
    String items =
        columns.isEmpty()
            ? "*"
            : columns.stream().map(Statement::quoted).collect(Collectors.joining(", "));
    Source query = new Source("SELECT " + items + " FROM " + table.quoted(), 0);
    return new Statement.CopyOut(new Statement.Query(query), copy.rest());
  }

  private Map<String, List<String>> rest() {
    if (tokens.at("program") || tokens.peek().kind() == Token.Kind.STRING) {
      throw tokens
          .unsupported("COPY with a file or a program on the server")
          .with(IsochronException.Field.HINT, "Use STDIN or STDOUT, as psql's \\copy does.");
    }
    if (!tokens.accept("stdin")) {
      tokens.expect("stdout");
    }
    if (tokens.accept("using", "delimiters") || tokens.accept("delimiters")) {
      put("delimiter", List.of(tokens.string()));
    }
    tokens.accept("with");
    if (tokens.accept("(")) {
      do {
        put(tokens.label(), value());
      } while (tokens.accept(","));
      tokens.expect(")");
    } else {
      while (!tokens.atEnd() && !tokens.at("where")) {
        oldOption();
      }
    }

    return options;
  }

  private List<String> value() {
    if (tokens.at(",") || tokens.at(")")) {
      return TRUE;
    }
    if (tokens.at("(")) {
      return tokens.enclosedList(tokens::value);
    }
    return List.of(tokens.accept("*") ? "*" : tokens.value());
  }

  private void oldOption() {
    String word = tokens.peek().text();
    if (tokens.acceptAny("binary", "csv")) {
      put("format", List.of(word));
    } else if (tokens.acceptAny("header", "freeze")) {
      put(word, TRUE);
    } else if (tokens.acceptAny("delimiter", "null", "quote", "escape", "encoding")) {
      tokens.accept("as");
      put(word, List.of(tokens.string()));
    } else if (tokens.accept("force", "quote")) {
      put("force_quote", tokens.accept("*") ? List.of("*") : tokens.list(tokens::name));
    } else if (tokens.accept("force", "not", "null")) {
      put("force_not_null", tokens.list(tokens::name));
    } else {
      tokens.expect("force", "null");
      put("force_null", tokens.list(tokens::name));
    }
  }

  private void put(String option, List<String> value) {
    if (options.put(option, value) != null) {
      throw tokens.error(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
    }
  }
}
