package io.isochron.executor.scan;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.core.schema.Decimals;
import io.isochron.core.schema.Elements;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.function.ArrayFunctions;
import io.isochron.executor.function.Casts;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.Types;
import io.isochron.executor.value.ValueOrder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a condition says about one column: that it lies between two constants, or is one of some. It
 * may let through more than the condition does, which is always tested as well.
 *
 * @param comparison of the column with each value; EQUAL holds if it does for any
 * @param values constants, or one array of them
 */
record Restriction(ScanColumn.Stored column, Comparison comparison, List<Expr> values) {
  private static final Set<Comparison> ORDERING =
      Set.of(
          Comparison.EQUAL,
          Comparison.LESS,
          Comparison.LESS_OR_EQUAL,
          Comparison.GREATER,
          Comparison.GREATER_OR_EQUAL);

  /** The restriction that a condition over these columns implies, if it is that simple. */
  static @Nullable Restriction of(Expr condition, List<ScanColumn> columns) {
    return switch (condition) {
      case Expr.In in -> of(in.operand(), Comparison.EQUAL, in.candidates(), columns);
      case Expr.Call any when ArrayFunctions.comparisonOf(any) == Comparison.EQUAL ->
          of(any.arguments().getFirst(), Comparison.EQUAL, any.arguments().subList(1, 2), columns);
      case Expr.Compare compare when ORDERING.contains(compare.comparison()) ->
          Evaluators.isConstant(compare.left())
              ? of(
                  compare.right(),
                  compare.comparison().mirrored(),
                  List.of(compare.left()),
                  columns)
              : of(compare.left(), compare.comparison(), List.of(compare.right()), columns);
      default -> null;
    };
  }

  private static @Nullable Restriction of(
      Expr operand, Comparison comparison, List<Expr> values, List<ScanColumn> columns) {
    ScanColumn.Stored column = columnOf(operand, columns);
    return column != null
            && (comparison == Comparison.EQUAL || ValueOrder.sortsAsStored(column.type()))
            && values.stream().allMatch(Evaluators::isConstant)
        ? new Restriction(column, comparison, values)
        : null;
  }

  /**
   * The column that an expression gives, in its own or a wider type, if equal values are stored
   * alike.
   */
  private static ScanColumn.@Nullable Stored columnOf(Expr expr, List<ScanColumn> columns) {
    return Casts.widened(expr) instanceof Expr.Input input
            && columns.get(input.index()) instanceof ScanColumn.Stored stored
            && !ValueOrder.isLoose(stored.type())
        ? stored
        : null;
  }

  /** How many values there are, or {@code ofArray} if that is not known before the query runs. */
  long count(long ofArray) {
    return values.stream().anyMatch(this::listsValues) ? ofArray : values.size();
  }

  private boolean listsValues(Expr value) {
    return value.type().isArray() && !column.type().isArray();
  }

  /** For each value that is not NULL, the nearest that the column can hold. */
  Vector nearestValues(Evaluators evaluators) {
    Vector out = column.type().newVector(values.size());
    for (Expr value : values) {
      Vector given = evaluators.value(value);
      boolean many = listsValues(value) && !given.isNull(0);
      evaluators.allowance().use(many ? ArrayFunctions.UNPACKED_COPIES * given.byteSize() : 0);
      Vector all = many ? Elements.unpack(value.type(), given, 0) : given;
      for (int row = 0; row < all.size(); row++) {
        if (!all.isNull(row)) {
          appendNearest(many ? value.type().element() : value.type(), all, row, column.type(), out);
        }
      }
    }
    return out;
  }

  /** Rounding and clamping can only let more rows through, since no stored value lies between. */
  private static void appendNearest(DataType from, Vector value, int row, DataType to, Vector out) {
    if (!Types.isExact(to.kind()) || from.equals(to)) {
      out.append(value, row);
    } else if (to.kind() == Kind.DECIMAL) {
      BigDecimal most =
          new BigDecimal(BigInteger.TEN.pow(to.precision()).subtract(BigInteger.ONE), to.scale());
      Decimals.append(to, Decimals.get(from, value, row).min(most).max(most.negate()), out);
    } else {
      long most =
          switch (to.kind()) {
            case SMALLINT -> Short.MAX_VALUE;
            case INTEGER -> Integer.MAX_VALUE;
            default -> Long.MAX_VALUE;
          };
      BigDecimal clamped =
          Decimals.get(from, value, row)
              .min(BigDecimal.valueOf(most))
              .max(BigDecimal.valueOf(-most - 1));
      ((LongVector) out).append(clamped.longValue());
    }
  }
}
