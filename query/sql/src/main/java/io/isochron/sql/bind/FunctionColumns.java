package io.isochron.sql.bind;

import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Types;
import io.isochron.sql.lex.Token;
import io.isochron.sql.syntax.Syntax;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;

/**
 * The columns of {@code pg_type} that PostgreSQL gives the type {@code regproc}. They are names
 * here, since functions have no oids, but drivers compare them with 0, which stands for none.
 */
final class FunctionColumns {
  private static final Set<String> NAMES = Set.of("typinput", "typoutput", "typreceive", "typsend");

  private FunctionColumns() {}

  /** The right side of a comparison, with the name of no function in place of such a 0. */
  static List<Expr> rightSide(
      SqlCall comparison, Syntax syntax, List<Expr> left, List<Expr> right) {
    Token value = syntax.value(comparison.operand(1));
    return comparison.operand(0) instanceof SqlIdentifier column
            && NAMES.contains(column.names.getLast())
            && Types.isText(left.getFirst().type().kind())
            && value != null
            && value.kind() == Token.Kind.NUMBER
            && value.text().equals("0")
        ? List.of(Exprs.untyped("-"))
        : right;
  }
}
