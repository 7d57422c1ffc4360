package io.isochron.sql.syntax;

import static java.util.Objects.requireNonNull;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.sql.grammar.QueryGrammar;
import io.isochron.sql.lex.Lexer;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.avatica.util.Quoting;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSampleSpec;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.SqlAbstractConformance;
import org.jspecify.annotations.Nullable;

/**
 * A statement as Calcite parsed it.
 *
 * <p>Calcite never sees a value or a type's name. Each is a {@code ?} in its tree, and {@link
 * #slot} gives what was written there.
 */
public final class Syntax {
  /**
   * What a {@code ?} stands for.
   *
   * @param token a number, a string, a parameter, or the word NULL, TRUE, FALSE or DEFAULT; or, of
   *     kind END, the place of an expression where Calcite takes only a value
   * @param type set if a type's name stood there instead
   */
  public record Slot(Token token, @Nullable DataType type) {}

  /** A TABLESAMPLE clause. Each part is a SELECT of one expression. */
  public record Sample(Syntax percentage, Syntax seed) {}

  /** Calcite lacks DISTINCT ON, so it comes as a call of this name before the select list. */
  static final String DISTINCT_ON = "distinct on";

  /**
   * {@code ARRAY(query)} comes as a call of this name, and {@code ARRAY[...]} as one of "array".
   */
  public static final String ARRAY_OF_QUERY = "array of query";

  /** GROUPING SETS comes as a call of this name, as ROLLUP and CUBE do of theirs. */
  public static final String GROUPING_SETS = "grouping sets";

  /** COLLATE comes as an operator of this name, whose right operand means nothing. */
  public static final String COLLATE = "collate";

  /** The last argument of a function in FROM that is followed by these words. */
  public static final String WITH_ORDINALITY = "with ordinality";

  /** {@code OPERATOR(pg_catalog.+)} comes as an operator whose name is this and the symbol. */
  public static final String QUALIFIED = "pg_catalog.";

  private static final SqlParser.Config CONFIG =
      SqlParser.config()
          .withQuoting(Quoting.DOUBLE_QUOTE)
          .withQuotedCasing(Casing.UNCHANGED)
          .withConformance(
              new SqlAbstractConformance() {
                @Override
                public boolean isOffsetLimitAllowed() {
                  return true;
                }
              });

  private final Lexer lexer;
  private final QueryText text;
  private final SqlNode root;

  /** What turns an offset in a part that was parsed apart into one in the whole text. */
  private final int shift;

  /** Parses the remaining tokens: a query, an UPDATE or a DELETE. */
  public Syntax(Tokens tokens) {
    this(tokens, () -> {});
  }

  /** The same, with a check that is run every few thousand characters. */
  public Syntax(Tokens tokens, Runnable checkCancelled) {
    this(tokens, checkCancelled, 0);
  }

  private Syntax(Tokens tokens, Runnable checkCancelled, int shift) {
    this.shift = shift;
    lexer = tokens.lexer();
    text = new QueryText(tokens);
    String input = text.toString();
    QueryGrammar grammar = new QueryGrammar(checking(input, checkCancelled));
    try {
      root = SqlParser.create(input, CONFIG.withParserFactory(_ -> grammar)).parseStmtList().get(0);
    } catch (SqlParseException e) {
      if (e.getCause() instanceof StackOverflowError overflow) {
        throw overflow;
      }
      checkCancelled.run(); // The parser takes its error for one of syntax.
      SqlParserPos position = e.getPos();
      Token near =
          text.token(position == null ? grammar.getToken(1).beginLine : position.getLineNum());
      boolean namesJoin = String.valueOf(e.getMessage()).startsWith("Join expression encountered");
      IsochronException error =
          namesJoin
              ? lexer.error(
                  SqlState.NOT_SUPPORTED, "an alias for a join is not supported", near.start())
              : lexer.syntaxError(near);
      error.initCause(e);
      throw error;
    }
  }

  private static Reader checking(String input, Runnable check) {
    return new StringReader(input) {
      @Override
      public int read(char[] buffer, int offset, int length) throws IOException {
        check.run();
        return super.read(buffer, offset, length);
      }
    };
  }

