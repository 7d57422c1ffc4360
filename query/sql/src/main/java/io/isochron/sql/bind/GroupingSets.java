package io.isochron.sql.bind;

import io.isochron.core.error.SqlState;
import io.isochron.executor.plan.Expr;
import io.isochron.sql.syntax.Syntax;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;

/**
 * Spells a GROUP BY out as the sets of keys that it groups by. Without ROLLUP or the like there is
 * one.
 */
record GroupingSets(Function<SqlNode, Expr> binder) {
  /** Each set reads the rows once more. */
  private static final int MAX_SETS = 64;

  List<List<Expr>> of(List<SqlNode> terms) {
    List<List<Expr>> sets = List.of(List.of());
    for (SqlNode term : terms) {
      sets = product(sets, of(term));
    }
    return sets;
  }

  private List<List<Expr>> of(SqlNode term) {
    String name =
        term instanceof SqlCall call && call.getOperator() instanceof SqlFunction
            ? CallBinder.name(call)
            : "";
    List<SqlNode> parts = name.isEmpty() ? List.of() : ((SqlCall) term).getOperandList();
    return switch (name) {
      case Syntax.GROUPING_SETS -> parts.stream().flatMap(it -> of(it).stream()).toList();
      case "rollup" -> {
        requireFew(parts.size() + 1L);
        List<List<Expr>> units = parts.stream().map(this::keys).toList();
        yield IntStream.rangeClosed(0, units.size())
            .mapToObj(count -> units.stream().limit(count).flatMap(List::stream).toList())
            .toList()
            .reversed();
      }
      case "cube" ->
          parts.stream()
              .map(it -> List.of(keys(it), List.<Expr>of()))
              .reduce(List.of(List.of()), GroupingSets::product);
      default -> List.of(keys(term));
    };
  }

  private List<Expr> keys(SqlNode term) {
    return term instanceof SqlNodeList empty && empty.isEmpty()
        ? List.of()
        : Predicates.row(term).stream().map(binder).toList();
  }

  private static List<List<Expr>> product(List<List<Expr>> some, List<List<Expr>> others) {
    requireFew((long) some.size() * others.size());
    return some.stream()
        .flatMap(
            one ->
                others.stream().map(other -> Stream.concat(one.stream(), other.stream()).toList()))
        .toList();
  }

  private static void requireFew(long sets) {
    if (sets > MAX_SETS) {
      throw SqlState.TOO_COMPLEX.error(
          "a GROUP BY can have at most " + MAX_SETS + " grouping sets");
    }
  }
}
