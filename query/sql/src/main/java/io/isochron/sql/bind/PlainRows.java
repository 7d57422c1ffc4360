package io.isochron.sql.bind;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.sql.lex.Keywords;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.lex.TypeNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a VALUES whose every cell is a literal or a parameter, perhaps with a cast, straight from
 * its tokens. That is how drivers and dumps send rows, and it needs neither Calcite nor a tree.
 */
final class PlainRows {
  /** Each takes about a hundred bytes until the statement has run. */
  private static final int MAX_VALUES = 2_000_000;

  private static final Set<String> WORDS = Keywords.of("null true false");

  private final Tokens tokens;
  private final List<Column> columns;
  private final Binding binding;
  private final Function<Column, Expr> defaults;

  PlainRows(Tokens tokens, List<Column> columns, Binding binding, Function<Column, Expr> defaults) {
    this.defaults = defaults;
    this.tokens = tokens.knowing(binding::type);
    this.columns = columns;
    this.binding = binding;
  }

  /** The rows, converted for the first few columns; null if the tokens are anything else. */
  @Nullable List<List<Expr>> read() {
    if (!tokens.accept("values")) {
      return null;
    }
    List<List<Expr>> rows = new ArrayList<>();
    do {
      List<Expr> row = row();
      if (row == null || (!rows.isEmpty() && row.size() != rows.getFirst().size())) {
        return null;
      }
      rows.add(row);
      binding.parameters().learn(row);
      if ((long) rows.size() * row.size() > MAX_VALUES) {
        throw SqlState.LIMIT_EXCEEDED.error(
            "a statement can have at most " + MAX_VALUES + " values; use COPY for more rows");
      }
    } while (tokens.accept(","));
    return tokens.atEnd() ? rows : null;
  }

  private @Nullable List<Expr> row() {
    List<Expr> row = new ArrayList<>(columns.size());
    for (Column column : columns) {
      if (!tokens.accept(row.isEmpty() ? "(" : ",")) {
        break;
      }
      Expr cell = cell(column);
      if (cell == null) {
        return null;
      }
      row.add(cell);
    }
    return !row.isEmpty() && tokens.accept(")") ? row : null;
  }

  private @Nullable Expr cell(Column column) {
    Token first = tokens.peek();
    try {
      if (tokens.accept("default")) {
        return defaults.apply(column);
      }
      boolean enclosed = tokens.accept("(");
      Expr value = value();
      boolean whole = (!enclosed || tokens.accept(")")) && (tokens.at(",") || tokens.at(")"));
      return value != null && whole ? Constants.assign(value, column) : null;
    } catch (IsochronException e) {
      throw tokens.lexer().locate(e, first.start());
    }
  }

  private @Nullable Expr value() {
    if (TypeNames.atTypedLiteral(tokens) && !tokens.at("interval")) {
      DataType type = TypeNames.readForLiteral(tokens);
      return Constants.fold(Exprs.cast(binding.string(tokens.string()), type));
    }
    Token token = tokens.next();
    if (token.is("-") && tokens.peek().kind() == Token.Kind.NUMBER) {
      return Constants.number("-" + tokens.next().text());
    }
    boolean isValue =
        switch (token.kind()) {
          case NUMBER, STRING, PARAMETER -> true;
          default -> token.isAny(WORDS);
        };
    if (!isValue || tokens.at("::") && tokens.peek(1).isAny(TypeNames.OBJECT_IDS)) {
      return null;
    }
    Expr value = Constants.of(token, binding);
    return tokens.accept("::")
        ? binding.parameters().learn(Constants.fold(Exprs.cast(value, TypeNames.read(tokens))))
        : value;
  }
}