  public SqlNode root() {
    return root;
  }

  /** The expressions of a SELECT's DISTINCT ON; empty if it has none. */
  public static List<SqlNode> distinctOn(SqlSelect select) {
    return select.getSelectList().getFirst() instanceof SqlCall call
            && call.getOperator().getName().equals(DISTINCT_ON)
        ? call.getOperandList()
        : List.of();
  }

  /** The items of a select list. */
  public static List<SqlNode> items(SqlSelect select) {
    return select.getSelectList().stream().skip(distinctOn(select).isEmpty() ? 0 : 1).toList();
  }

  /** What a node stands for, if it is a {@code ?}. */
  public @Nullable Slot slot(SqlNode node) {
    return node instanceof SqlDynamicParam mark ? text.slots().get(mark.getIndex()) : null;
  }

  /** The index of each parameter that is written. */
  public IntStream parameters() {
    return text.slots().stream()
        .map(Slot::token)
        .filter(token -> token.kind() == Token.Kind.PARAMETER)
        .mapToInt(Token::parameterIndex);
  }

  /** The token of a node that is a plain value. */
  public @Nullable Token value(SqlNode node) {
    Slot slot = slot(node);
    return slot == null ? null : slot.token();
  }

  /** {@code SELECT expression}, if a node stands for an expression after LIMIT or OFFSET. */
  public @Nullable Syntax expression(SqlNode node) {
    Token place = value(node);
    return place == null || place.kind() != Token.Kind.END ? null : selecting(place);
  }

  private Syntax selecting(Token place) {
    String prefix = "select ";
    return new Syntax(
        new Tokens(lexer.part(prefix, place.start(), place.end())),
        () -> {},
        shift + place.start() - prefix.length());
  }

  /** What a call of TABLESAMPLE stands for. Without REPEATABLE, each run draws its own seed. */
  public Sample sample(SqlCall call) {
    var number = (SqlSampleSpec.SqlTableSampleSpec) SqlLiteral.sampleValue(call.operand(1));
    List<Token> places = text.samples().get(number.getRepeatableSeed());
    return new Sample(
        selecting(places.getFirst()),
        places.size() > 1
            ? selecting(places.getLast())
            : new Syntax(new Tokens(new Lexer("select (select random())", 0))));
  }

  /** The type that the right operand of {@code ::} names. */
  public DataType type(SqlNode node) {
    Slot slot = slot(node);
    if (slot == null || slot.type() == null) {
      throw syntaxError(node);
    }
    return slot.type();
  }

  public IsochronException syntaxError(SqlNode node) {
    return lexer.syntaxError(first(node));
  }

  public IsochronException error(SqlState state, String message, SqlNode node) {
    return lexer.error(state, message, first(node).start());
  }

  public IsochronException unsupported(String what, SqlNode node) {
    return error(SqlState.NOT_SUPPORTED, what + " is not supported", node);
  }

  /** Makes an error point at a node, unless it points somewhere already. */
  public IsochronException locate(IsochronException error, SqlNode node) {
    return lexer.locate(error, first(node).start());
  }

  /** The token of a name's first part. The name's own place takes in any parentheses around it. */
  public Token tokenOf(SqlIdentifier name) {
    SqlParserPos place = name.getParserPosition();
    for (int line = place.getLineNum(); line <= place.getEndLineNum(); line++) {
      if (text.token(line).text().equals(name.names.getFirst())) {
        return text.token(line);
      }
    }
    return first(name);
  }

  /** Where a name or a plain value begins in the whole text. */
  public int offsetOf(SqlNode node) {
    return shift
        + (node instanceof SqlIdentifier name ? tokenOf(name) : requireNonNull(value(node)))
            .start();
  }

  /** The offset of the token at which the parser places any node. */
  public int startOf(SqlNode node) {
    return shift + first(node).start();
  }

  private Token first(SqlNode node) {
    return text.token(node.getParserPosition().getLineNum());
  }
}
